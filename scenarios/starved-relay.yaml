# The faults of region-blackout.yaml at a twentieth of its size, while the host of one of six relays of the nearest region stops it for half of the time.
# Floor: 0 s. A call on that relay gets its first pause, the second in which a relay counts as lost, and an admission.
version: 1
name: starved-relay
seed: 32
duration_s: 60
cluster: {admission_per_s: 20, relay_mbps: 400}
regions:
  - {signaling: 2, relay: 6}
  - {signaling: 2, relay: 3, rtt_ms: [85]}
  - {signaling: 1, relay: 3, rtt_ms: [55, 125]}
region: 3
video: {fps: 20, min_kbps: 300, max_kbps: 1200, keyframe_ratio: 5}
links:
  microwave: {up_kbps: 9000, down_kbps: 9000, rtt_ms: 25, jitter_ms: 5, loss: 0.002, codel: true, nat_timeout_s: 90}
  private_5g: {up_kbps: 3500, down_kbps: 12000, rtt_ms: 40, jitter_ms: 8, loss: 0.008, loss_burst: 2, queue_bytes: 200000, nat_timeout_s: 20}
  meo: {up_kbps: 5000, down_kbps: 20000, rtt_ms: 250, jitter_ms: 10, loss: 0.002, queue_bytes: 400000, nat_timeout_s: 45}
  fiber: {up_kbps: 30000, down_kbps: 80000, rtt_ms: 10, nat_timeout_s: 120}
groups:
  mines: &sites
    sessions: 300
    site_size: {uniform: [1, 4]}
    field_links: [microwave]
    expert_link: fiber
    relay_only: 0.2
    files: {share: 0.2, size_bytes: {uniform: [2000000, 60000000]}}
  harbors: {<<: *sites, sessions: 225, site_size: 1, field_links: [private_5g]}
  ferries: {<<: *sites, sessions: 75, site_size: 1, field_links: [meo]}
  other_regions: {<<: *sites, sessions: 1350, region: {uniform: [1, 3]}}
  joining: {<<: *sites, sessions: 50, site_size: 1, field_links: [private_5g], join_at_s: {uniform: [25, 55]}}
sets:
  affected: {from: [mines, harbors, ferries]}
  terrestrial: {from: [mines, harbors]}
  field_readdressed: {from: [affected], slice: [0.15, 0.9]}
  both_readdressed: {from: [affected], slice: [0.4, 0.75]}
  direct_blocked: {from: [affected], slice: [0.9, 1]}
  initial: {except: [joining]}
events:
  - {at_s: 1, kind: node_pause, role: relay, region: 1, share: 0.17, pick: first, for_s: {uniform: [0.3, 1.7]}, repeat: 30, every_s: 2}
  - {at_s: 8, kind: node_crash, role: all, region: 3, share: 1}
  - {at_s: 11, kind: link_down, target: affected, spread_s: 4, for_s: {uniform: [6, 24]}}
  - {at_s: 16, kind: link_readdress, target: field_readdressed}
  - {at_s: 16, kind: link_readdress, target: both_readdressed, side: expert}
  - {at_s: 16, kind: link_down, target: direct_blocked, path: direct}
  - {at_s: 20, kind: node_crash, role: signaling, region: 1, share: 0.25, for_s: 8}
expect:
  - {metric: failed, stat: max, max: 0, basis: promise}
  - {metric: excess_freeze_s, target: terrestrial, stat: p99, max: 1, basis: goal}
  - {metric: excess_freeze_s, target: ferries, stat: p99, max: 2.1, basis: goal}
  - {metric: excess_freeze_s, target: affected, stat: max, max: 5, basis: goal}
  - {metric: excess_freeze_s, target: other_regions, stat: p99, max: 1, basis: goal}
  - {metric: excess_freeze_s, target: other_regions, stat: max, max: 5, basis: goal}
  - {metric: save_gap_s, target: initial, stat: p99, max: 12, basis: goal}
  - {metric: join_s, target: joining, stat: p99, max: 4, basis: goal}
