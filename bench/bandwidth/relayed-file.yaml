# A file beside video on a 5 Mbit/s uplink, directly and through a lightly loaded relay. Compare the two rates.
# Each bound is 80% of the capacity that video leaves.
version: 1
name: relayed-file
seed: 1
duration_s: 60
cluster: {signaling: 3, relay: 3, admission_per_s: 400, relay_mbps: 2000}
region: 1
video: {fps: 15, min_kbps: 250, max_kbps: 1500, keyframe_ratio: 6}
links:
  cellular: {up_kbps: 5000, down_kbps: 15000, rtt_ms: 70, jitter_ms: 20, loss: 0.01, loss_burst: 2, queue_bytes: 500000}
  office: {up_kbps: 100000, down_kbps: 100000, rtt_ms: 20, queue_bytes: 1000000}
groups:
  direct: {sessions: 10, field_links: [cellular], expert_link: office, files: &file {share: 1, size_bytes: 50000000}}
  relayed: {sessions: 10, field_links: [cellular], expert_link: office, relay_only: 1, files: *file}
events: []
expect:
  - {metric: saved_kbps, target: direct, window_s: [15, 60], stat: p50, min: 2800, basis: goal}
  - {metric: saved_kbps, target: relayed, window_s: [15, 60], stat: p50, min: 2800, basis: goal}
