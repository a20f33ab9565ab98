# During the flap, a region's nodes lose the other regions while all peers still reach them.
# They return with empty disks.
version: 1
name: region-isolation
seed: 1
duration_s: 90
cluster: {admission_per_s: 200, relay_mbps: 500}
regions:
  - {signaling: 2, relay: 2}
  - {signaling: 2, relay: 2, rtt_ms: [90]}
  - {signaling: 1, relay: 2, rtt_ms: [170, 210]}
region: {uniform: [1, 4]}
video: {fps: 15, min_kbps: 250, max_kbps: 1500, keyframe_ratio: 6}
links:
  cellular: {up_kbps: 4000, down_kbps: 15000, rtt_ms: 70, jitter_ms: 20, loss: 0.01, loss_burst: 2, queue_bytes: 500000, nat_timeout_s: 40}
  leo: {up_kbps: 8000, down_kbps: 60000, rtt_ms: 40, jitter_ms: 10, loss: 0.01, loss_burst: 2, queue_bytes: 500000, nat_timeout_s: 40}
  geo: {up_kbps: 2000, down_kbps: 10000, rtt_ms: 600, jitter_ms: 20, loss: 0.005, queue_bytes: 300000, nat_timeout_s: 40}
  office: {up_kbps: 50000, down_kbps: 50000, rtt_ms: 15, nat_timeout_s: 120}
groups:
  cellular: &sites
    sessions: 1100
    site_size: {zipf: [4, 2]}
    field_links: [cellular]
    expert_link: office
    relay_only: 0.25
    files: {share: 0.25, size_bytes: {pareto: [500000, 2000000000, 0.6]}}
  leo: {<<: *sites, sessions: 450, field_links: [leo]}
  geo: {<<: *sites, sessions: 250, field_links: [geo]}
  joining: {<<: *sites, sessions: 200, site_size: 1, join_at_s: {uniform: [25, 40]}}
sets:
  initial: {except: [joining]}
  affected: {from: [initial], slice: [0, 0.222]}
  new_address: {from: [affected], slice: [0.5, 0.8]}
  direct_lost: {from: [affected], slice: [0.8, 1]}
  unaffected: {from: [initial], except: [affected]}
  direct: {from: [unaffected], relay_only: false}
  relayed: {from: [initial], relay_only: true}
  relayed_terrestrial: {from: [relayed], except: [geo]}
events:
  - {at_s: 20, kind: link_down, target: affected, spread_s: 2, for_s: {uniform: [3, 10]}}
  - {at_s: 22.5, kind: link_readdress, target: new_address}
  - {at_s: 22.5, kind: link_down, target: direct_lost, path: direct}
  - {at_s: 22, kind: node_loss, role: all, region: 1, share: 1, toward: nodes, loss: 1, for_s: 23}
  - {at_s: 44, kind: node_crash, role: signaling, region: 1, share: 1, for_s: 1, disk: empty}
expect:
  - {metric: failed, stat: max, max: 0, basis: promise}
  - {metric: stall_s, target: direct, window_s: [19, 90], stat: max, max: 0, basis: goal}
  - {metric: excess_freeze_s, target: relayed, window_s: [19, 60], stat: p99, max: 1, basis: goal}
  - {metric: excess_freeze_s, target: affected, window_s: [19, 60], stat: p99, max: 1, basis: goal}
  - {metric: join_s, target: joining, stat: p99, max: 5, basis: goal}
  - {metric: save_gap_s, target: direct, window_s: [19, 60], stat: p99, max: 10, basis: goal}
  - {metric: healthy_ratio, target: relayed_terrestrial, window_s: [35, 45], stat: p1, min: 0.9, basis: goal}
  - {metric: stall_s, target: relayed_terrestrial, window_s: [45, 90], stat: p99, max: 0, basis: goal}
  - {metric: frame_delay_ms, target: relayed_terrestrial, window_s: [80, 90], stat: p90, max: 252, basis: goal}
