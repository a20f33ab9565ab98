# The uplink slows down or stops in front of a deep queue, so packets arrive late instead of being lost.
version: 1
name: capacity-collapse
seed: 18
duration_s: 70
cluster: {signaling: 3, relay: 3, admission_per_s: 40, relay_mbps: 200}
region: 1
video: {fps: 15, min_kbps: 250, max_kbps: 1500, keyframe_ratio: 6}
links:
  cellular: {up_kbps: 4000, down_kbps: 15000, rtt_ms: 70, jitter_ms: 20, loss: 0.01, loss_burst: 2, queue_bytes: 500000, nat_timeout_s: 40}
  office: {up_kbps: 50000, down_kbps: 50000, rtt_ms: 15, nat_timeout_s: 120}
groups:
  cellular:
    sessions: 24
    field_links: [cellular]
    expert_link: office
    relay_only: 0.25
    files: {share: 0.5, size_bytes: {uniform: [500000, 4000000]}}
sets:
  slowed: {slice: [0, 0.33]}
  below_minimum: {slice: [0.33, 0.67]}
  stopped: {slice: [0.67, 1]}
events:
  - {at_s: 10, kind: link_set, target: slowed, values: {up_kbps: 500}, for_s: 25}
  - {at_s: 10, kind: link_set, target: below_minimum, values: {up_kbps: 60}, for_s: 25}
  - {at_s: 10, kind: link_set, target: stopped, values: {up_kbps: 0}, for_s: 6}
expect:
  - {metric: stall_s, target: stopped, stat: min, min: 5, basis: floor}
  - {metric: video_kbps, target: below_minimum, window_s: [12, 33], stat: max, max: 70, basis: floor}
  - {metric: fresh_ratio, target: slowed, window_s: [20, 35], stat: min, min: 0.8, basis: goal}
  - {metric: excess_freeze_s, target: stopped, window_s: [9, 30], stat: p99, max: 2, basis: goal}
  - {metric: restarts, target: slowed, stat: mean, max: 0.25, basis: goal}
  - {metric: video_kbps, window_s: [50, 70], stat: p50, min: 1000, basis: goal}
  - {metric: failed, stat: max, max: 0, basis: goal}
