# regional-flap.yaml with two uplinks on every field peer. The flap takes the preferred uplink of 8,000 sessions,
# and both uplinks of a quarter of those.
version: 1
name: regional-flap-two-uplinks
seed: 1
duration_s: 90
cluster: {signaling: 12, relay: 30, admission_per_s: 400, relay_mbps: 2000}
region: 1
video: {fps: 15, min_kbps: 250, max_kbps: 1500, keyframe_ratio: 6}
links:
  cellular: {up_kbps: 4000, down_kbps: 15000, rtt_ms: 70, jitter_ms: 20, loss: 0.01, loss_burst: 2, queue_bytes: 500000, nat_timeout_s: 40}
  leo: {up_kbps: 8000, down_kbps: 60000, rtt_ms: 40, jitter_ms: 10, loss: 0.01, loss_burst: 2, queue_bytes: 500000, nat_timeout_s: 40}
  geo: {cost: backup, up_kbps: 2000, down_kbps: 10000, rtt_ms: 600, jitter_ms: 20, loss: 0.005, queue_bytes: 300000, nat_timeout_s: 40}
  office: {up_kbps: 50000, down_kbps: 50000, rtt_ms: 15, nat_timeout_s: 120}
groups:
  cellular_leo: &site
    sessions: 26000
    site_size: {zipf: [4, 2]}
    field_links: [cellular, leo]
    expert_link: office
    relay_only: 0.25
    files: {share: 0.25, size_bytes: {pareto: [500000, 2000000000, 0.6]}}
  leo_cellular: {<<: *site, sessions: 9000, field_links: [leo, cellular]}
  leo_geo: {<<: *site, sessions: 5000, field_links: [leo, geo]}
sets:
  affected: {slice: [0, 0.2]}
  unaffected: {except: [affected]}
  one_lost: {from: [affected], slice: [0, 0.75]}
  both_lost: {from: [affected], slice: [0.75, 1]}
  cellular_lost: {from: [one_lost], except: [leo_cellular, leo_geo]}
  leo_lost: {from: [one_lost], except: [cellular_leo]}
  terrestrial_left: {from: [one_lost], except: [leo_geo]}
  new_address: {from: [affected], slice: [0.55, 0.85]}
events:
  - {at_s: 20, kind: link_down, target: cellular_lost, link: cellular, spread_s: 2, for_s: {uniform: [3, 10]}}
  - {at_s: 20, kind: link_down, target: leo_lost, link: leo, spread_s: 2, for_s: {uniform: [3, 10]}}
  - {at_s: 20, kind: link_down, target: both_lost, spread_s: 2, for_s: {uniform: [3, 10]}}
  - {at_s: 22.5, kind: link_readdress, target: new_address, link: leo}
expect:
  - {metric: excess_freeze_s, target: affected, window_s: [19, 60], stat: p99, max: 0.4, basis: goal}
  - {metric: excess_freeze_s, target: both_lost, window_s: [19, 60], stat: p99, max: 0.4, basis: goal}
  - {metric: stall_s, target: terrestrial_left, window_s: [19, 60], stat: p99, max: 0, basis: goal}
  - {metric: longest_gap_ms, target: terrestrial_left, window_s: [19, 35], stat: p95, max: 350, basis: goal}
  - {metric: stall_s, target: both_lost, window_s: [19, 60], stat: min, min: 1.5, basis: floor}
  - {metric: admission_requests, target: affected, window_s: [19, 60], stat: mean, max: 0.05, basis: goal}
  - {metric: video_kbps, target: affected, window_s: [45, 90], stat: p50, min: 1000, basis: goal}
  - {metric: healthy_ratio, target: affected, window_s: [45, 90], stat: p1, min: 0.9, basis: goal}
  - {metric: save_gap_s, target: affected, window_s: [19, 90], stat: p99, max: 8, basis: goal}
  - {metric: failed, stat: max, max: 0, basis: goal}
  - {metric: restarts, target: unaffected, stat: mean, max: 0.01, basis: goal}
  - {metric: overhead_ratio, target: unaffected, window_s: [10, 90], stat: p50, max: 1.2, basis: goal}
  - {metric: stall_s, target: unaffected, stat: p99.99, max: 0, basis: goal}
  - {metric: excess_freeze_s, target: unaffected, stat: max, max: 1.5, basis: goal}
