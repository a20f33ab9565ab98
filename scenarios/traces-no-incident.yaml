# 40,000 sessions on recorded cellular and Starlink capacity, without events. Ordinary delivery gaps must cause under
# 20 admissions/s, which is 0.05 per session in 100 s. Needs --traces; docs/scenarios.md names the sources.
version: 1
name: traces-no-incident
seed: 33
duration_s: 120
cluster: {signaling: 12, relay: 30, admission_per_s: 400, relay_mbps: 2000}
region: 1
video: {fps: 15, min_kbps: 250, max_kbps: 1500, keyframe_ratio: 6}
links:
  att: {up_trace: ATT-LTE-driving-2016.up, down_trace: ATT-LTE-driving-2016.down, rtt_ms: 70, loss: 0.005, nat_timeout_s: 40}
  verizon: {up_trace: Verizon-LTE-short.up, down_trace: Verizon-LTE-short.down, rtt_ms: 60, loss: 0.005, nat_timeout_s: 40}
  umts: {up_trace: TMobile-UMTS-driving.up, down_trace: TMobile-UMTS-driving.down, rtt_ms: 120, loss: 0.005, nat_timeout_s: 40}
  starlink: {up_trace: starlink-leocc.bw, down_trace: starlink-leocc.bw, rtt_ms: 30, jitter_ms: 10, loss: 0.01, nat_timeout_s: 40}
  office: {up_kbps: 50000, down_kbps: 50000, rtt_ms: 15, nat_timeout_s: 120}
groups:
  att:
    sessions: 12000
    field_links: [att]
    expert_link: office
    relay_only: 0.25
    files: {share: 0.25, size_bytes: {pareto: [500000, 2000000000, 0.6]}}
  verizon:
    sessions: 12000
    field_links: [verizon]
    expert_link: office
    relay_only: 0.25
    files: {share: 0.25, size_bytes: {pareto: [500000, 2000000000, 0.6]}}
  umts:
    sessions: 6000
    field_links: [umts]
    expert_link: office
    relay_only: 0.25
    files: {share: 0.25, size_bytes: {pareto: [500000, 2000000000, 0.6]}}
  starlink:
    sessions: 10000
    field_links: [starlink]
    expert_link: office
    relay_only: 0.25
    files: {share: 0.25, size_bytes: {pareto: [500000, 2000000000, 0.6]}}
events: []
expect:
  - {metric: admission_requests, window_s: [20, 120], stat: mean, max: 0.05, basis: goal}
  - {metric: excess_freeze_s, window_s: [20, 120], stat: p50, max: 2, basis: goal}
  - {metric: fresh_ratio, window_s: [20, 120], stat: p50, min: 0.9, basis: goal}
  - {metric: stall_s, target: starlink, window_s: [20, 120], stat: p90, max: 0, basis: goal}
  - {metric: failed, stat: max, max: 0, basis: goal}
