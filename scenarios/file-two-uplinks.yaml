# A file uses all unmetered uplinks together. Each bound is 80% of the uplinks' sum, after 300 kbit/s of video.
version: 1
name: file-two-uplinks
seed: 22
duration_s: 60
cluster: {signaling: 3, relay: 3, admission_per_s: 400, relay_mbps: 2000}
region: 1
video: {fps: 15, min_kbps: 300, max_kbps: 300, keyframe_ratio: 8}
links:
  cellular: &cellular {up_kbps: 4000, down_kbps: 15000, rtt_ms: 70, jitter_ms: 20, loss: 0.01, loss_burst: 2, queue_bytes: 500000, nat_timeout_s: 40}
  second_cellular: *cellular
  leo: {up_kbps: 8000, down_kbps: 60000, rtt_ms: 40, jitter_ms: 10, loss: 0.01, loss_burst: 2, queue_bytes: 500000, nat_timeout_s: 40}
  geo: {up_kbps: 2000, down_kbps: 10000, rtt_ms: 600, jitter_ms: 20, loss: 0.005, queue_bytes: 300000, nat_timeout_s: 40}
  office: {up_kbps: 100000, down_kbps: 100000, rtt_ms: 20, queue_bytes: 1000000, nat_timeout_s: 120}
groups:
  cellular_only: {sessions: 8, field_links: [cellular], expert_link: office, files: &file {share: 1, size_bytes: 200000000}}
  two_cellular: {sessions: 8, field_links: [cellular, second_cellular], expert_link: office, files: *file}
  cellular_leo: {sessions: 8, field_links: [cellular, leo], expert_link: office, files: *file}
  cellular_geo: {sessions: 8, field_links: [cellular, geo], expert_link: office, files: *file}
  relayed: {sessions: 8, field_links: [cellular, second_cellular], expert_link: office, relay_only: 1, files: *file}
events: []
expect:
  - {metric: saved_kbps, target: cellular_only, window_s: [15, 60], stat: p50, min: 2960, basis: goal}
  - {metric: saved_kbps, target: two_cellular, window_s: [15, 60], stat: p50, min: 6160, basis: goal}
  - {metric: saved_kbps, target: cellular_leo, window_s: [15, 60], stat: p50, min: 9360, basis: goal}
  - {metric: saved_kbps, target: cellular_geo, window_s: [15, 60], stat: p50, min: 4560, basis: goal}
  - {metric: saved_kbps, target: relayed, window_s: [15, 60], stat: p50, min: 6160, basis: goal}
  - {metric: saved_kbps, target: cellular_leo, window_s: [15, 60], stat: max, max: 12000, basis: floor}
  - {metric: stall_s, stat: max, max: 0, basis: goal}
  - {metric: failed, stat: max, max: 0, basis: goal}
