# Two faults of fault-classes.yaml on other links, and more severe.
version: 1
name: harsh-links
seed: 1
duration_s: 100
cluster: {signaling: 3, relay: 3, admission_per_s: 400, relay_mbps: 1000}
region: 1
video: {fps: 15, min_kbps: 300, max_kbps: 1500, keyframe_ratio: 8}
links:
  cellular: {up_kbps: 6000, down_kbps: 15000, rtt_ms: 80, jitter_ms: 20, loss: 0.01, loss_burst: 2, queue_bytes: 500000, nat_timeout_s: 40}
  geo: {up_kbps: 1500, down_kbps: 10000, rtt_ms: 680, jitter_ms: 20, loss: 0.005, queue_bytes: 300000, nat_timeout_s: 40}
  office: {up_kbps: 50000, down_kbps: 50000, rtt_ms: 15, nat_timeout_s: 120}
groups:
  heavy_loss: {sessions: 60, field_links: [geo], expert_link: office, relay_only: 0.25,
    files: {share: 0.25, size_bytes: {pareto: [500000, 2000000000, 0.6]}}}
  collapse: {sessions: 60, field_links: [cellular], expert_link: office, relay_only: 0.25,
    files: {share: 0.25, size_bytes: {pareto: [500000, 2000000000, 0.6]}}}
events:
  - {at_s: 20, kind: link_set, values: {loss: 0.095, loss_burst: 6}, for_s: 60, target: heavy_loss, spread_s: 2}
  - {at_s: 20, kind: link_set, values: {up_kbps: 480}, for_s: 40, target: collapse, spread_s: 2}
expect:
  - {metric: excess_freeze_s, target: heavy_loss, window_s: [19, 100], stat: p90, max: 2, basis: goal}
  - {metric: excess_freeze_s, target: collapse, window_s: [19, 100], stat: p90, max: 1, basis: goal}
