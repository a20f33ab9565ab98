# The receiver's disk is slow or full. That is backpressure: video continues and no path is restarted.
version: 1
name: disk-faults
seed: 24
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
    files: {share: 1, size_bytes: {uniform: [500000, 4000000]}}
sets:
  slow_disk: {slice: [0, 0.33]}
  full_disk: {slice: [0.33, 0.67]}
  slow_disk_crash: {slice: [0.67, 1]}
events:
  - {at_s: 10, kind: peer_set, target: slow_disk, side: expert, values: {sync_ms: 3000}, for_s: 25}
  - {at_s: 10, kind: peer_set, target: full_disk, side: expert, values: {writable: false}, for_s: 15}
  - {at_s: 10, kind: peer_set, target: slow_disk_crash, side: expert, values: {sync_ms: 5000}, for_s: 8}
  - {at_s: 17, kind: peer_crash, target: slow_disk_crash, side: expert, for_s: 2}
expect:
  - {metric: stall_s, target: slow_disk, stat: p90, max: 0, basis: goal}
  - {metric: stall_s, target: full_disk, stat: p90, max: 0, basis: goal}
  - {metric: restarts, target: slow_disk, stat: mean, max: 0, basis: goal}
  - {metric: completed, target: slow_disk, window_s: [0, 35], stat: min, min: 1, basis: goal}
  - {metric: failed, target: slow_disk_crash, stat: max, max: 0, basis: goal}
  - {metric: saved_kbps, window_s: [45, 70], stat: p10, min: 500, basis: goal}
