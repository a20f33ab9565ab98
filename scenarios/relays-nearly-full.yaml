# 6,000 sessions move onto relays that 10,000 resident sessions already load to about 90%. Video at 1 Mbit/s fits for
# all only if files yield and the moved sessions do not carry over their old rate.
version: 1
name: relays-nearly-full
seed: 34
duration_s: 80
cluster: {signaling: 12, relay: 30, admission_per_s: 400, relay_mbps: 620}
region: 1
video: {fps: 15, min_kbps: 250, max_kbps: 1500, keyframe_ratio: 6}
links:
  cellular: {up_kbps: 4000, down_kbps: 15000, rtt_ms: 70, jitter_ms: 20, loss: 0.01, loss_burst: 2, queue_bytes: 500000, nat_timeout_s: 40}
  leo: {up_kbps: 8000, down_kbps: 60000, rtt_ms: 40, jitter_ms: 10, loss: 0.01, loss_burst: 2, queue_bytes: 500000, nat_timeout_s: 40}
  geo: {up_kbps: 2000, down_kbps: 10000, rtt_ms: 600, jitter_ms: 20, loss: 0.005, queue_bytes: 300000, nat_timeout_s: 40}
  office: {up_kbps: 50000, down_kbps: 50000, rtt_ms: 15, nat_timeout_s: 120}
groups:
  cellular:
    sessions: 26000
    site_size: {zipf: [4, 2]}
    field_links: [cellular]
    expert_link: office
    relay_only: 0.25
    files: {share: 0.25, size_bytes: {pareto: [500000, 2000000000, 0.6]}}
  leo:
    sessions: 9000
    site_size: {zipf: [4, 2]}
    field_links: [leo]
    expert_link: office
    relay_only: 0.25
    files: {share: 0.25, size_bytes: {pareto: [500000, 2000000000, 0.6]}}
  geo:
    sessions: 5000
    site_size: {zipf: [4, 2]}
    field_links: [geo]
    expert_link: office
    relay_only: 0.25
    files: {share: 0.25, size_bytes: {pareto: [500000, 2000000000, 0.6]}}
sets:
  resident: {relay_only: true}
  moved: {relay_only: false, slice: [0, 0.2]}
  relayed: {from: [resident, moved]}
events:
  - {at_s: 25, kind: link_down, target: moved, path: direct, spread_s: 2}
expect:
  - {metric: stall_s, target: resident, window_s: [24, 80], stat: p99, max: 0, basis: goal}
  - {metric: fresh_ratio, target: resident, window_s: [24, 80], stat: p1, min: 0.9, basis: goal}
  - {metric: excess_freeze_s, target: moved, window_s: [24, 55], stat: p99, max: 3, basis: goal}
  - {metric: overhead_ratio, target: relayed, window_s: [30, 80], stat: p50, max: 1.2, basis: goal}
  - {metric: video_kbps, target: relayed, window_s: [50, 80], stat: p50, min: 800, basis: goal}
  - {metric: failed, stat: max, max: 0, basis: goal}
