# One direction fails for 20 s. Without an uplink no frame arrives; without a downlink only feedback is missing.
version: 1
name: one-way-outage
seed: 13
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
  no_uplink: {slice: [0, 0.33]}
  no_downlink: {slice: [0.33, 0.67]}
  no_expert_downlink: {slice: [0.67, 1]}
events:
  - {at_s: 10, kind: link_down, target: no_uplink, dir: up, for_s: 20}
  - {at_s: 10, kind: link_down, target: no_downlink, dir: down, for_s: 20}
  - {at_s: 10, kind: link_down, target: no_expert_downlink, side: expert, dir: down, for_s: 20}
expect:
  - {metric: healthy_ratio, target: no_uplink, window_s: [13, 30], stat: max, max: 0, basis: promise}
  - {metric: degraded_ratio, target: no_expert_downlink, window_s: [26, 30], stat: min, min: 0.999, basis: promise}
  - {metric: stall_s, target: no_uplink, stat: min, min: 18, basis: floor}
  - {metric: excess_freeze_s, window_s: [9, 45], stat: p99, max: 6, basis: goal}
  - {metric: healthy_ratio, window_s: [45, 60], stat: min, min: 0.9, basis: goal}
  - {metric: failed, stat: max, max: 0, basis: goal}
