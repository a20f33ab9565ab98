# Repeated outages of 0.3 to 4 s on an unchanged address. Waiting recovers from all of them.
version: 1
name: short-outages
seed: 11
duration_s: 60
cluster: {signaling: 3, relay: 3, admission_per_s: 40, relay_mbps: 200}
region: 1
video: {fps: 15, min_kbps: 250, max_kbps: 1500, keyframe_ratio: 6}
links:
  cellular: {up_kbps: 4000, down_kbps: 15000, rtt_ms: 70, jitter_ms: 20, loss: 0.01, loss_burst: 2, queue_bytes: 500000, nat_timeout_s: 40}
  geo: {up_kbps: 2000, down_kbps: 10000, rtt_ms: 600, jitter_ms: 20, loss: 0.005, queue_bytes: 300000, nat_timeout_s: 40}
  office: {up_kbps: 50000, down_kbps: 50000, rtt_ms: 15, nat_timeout_s: 120}
groups:
  cellular:
    sessions: 24
    field_links: [cellular]
    expert_link: office
    relay_only: 0.25
    files: {share: 0.5, size_bytes: {uniform: [500000, 4000000]}}
  geo:
    sessions: 6
    field_links: [geo]
    expert_link: office
    relay_only: 0.25
    files: {share: 0.5, size_bytes: {uniform: [500000, 4000000]}}
sets:
  subsecond: {slice: [0, 0.33]}
  near_threshold: {slice: [0.33, 0.67]}
  seconds: {slice: [0.67, 1]}
events:
  - {at_s: 10, kind: link_down, target: subsecond, for_s: {uniform: [0.3, 0.6]}, spread_s: 2, repeat: 6, every_s: 5}
  - {at_s: 10, kind: link_down, target: near_threshold, for_s: {uniform: [0.8, 1.5]}, spread_s: 2, repeat: 4, every_s: 8}
  - {at_s: 10, kind: link_down, target: seconds, for_s: 4, spread_s: 2, repeat: 3, every_s: 12}
expect:
  - {metric: stall_s, target: seconds, window_s: [9, 50], stat: min, min: 9, basis: floor}
  - {metric: excess_freeze_s, window_s: [9, 50], stat: p99, max: 4, basis: goal}
  - {metric: restarts, target: subsecond, stat: mean, max: 0.1, basis: goal}
  - {metric: healthy_ratio, window_s: [48, 60], stat: min, min: 0.9, basis: goal}
  - {metric: failed, stat: max, max: 0, basis: goal}
