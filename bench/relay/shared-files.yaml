# 90 relayed files beside video, on equal links that could carry about 1.2 times the relays' total limit.
# The slowest file should get 70% of the median rate. Lower relay_mbps for a fuller relay.
version: 1
name: shared-files
seed: 1
duration_s: 50
cluster: {signaling: 3, relay: 3, admission_per_s: 20, relay_mbps: 150}
region: 1
video: {fps: 15, min_kbps: 250, max_kbps: 1500, keyframe_ratio: 6}
links:
  cellular: {up_kbps: 6000, down_kbps: 15000, rtt_ms: 70, jitter_ms: 20, loss: 0.01, loss_burst: 2, queue_bytes: 500000}
  office: {up_kbps: 100000, down_kbps: 100000, rtt_ms: 20, queue_bytes: 1000000}
groups:
  relayed: {sessions: 90, field_links: [cellular], expert_link: office, relay_only: 1, files: {share: 1, size_bytes: 100000000}}
events: []
expect:
  - {metric: saved_kbps, window_s: [15, 50], stat: min, min: 0, basis: goal}
  - {metric: saved_kbps, window_s: [15, 50], stat: p10, min: 0, basis: goal}
  - {metric: saved_kbps, window_s: [15, 50], stat: p50, min: 0, basis: goal}
  - {metric: saved_kbps, window_s: [15, 50], stat: p90, min: 0, basis: goal}
  - {metric: video_kbps, window_s: [15, 50], stat: min, min: 0, basis: goal}
  - {metric: video_kbps, window_s: [15, 50], stat: p50, min: 0, basis: goal}
  - {metric: frame_delay_ms, window_s: [15, 50], stat: p90, max: 1000, basis: goal}
