# rejoin-storm with ten times the admission budget. The queue drains in 2 s, so the cluster itself is the limit.
version: 1
name: rejoin-storm-4000
seed: 2
duration_s: 80
cluster: {signaling: 12, relay: 30, admission_per_s: 4000, relay_mbps: 2000}
region: 1
video: {fps: 15, min_kbps: 250, max_kbps: 1500, keyframe_ratio: 6}
links:
  cellular: {up_kbps: 4000, down_kbps: 15000, rtt_ms: 70, jitter_ms: 20, loss: 0.01, loss_burst: 2, queue_bytes: 500000, nat_timeout_s: 40}
  office: {up_kbps: 50000, down_kbps: 50000, rtt_ms: 15, nat_timeout_s: 120}
groups:
  cellular:
    sessions: 40000
    field_links: [cellular]
    expert_link: office
    relay_only: 0.25
    files: {share: 0.25, size_bytes: {pareto: [500000, 2000000000, 0.6]}}
sets:
  affected: {slice: [0, 0.2]}
  unaffected: {except: [affected]}
events:
  - {at_s: 15, kind: peer_crash, target: affected, spread_s: 2, for_s: 3}
expect:
  - {metric: excess_freeze_s, target: affected, window_s: [14, 60], stat: p99, max: 4, basis: goal}
  - {metric: stall_s, target: affected, window_s: [14, 60], stat: min, min: 2, basis: floor}
  - {metric: admission_requests, target: affected, window_s: [14, 60], stat: mean, max: 3, basis: goal}
  - {metric: healthy_ratio, target: affected, window_s: [50, 80], stat: p1, min: 0.9, basis: goal}
  - {metric: saved_kbps, target: affected, window_s: [50, 80], stat: p1, min: 1000, basis: goal}
  - {metric: failed, stat: max, max: 0, basis: goal}
  - {metric: fresh_ratio, target: unaffected, window_s: [10, 80], stat: p1, min: 0.9, basis: goal}
  - {metric: stall_s, target: unaffected, stat: p99.99, max: 0, basis: goal}
  - {metric: excess_freeze_s, target: unaffected, stat: max, max: 1.5, basis: goal}
