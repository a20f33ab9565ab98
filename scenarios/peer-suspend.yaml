# A device is suspended for seconds or for over a minute, or its wall clock steps by an hour.
version: 1
name: peer-suspend
seed: 23
duration_s: 110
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
  short_suspend: {slice: [0, 0.25]}
  long_suspend: {slice: [0.25, 0.5]}
  expert_suspend: {slice: [0.5, 0.75]}
  clock_step: {slice: [0.75, 1]}
events:
  - {at_s: 10, kind: peer_pause, target: short_suspend, for_s: 4}
  - {at_s: 10, kind: peer_pause, target: long_suspend, for_s: 70}
  - {at_s: 40, kind: link_readdress, target: long_suspend}
  - {at_s: 10, kind: peer_pause, target: expert_suspend, side: expert, for_s: 20}
  - {at_s: 10, kind: peer_set, target: clock_step, values: {clock_offset_s: 3600}, for_s: 20}
  - {at_s: 20, kind: peer_set, target: clock_step, side: expert, values: {clock_offset_s: -3600}, for_s: 20}
expect:
  - {metric: degraded_ratio, target: long_suspend, window_s: [26.5, 80], stat: min, min: 0.999, basis: promise}
  - {metric: stall_s, target: long_suspend, stat: min, min: 68, basis: floor}
  - {metric: excess_freeze_s, target: short_suspend, window_s: [9, 30], stat: p99, max: 2, basis: goal}
  - {metric: excess_freeze_s, window_s: [9, 95], stat: p99, max: 6, basis: goal}
  - {metric: stall_s, target: clock_step, stat: p90, max: 0, basis: goal}
  - {metric: healthy_ratio, window_s: [95, 110], stat: min, min: 0.9, basis: goal}
  - {metric: failed, stat: max, max: 0, basis: goal}
