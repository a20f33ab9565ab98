# Recorded cellular links, alone and beside a second uplink, with no incident. Needs --traces.
version: 1
name: recorded-uplinks
seed: 13
duration_s: 240
cluster: {signaling: 5, relay: 6, admission_per_s: 400, relay_mbps: 1000}
region: 1
video: {fps: 15, min_kbps: 300, max_kbps: 1500, keyframe_ratio: 8}
links:
  att: {up_trace: ATT-LTE-driving-2016.up, down_trace: ATT-LTE-driving-2016.down, rtt_ms: 60, queue_bytes: 1000000, nat_timeout_s: 40}
  verizon: {up_trace: Verizon-LTE-short.up, down_trace: Verizon-LTE-short.down, rtt_ms: 60, queue_bytes: 1000000, nat_timeout_s: 40}
  umts: {up_trace: TMobile-UMTS-driving.up, down_trace: TMobile-UMTS-driving.down, rtt_ms: 120, queue_bytes: 500000, nat_timeout_s: 40}
  leo: {up_kbps: 10000, down_kbps: 80000, rtt_ms: 45, jitter_ms: 15, loss: 0.005, loss_burst: 3, queue_bytes: 750000, nat_timeout_s: 40}
  geo: {up_kbps: 1500, down_kbps: 8000, rtt_ms: 620, jitter_ms: 30, loss: 0.003, loss_burst: 2, queue_bytes: 400000, nat_timeout_s: 40}
  office: {up_kbps: 100000, down_kbps: 100000, rtt_ms: 20, queue_bytes: 1000000, nat_timeout_s: 120}
groups:
  att: {sessions: 60, field_links: [att], expert_link: office, relay_only: 0.25,
    files: {share: 0.25, size_bytes: {pareto: [500000, 2000000000, 0.6]}}}
  umts: {sessions: 60, field_links: [umts], expert_link: office, relay_only: 0.25,
    files: {share: 0.25, size_bytes: {pareto: [500000, 2000000000, 0.6]}}}
  verizon: {sessions: 60, field_links: [verizon], expert_link: office, relay_only: 0.25,
    files: {share: 0.25, size_bytes: {pareto: [500000, 2000000000, 0.6]}}}
  att_verizon: {sessions: 60, field_links: [att, verizon], expert_link: office, relay_only: 0.25,
    files: {share: 0.25, size_bytes: {pareto: [500000, 2000000000, 0.6]}}}
  att_leo: {sessions: 60, field_links: [att, leo], expert_link: office, relay_only: 0.25,
    files: {share: 0.25, size_bytes: {pareto: [500000, 2000000000, 0.6]}}}
  umts_att: {sessions: 60, field_links: [umts, att], expert_link: office, relay_only: 0.25,
    files: {share: 0.25, size_bytes: {pareto: [500000, 2000000000, 0.6]}}}
  att_geo: {sessions: 60, field_links: [att, geo], expert_link: office, relay_only: 0.25,
    files: {share: 0.25, size_bytes: {pareto: [500000, 2000000000, 0.6]}}}
events: []
expect:
  - {metric: excess_freeze_s, target: att, window_s: [10, 240], stat: mean, max: 2.5, basis: goal}
  - {metric: frame_delay_ms, target: att, window_s: [10, 240], stat: p50, max: 350, basis: goal}
  - {metric: video_kbps, target: att, window_s: [10, 240], stat: mean, min: 750, basis: goal}
  - {metric: excess_freeze_s, target: umts, window_s: [10, 240], stat: mean, max: 1.5, basis: goal}
  - {metric: frame_delay_ms, target: umts, window_s: [10, 240], stat: p50, max: 450, basis: goal}
  - {metric: video_kbps, target: umts, window_s: [10, 240], stat: mean, min: 630, basis: goal}
  - {metric: excess_freeze_s, target: verizon, window_s: [10, 240], stat: mean, max: 0.5, basis: goal}
  - {metric: frame_delay_ms, target: verizon, window_s: [10, 240], stat: p50, max: 160, basis: goal}
  - {metric: video_kbps, target: verizon, window_s: [10, 240], stat: mean, min: 1330, basis: goal}
  - {metric: stall_s, target: att_verizon, window_s: [10, 240], stat: mean, max: 1, basis: goal}
  - {metric: frame_delay_ms, target: att_verizon, window_s: [10, 240], stat: p50, max: 220, basis: goal}
  - {metric: video_kbps, target: att_verizon, window_s: [10, 240], stat: mean, min: 1300, basis: goal}
  - {metric: stall_s, target: att_leo, window_s: [10, 240], stat: mean, max: 0.1, basis: goal}
  - {metric: frame_delay_ms, target: att_leo, window_s: [10, 240], stat: p50, max: 200, basis: goal}
  - {metric: video_kbps, target: att_leo, window_s: [10, 240], stat: mean, min: 1400, basis: goal}
  - {metric: stall_s, target: umts_att, window_s: [10, 240], stat: mean, max: 3.5, basis: goal}
  - {metric: frame_delay_ms, target: umts_att, window_s: [10, 240], stat: p50, max: 350, basis: goal}
  - {metric: video_kbps, target: umts_att, window_s: [10, 240], stat: mean, min: 900, basis: goal}
  - {metric: stall_s, target: att_geo, window_s: [10, 240], stat: mean, max: 0.5, basis: goal}
  - {metric: frame_delay_ms, target: att_geo, window_s: [10, 240], stat: p50, max: 450, basis: goal}
  - {metric: video_kbps, target: att_geo, window_s: [10, 240], stat: mean, min: 850, basis: goal}
  - {metric: admission_requests, target: all, window_s: [10, 240], stat: mean, max: 0.05, basis: goal}
  - {metric: overhead_ratio, target: all, window_s: [10, 240], stat: mean, max: 1.2, basis: goal}
