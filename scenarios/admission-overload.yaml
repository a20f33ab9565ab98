# 100 peers restart while 40 new sessions join, with a budget of 5 admissions/s. Rejoins alone take 20 s. Every
# request is answered, and joins are not starved.
version: 1
name: admission-overload
seed: 30
duration_s: 80
cluster: {signaling: 3, relay: 3, admission_per_s: 5, relay_mbps: 200}
region: 1
video: {fps: 15, min_kbps: 250, max_kbps: 1500, keyframe_ratio: 6}
links:
  cellular: {up_kbps: 4000, down_kbps: 15000, rtt_ms: 70, jitter_ms: 20, loss: 0.01, loss_burst: 2, queue_bytes: 500000, nat_timeout_s: 40}
  office: {up_kbps: 50000, down_kbps: 50000, rtt_ms: 15, nat_timeout_s: 120}
groups:
  resident:
    sessions: 100
    field_links: [cellular]
    expert_link: office
    relay_only: 0.25
    files: {share: 0.1, size_bytes: 4000000}
  joining:
    sessions: 40
    join_at_s: {uniform: [10, 14]}
    field_links: [cellular]
    expert_link: office
    relay_only: 0.25
events:
  - {at_s: 10, kind: peer_crash, target: resident, spread_s: 2, for_s: 2}
expect:
  - {metric: stall_s, target: resident, stat: max, min: 18, basis: floor}
  - {metric: excess_freeze_s, target: resident, window_s: [9, 60], stat: p99, max: 30, basis: goal}
  - {metric: join_s, target: joining, stat: min, max: 10, basis: goal}
  - {metric: join_s, target: joining, stat: max, max: 35, basis: goal}
  - {metric: admission_requests, window_s: [9, 60], stat: mean, max: 3, basis: goal}
  - {metric: healthy_ratio, window_s: [60, 80], stat: min, min: 0.9, basis: goal}
