# Field peers and experts are in any two regions, and the satellite gateway of the ships moves through all three.
version: 1
name: regions-apart
seed: 1
duration_s: 75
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
  turbines: &sites
    sessions: 150
    expert_region: {uniform: [1, 4]}
    field_links: [cellular]
    expert_link: office
    relay_only: 0.5
    files: {share: 0.25, size_bytes: {pareto: [500000, 2000000000, 0.6]}}
  ships: {<<: *sites, sessions: 90, region: 1, field_links: [leo]}
events:
  - {at_s: 20, kind: link_move, target: ships, region: 3}
  - {at_s: 20, kind: link_readdress, target: ships}
  - {at_s: 45, kind: link_move, target: ships, region: 2}
expect:
  - {metric: failed, stat: max, max: 0, basis: goal}
  - {metric: frame_delay_ms, target: turbines, window_s: [10, 75], stat: p90, max: 300, basis: goal}
  - {metric: frame_delay_ms, target: ships, window_s: [55, 75], stat: p90, max: 300, basis: goal}
  - {metric: excess_freeze_s, target: ships, stat: p99, max: 1, basis: goal}
  - {metric: restarts, target: turbines, stat: mean, max: 0.01, basis: goal}
  - {metric: save_gap_s, target: ships, stat: p99, max: 5, basis: goal}
