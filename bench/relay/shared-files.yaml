# Relayed files beside video on equal links, which could carry more than the relays' total limit.
# The slowest should get 70% of the median rate. The direct files show how much rates differ without a relay.
# Set relay_mbps to 150 for relays that are only just full.
version: 1
name: shared-files
seed: 1
duration_s: 50
cluster: {signaling: 3, relay: 3, admission_per_s: 20, relay_mbps: 110}
region: 1
video: {fps: 15, min_kbps: 250, max_kbps: 1500, keyframe_ratio: 6}
links:
  cellular: {up_kbps: 6000, down_kbps: 15000, rtt_ms: 70, jitter_ms: 20, loss: 0.01, loss_burst: 2, queue_bytes: 500000}
  office: {up_kbps: 100000, down_kbps: 100000, rtt_ms: 20, queue_bytes: 1000000}
groups:
  relayed: {sessions: 90, field_links: [cellular], expert_link: office, relay_only: 1, files: &file {share: 1, size_bytes: 100000000}}
  direct: {sessions: 45, field_links: [cellular], expert_link: office, files: *file}
events: []
expect:
  - {metric: saved_kbps, target: relayed, window_s: [15, 50], stat: min, min: 1300, basis: goal}
  - {metric: saved_kbps, target: relayed, window_s: [15, 50], stat: p50, min: 1700, basis: goal}
  - {metric: saved_kbps, target: direct, window_s: [15, 50], stat: min, min: 1300, basis: goal}
  - {metric: saved_kbps, target: direct, window_s: [15, 50], stat: p50, min: 1700, basis: goal}
  - {metric: video_kbps, target: relayed, window_s: [15, 50], stat: min, min: 1200, basis: goal}
  - {metric: frame_delay_ms, target: relayed, window_s: [15, 50], stat: p90, max: 250, basis: goal}
