# regional-flap, with the busiest signaling node and the busiest relay killed during the flap. Each p99 may be 1 s
# worse.
version: 1
name: regional-flap-node-failure
seed: 1
duration_s: 90
cluster: {signaling: 12, relay: 30, admission_per_s: 400, relay_mbps: 2000}
region: 1
video: {fps: 15, min_kbps: 250, max_kbps: 1500, keyframe_ratio: 6}
links:
  cellular: {up_kbps: 4000, down_kbps: 15000, rtt_ms: 70, jitter_ms: 20, loss: 0.01, loss_burst: 2, queue_bytes: 500000, nat_timeout_s: 40}
  leo: {up_kbps: 8000, down_kbps: 60000, rtt_ms: 40, jitter_ms: 10, loss: 0.01, loss_burst: 2, queue_bytes: 500000, nat_timeout_s: 40}
  geo: {up_kbps: 2000, down_kbps: 10000, rtt_ms: 600, jitter_ms: 20, loss: 0.005, queue_bytes: 300000, nat_timeout_s: 40}
  office: {up_kbps: 50000, down_kbps: 50000, rtt_ms: 15, nat_timeout_s: 120}
groups:
  cellular:
    sessions: 26000
    site_size: {zipf: [4, 2]}
    field_links: [cellular]
    expert_link: office
    relay_only: 0.25
    files: {share: 0.25, size_bytes: {pareto: [500000, 2000000000, 0.6]}}
  leo:
    sessions: 9000
    site_size: {zipf: [4, 2]}
    field_links: [leo]
    expert_link: office
    relay_only: 0.25
    files: {share: 0.25, size_bytes: {pareto: [500000, 2000000000, 0.6]}}
  geo:
    sessions: 5000
    site_size: {zipf: [4, 2]}
    field_links: [geo]
    expert_link: office
    relay_only: 0.25
    files: {share: 0.25, size_bytes: {pareto: [500000, 2000000000, 0.6]}}
sets:
  affected: {slice: [0, 0.2]}
  same_address: {from: [affected], slice: [0, 0.5]}
  new_address: {from: [affected], slice: [0.5, 0.8]}
  direct_lost: {from: [affected], slice: [0.8, 1]}
  unaffected: {except: [affected]}
  unaffected_direct: {from: [unaffected], relay_only: false}
events:
  - {at_s: 20, kind: link_down, target: affected, spread_s: 2, for_s: {uniform: [3, 10]}}
  - {at_s: 22.5, kind: link_readdress, target: new_address}
  - {at_s: 22.5, kind: link_down, target: direct_lost, path: direct}
  - {at_s: 25, kind: node_crash, role: signaling, share: 0.01, pick: busiest}
  - {at_s: 25, kind: node_crash, role: relay, share: 0.01, pick: busiest}
expect:
  - {metric: excess_freeze_s, target: affected, window_s: [19, 60], stat: p99, max: 3, basis: goal}
  - {metric: excess_freeze_s, target: same_address, window_s: [19, 60], stat: p99, max: 2, basis: goal}
  - {metric: excess_freeze_s, target: new_address, window_s: [19, 60], stat: p99, max: 4, basis: goal}
  - {metric: excess_freeze_s, target: direct_lost, window_s: [19, 60], stat: p99, max: 3, basis: goal}
  - {metric: excess_freeze_s, target: affected, window_s: [19, 60], stat: max, max: 10, basis: goal}
  - {metric: stall_s, target: affected, window_s: [19, 60], stat: min, min: 1.5, basis: floor}
  - {metric: video_kbps, target: affected, window_s: [45, 90], stat: p50, min: 1000, basis: goal}
  - {metric: healthy_ratio, target: affected, window_s: [45, 90], stat: p1, min: 0.9, basis: goal}
  - {metric: save_gap_s, target: affected, window_s: [19, 90], stat: p99, max: 8, basis: goal}
  - {metric: saved_kbps, target: affected, window_s: [45, 90], stat: p50, min: 1000, basis: goal}
  - {metric: failed, stat: max, max: 0, basis: goal}
  - {metric: fresh_ratio, target: unaffected, window_s: [10, 90], stat: p1, min: 0.9, basis: goal}
  - {metric: overhead_ratio, target: unaffected, window_s: [10, 90], stat: p50, max: 1.2, basis: goal}
  - {metric: stall_s, target: unaffected_direct, stat: p99.99, max: 0, basis: goal}
  - {metric: excess_freeze_s, target: unaffected_direct, stat: max, max: 1.5, basis: goal}
