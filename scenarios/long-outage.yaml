# Outages of 20 s, one minute and three minutes. Paths expire in the first, NAT mappings in the other two.
version: 1
name: long-outage
seed: 12
duration_s: 230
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
  down_20s: {slice: [0, 0.33]}
  down_60s: {slice: [0.33, 0.67]}
  down_180s: {slice: [0.67, 1]}
events:
  - {at_s: 10, kind: link_down, target: down_20s, for_s: 20}
  - {at_s: 10, kind: link_down, target: down_60s, for_s: 60}
  - {at_s: 10, kind: link_down, target: down_180s, for_s: 180}
  - {at_s: 15, kind: peer_action, target: all, action: send_file, size_bytes: 500000}
expect:
  - {metric: healthy_ratio, window_s: [13, 30], stat: max, max: 0, basis: promise}
  - {metric: degraded_ratio, window_s: [26, 30], stat: min, min: 0.999, basis: promise}
  - {metric: degraded_ratio, target: down_180s, window_s: [26, 190], stat: min, min: 0.999, basis: promise}
  - {metric: stall_s, target: down_180s, stat: min, min: 178, basis: floor}
  - {metric: excess_freeze_s, window_s: [9, 200], stat: p99, max: 6, basis: goal}
  - {metric: admission_requests, window_s: [10, 230], stat: mean, max: 4, basis: goal}
  - {metric: healthy_ratio, window_s: [210, 230], stat: min, min: 0.9, basis: goal}
  - {metric: completed, window_s: [0, 150], stat: min, min: 1, basis: goal}
