# One of two terrestrial uplinks dies without a sign. The picture may pause for 350 ms.
version: 1
name: uplink-loss-gap
seed: 23
duration_s: 40
cluster: {signaling: 3, relay: 3, admission_per_s: 400, relay_mbps: 2000}
region: 1
video: {fps: 15, min_kbps: 300, max_kbps: 1500, keyframe_ratio: 8}
links:
  cellular: {up_kbps: 4000, down_kbps: 15000, rtt_ms: 70, jitter_ms: 20, loss: 0.01, loss_burst: 2, queue_bytes: 500000, nat_timeout_s: 40}
  leo: &leo {up_kbps: 8000, down_kbps: 60000, rtt_ms: 40, jitter_ms: 10, loss: 0.01, loss_burst: 2, queue_bytes: 500000, nat_timeout_s: 40}
  leo_backup: {<<: *leo, cost: backup}
  office: {up_kbps: 100000, down_kbps: 100000, rtt_ms: 20, queue_bytes: 1000000, nat_timeout_s: 120}
groups:
  cellular_dies: {sessions: 40, field_links: [cellular, leo], expert_link: office, relay_only: 0.25,
    files: {share: 0.25, size_bytes: {pareto: [500000, 2000000000, 0.6]}}}
  leo_dies: {sessions: 40, field_links: [leo, cellular], expert_link: office, relay_only: 0.25,
    files: {share: 0.25, size_bytes: {pareto: [500000, 2000000000, 0.6]}}}
  to_backup: {sessions: 40, field_links: [cellular, leo_backup], expert_link: office, relay_only: 0.25,
    files: {share: 0.25, size_bytes: {pareto: [500000, 2000000000, 0.6]}}}
  unaffected: {sessions: 20, field_links: [cellular, leo], expert_link: office, relay_only: 0.25,
    files: {share: 0.25, size_bytes: {pareto: [500000, 2000000000, 0.6]}}}
sets:
  without_cellular: {from: [cellular_dies, to_backup]}
events:
  - {at_s: 20, kind: link_down, target: without_cellular, link: cellular, spread_s: 2}
  - {at_s: 20, kind: link_down, target: leo_dies, link: leo, spread_s: 2}
expect:
  - {metric: longest_gap_ms, target: cellular_dies, window_s: [19, 27], stat: p95, max: 350, basis: goal}
  - {metric: longest_gap_ms, target: leo_dies, window_s: [19, 27], stat: p95, max: 350, basis: goal}
  - {metric: longest_gap_ms, target: to_backup, window_s: [19, 27], stat: p95, max: 350, basis: goal}
  - {metric: longest_gap_ms, target: unaffected, window_s: [19, 27], stat: p95, max: 350, basis: goal}
  - {metric: gap_s, window_s: [19, 40], stat: p50, max: 0.35, basis: goal}
  - {metric: video_kbps, window_s: [30, 40], stat: p10, min: 1200, basis: goal}
  - {metric: admission_requests, window_s: [19, 40], stat: mean, max: 0.05, basis: goal}
  - {metric: failed, stat: max, max: 0, basis: goal}
