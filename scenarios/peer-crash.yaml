# The sender, the receiver or both crash during a transfer and lose their unsynced writes.
version: 1
name: peer-crash
seed: 22
duration_s: 80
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
    files: {share: 1, size_bytes: {uniform: [500000, 4000000]}}
sets:
  sender: {slice: [0, 0.25]}
  receiver: {slice: [0.25, 0.5]}
  both: {slice: [0.5, 0.75]}
  crash_loop: {slice: [0.75, 1]}
events:
  - {at_s: 10, kind: peer_crash, target: sender, for_s: {uniform: [0.5, 5]}, spread_s: 3}
  - {at_s: 10, kind: peer_crash, target: receiver, side: expert, for_s: {uniform: [0.5, 5]}, spread_s: 3}
  - {at_s: 10, kind: peer_crash, target: both, for_s: 20}
  - {at_s: 11, kind: peer_crash, target: both, side: expert, for_s: 4}
  - {at_s: 10, kind: peer_crash, target: crash_loop, side: expert, for_s: 1, spread_s: 3, repeat: 6, every_s: 4}
expect:
  - {metric: stall_s, target: both, stat: min, min: 19, basis: floor}
  - {metric: healthy_ratio, target: both, window_s: [16, 30], stat: max, max: 0, basis: promise}
  - {metric: excess_freeze_s, target: sender, window_s: [9, 30], stat: p99, max: 4, basis: goal}
  - {metric: excess_freeze_s, target: receiver, window_s: [9, 30], stat: p99, max: 4, basis: goal}
  - {metric: healthy_ratio, window_s: [50, 80], stat: min, min: 0.9, basis: goal}
  - {metric: completed, window_s: [0, 40], stat: min, min: 1, basis: goal}
  - {metric: failed, stat: max, max: 0, basis: goal}
