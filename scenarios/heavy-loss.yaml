# Loss of 5% and 30%. Retransmissions must not count as goodput.
version: 1
name: heavy-loss
seed: 19
duration_s: 60
cluster: {signaling: 3, relay: 3, admission_per_s: 40, relay_mbps: 200}
region: 1
video: {fps: 15, min_kbps: 250, max_kbps: 1500, keyframe_ratio: 6}
links:
  cellular: {up_kbps: 4000, down_kbps: 15000, rtt_ms: 70, jitter_ms: 20, loss: 0.01, loss_burst: 2, queue_bytes: 500000, nat_timeout_s: 40}
  office: {up_kbps: 50000, down_kbps: 50000, rtt_ms: 15, nat_timeout_s: 120}
groups:
  cellular:
    sessions: 20
    field_links: [cellular]
    expert_link: office
    relay_only: 0.25
    files: {share: 1, size_bytes: 50000000}
sets:
  loss_5: {slice: [0, 0.5]}
  loss_30: {slice: [0.5, 1]}
events:
  - {at_s: 10, kind: link_set, target: loss_5, values: {loss: 0.05}, for_s: 35}
  - {at_s: 10, kind: link_set, target: loss_30, values: {loss: 0.3}, for_s: 35}
expect:
  - {metric: goodput_ratio, window_s: [12, 45], stat: p50, min: 0.95, max: 1.05, basis: goal}
  - {metric: goodput_ratio, target: loss_30, window_s: [12, 45], stat: max, max: 1.1, basis: goal}
  - {metric: saved_kbps, target: loss_30, window_s: [15, 45], stat: p50, max: 3000, basis: floor}
  - {metric: saved_kbps, target: loss_5, window_s: [15, 45], stat: p50, min: 1200, basis: goal}
  - {metric: fresh_ratio, target: loss_5, window_s: [10, 45], stat: min, min: 0.9, basis: goal}
  - {metric: failed, stat: max, max: 0, basis: goal}
