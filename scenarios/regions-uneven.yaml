# Most sites are in the region with the least relay capacity, so its relays fill and spill into the nearest region.
version: 1
name: regions-uneven
seed: 1
duration_s: 45
cluster: {admission_per_s: 100, relay_mbps: 60}
regions:
  - {signaling: 2, relay: 4}
  - {signaling: 2, relay: 4, rtt_ms: [90]}
  - {signaling: 1, relay: 1, rtt_ms: [170, 210]}
region: 3
video: {fps: 15, min_kbps: 250, max_kbps: 1500, keyframe_ratio: 6}
links:
  cellular: {up_kbps: 4000, down_kbps: 15000, rtt_ms: 70, jitter_ms: 20, loss: 0.01, loss_burst: 2, queue_bytes: 500000, nat_timeout_s: 40}
  leo: {up_kbps: 8000, down_kbps: 60000, rtt_ms: 40, jitter_ms: 10, loss: 0.01, loss_burst: 2, queue_bytes: 500000, nat_timeout_s: 40}
  geo: {up_kbps: 2000, down_kbps: 10000, rtt_ms: 600, jitter_ms: 20, loss: 0.005, queue_bytes: 300000, nat_timeout_s: 40}
  office: {up_kbps: 50000, down_kbps: 50000, rtt_ms: 15, nat_timeout_s: 120}
groups:
  crowded: {sessions: 300, field_links: [cellular], expert_link: office, relay_only: 0.8}
  others: {sessions: 60, region: {zipf: [2, 1]}, field_links: [cellular], expert_link: office, relay_only: 0.5}
sets:
  relayed: {from: [crowded], relay_only: true}
events: []
expect:
  - {metric: healthy_ratio, window_s: [15, 45], stat: p1, min: 0.95, basis: goal}
  - {metric: video_kbps, target: relayed, window_s: [15, 45], stat: p10, min: 250, basis: goal}
  - {metric: frame_delay_ms, target: relayed, window_s: [15, 45], stat: p90, max: 400, basis: goal}
  - {metric: frame_delay_ms, target: others, window_s: [15, 45], stat: p90, max: 200, basis: goal}
