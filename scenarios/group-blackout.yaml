# The region's blackout, where 30% of the calls have three to eight people around an SFU. Region 3 also loses its SFUs.
# The experts of those calls are in any region, and one in five is on a bad link.
version: 1
name: group-blackout
seed: 44
duration_s: 110
cluster: {admission_per_s: 400, relay_mbps: 2000, sfu_legs: 2000}
regions:
  - {signaling: 4, relay: 12, sfu: 24}
  - {signaling: 5, relay: 10, sfu: 24, rtt_ms: [85]}
  - {signaling: 3, relay: 8, sfu: 18, rtt_ms: [55, 125]}
region: 3
video: {fps: 20, min_kbps: 300, max_kbps: 1200, keyframe_ratio: 5}
links:
  microwave: {up_kbps: 9000, down_kbps: 9000, rtt_ms: 25, jitter_ms: 5, loss: 0.002, codel: true, nat_timeout_s: 90}
  private_5g: {up_kbps: 3500, down_kbps: 12000, rtt_ms: 40, jitter_ms: 8, loss: 0.008, loss_burst: 2, queue_bytes: 200000, nat_timeout_s: 20}
  meo: {up_kbps: 5000, down_kbps: 20000, rtt_ms: 250, jitter_ms: 10, loss: 0.002, queue_bytes: 400000, nat_timeout_s: 45}
  fiber: {up_kbps: 30000, down_kbps: 80000, rtt_ms: 10, nat_timeout_s: 120}
  lossy_wifi: {up_kbps: 2000, down_kbps: 5000, rtt_ms: 60, jitter_ms: 30, loss: 0.03, loss_burst: 2, nat_timeout_s: 40}
  narrow: {up_kbps: 300, down_kbps: 600, rtt_ms: 120, jitter_ms: 20, loss: 0.01, queue_bytes: 60000, nat_timeout_s: 40}
groups:
  other_regions: &pairs
    sessions: 18900
    region: {uniform: [1, 3]}
    site_size: {uniform: [1, 4]}
    field_links: [microwave]
    expert_link: fiber
    relay_only: 0.2
    files: {share: 0.4, size_bytes: {uniform: [2000000, 60000000]}}
  mines: {<<: *pairs, sessions: 4200, region: 3}
  harbors: {<<: *pairs, sessions: 3150, region: 3, site_size: 1, field_links: [private_5g]}
  ferries: {<<: *pairs, sessions: 1050, region: 3, site_size: 1, field_links: [meo]}
  joining: {<<: *pairs, sessions: 700, region: 3, site_size: 1, field_links: [private_5g], join_at_s: {uniform: [48, 88]}}
  mine_calls: &calls
    sessions: 1800
    site_size: {uniform: [1, 4]}
    field_links: [microwave]
    experts: {uniform: [2, 8]}
    expert_link: [fiber, fiber, fiber, fiber, fiber, fiber, fiber, fiber, lossy_wifi, narrow]
    expert_region: {uniform: [1, 4]}
    relay_only: 0.2
  harbor_calls: {<<: *calls, sessions: 1350, site_size: 1, field_links: [private_5g]}
  ferry_calls: {<<: *calls, sessions: 450, site_size: 1, field_links: [meo]}
  other_calls: {<<: *calls, sessions: 8100, region: {uniform: [1, 3]}}
  joining_calls: {<<: *calls, sessions: 300, site_size: 1, field_links: [private_5g], join_at_s: {uniform: [48, 88]}}
sets:
  affected_pairs: {from: [mines, harbors, ferries]}
  affected_calls: {from: [mine_calls, harbor_calls, ferry_calls]}
  affected: {from: [affected_pairs, affected_calls]}
  terrestrial: {from: [mines, harbors]}
  field_readdressed: {from: [affected], slice: [0.15, 0.9]}
  both_readdressed: {from: [affected], slice: [0.4, 0.75]}
  direct_blocked: {from: [affected], slice: [0.9, 1]}
events:
  - {at_s: 28, kind: node_crash, role: all, region: 3, share: 1, for_s: 64}
  - {at_s: 31, kind: link_down, target: affected, spread_s: 4, for_s: {uniform: [6, 24]}}
  - {at_s: 36, kind: link_readdress, target: field_readdressed}
  - {at_s: 36, kind: link_readdress, target: both_readdressed, side: expert}
  - {at_s: 36, kind: link_down, target: direct_blocked, path: direct}
  - {at_s: 40, kind: node_crash, role: signaling, region: 1, share: 0.25, for_s: 8}
expect:
  - {metric: failed, stat: max, max: 0, basis: promise}
  - {metric: stall_s, target: affected, window_s: [27, 70], stat: min, min: 5.5, basis: floor}
  - {metric: excess_freeze_s, target: affected_calls, window_s: [27, 92], stat: p99, max: 1.2, basis: goal}
  - {metric: excess_freeze_s, target: terrestrial, window_s: [27, 92], stat: p99, max: 1, basis: goal}
  - {metric: excess_freeze_s, target: other_calls, window_s: [27, 92], stat: p99, max: 1.2, basis: goal}
  - {metric: join_s, target: joining_calls, stat: p99, max: 4, basis: goal}
  - {metric: healthy_ratio, target: affected_calls, window_s: [70, 90], stat: p1, min: 0.9, basis: goal}
  - {metric: stall_s, target: other_regions, stat: p99.9, max: 0, basis: goal}
