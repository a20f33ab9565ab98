# The public address changes without an outage: at the field, at the expert, at both, and every 5 s.
version: 1
name: address-change
seed: 14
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
  field_changed: {slice: [0, 0.25]}
  expert_changed: {slice: [0.25, 0.5]}
  both_changed: {slice: [0.5, 0.75]}
  repeated: {slice: [0.75, 1]}
events:
  - {at_s: 10, kind: link_readdress, target: field_changed}
  - {at_s: 10, kind: link_readdress, target: expert_changed, side: expert}
  - {at_s: 10, kind: link_readdress, target: both_changed}
  - {at_s: 10, kind: link_readdress, target: both_changed, side: expert}
  - {at_s: 10, kind: link_readdress, target: repeated, repeat: 4, every_s: 5}
expect:
  - {metric: excess_freeze_s, target: field_changed, window_s: [9, 40], stat: p99, max: 3, basis: goal}
  - {metric: excess_freeze_s, target: expert_changed, window_s: [9, 40], stat: p99, max: 5, basis: goal}
  - {metric: excess_freeze_s, target: both_changed, window_s: [9, 40], stat: p99, max: 7, basis: goal}
  - {metric: healthy_ratio, window_s: [45, 60], stat: min, min: 0.9, basis: goal}
  - {metric: failed, stat: max, max: 0, basis: goal}
