# One kind of path fails while the link stays up. Media does not depend on the control path.
version: 1
name: path-failure
seed: 16
duration_s: 60
cluster: {signaling: 3, relay: 3, admission_per_s: 40, relay_mbps: 200}
region: 1
video: {fps: 15, min_kbps: 250, max_kbps: 1500, keyframe_ratio: 6}
links:
  cellular: {up_kbps: 4000, down_kbps: 15000, rtt_ms: 70, jitter_ms: 20, loss: 0.01, loss_burst: 2, queue_bytes: 500000, nat_timeout_s: 40}
  office: {up_kbps: 50000, down_kbps: 50000, rtt_ms: 15, nat_timeout_s: 120}
groups:
  cellular:
    sessions: 32
    field_links: [cellular]
    expert_link: office
    relay_only: 0.5
    files: {share: 0.5, size_bytes: {uniform: [500000, 4000000]}}
sets:
  direct_lost: {relay_only: false, slice: [0, 0.5]}
  control_lost: {relay_only: false, slice: [0.5, 1]}
  relay_lost: {relay_only: true}
events:
  - {at_s: 10, kind: link_down, target: direct_lost, path: direct, for_s: 20}
  - {at_s: 10, kind: link_down, target: control_lost, path: control, for_s: 20}
  - {at_s: 10, kind: link_down, target: relay_lost, path: relay, for_s: 8}
expect:
  - {metric: excess_freeze_s, target: direct_lost, window_s: [9, 30], stat: p99, max: 2, basis: goal}
  - {metric: relayed_ratio, target: direct_lost, window_s: [15, 30], stat: min, min: 0.99, basis: floor}
  - {metric: relayed_ratio, target: direct_lost, window_s: [55, 60], stat: p50, max: 0.1, basis: goal}
  - {metric: stall_s, target: control_lost, stat: p90, max: 0, basis: goal}
  - {metric: stall_s, target: relay_lost, stat: min, min: 7, basis: floor}
  - {metric: healthy_ratio, target: relay_lost, window_s: [13, 18], stat: max, max: 0, basis: promise}
  - {metric: healthy_ratio, window_s: [45, 60], stat: min, min: 0.9, basis: goal}
  - {metric: failed, stat: max, max: 0, basis: goal}
