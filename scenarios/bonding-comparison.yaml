# Two recorded cellular uplinks at 1,300 kbit/s, as in the comparison with srtla and SRT. Needs --traces.
version: 1
name: bonding-comparison
seed: 13
duration_s: 240
cluster: {signaling: 3, relay: 3, admission_per_s: 400, relay_mbps: 1000}
region: 1
video: {fps: 15, min_kbps: 300, max_kbps: 1300, keyframe_ratio: 8}
links:
  att: {up_trace: ATT-LTE-driving-2016.up, down_trace: ATT-LTE-driving-2016.down, rtt_ms: 60, queue_bytes: 1000000, nat_timeout_s: 40}
  verizon: {up_trace: Verizon-LTE-short.up, down_trace: Verizon-LTE-short.down, rtt_ms: 60, queue_bytes: 1000000, nat_timeout_s: 40}
  office: {up_kbps: 100000, down_kbps: 100000, rtt_ms: 20, queue_bytes: 1000000, nat_timeout_s: 120}
groups:
  att_verizon: {sessions: 12, field_links: [att, verizon], expert_link: office}
events: []
expect:
  - {metric: stall_s, window_s: [10, 240], stat: mean, max: 1, basis: goal}
  - {metric: gap_s, window_s: [10, 240], stat: mean, max: 5, basis: goal}
  - {metric: frame_delay_ms, window_s: [10, 240], stat: mean, max: 220, basis: goal}
  - {metric: video_kbps, window_s: [10, 240], stat: mean, min: 1150, basis: goal}
  - {metric: overhead_ratio, window_s: [10, 240], stat: mean, max: 1.25, basis: goal}
