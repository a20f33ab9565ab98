# Both users talk beside video, on links that lose, hold or starve their packets. Needs --traces.
version: 1
name: speech
seed: 22
duration_s: 110
cluster: {signaling: 3, relay: 3, admission_per_s: 100, relay_mbps: 1000}
region: 1
video: {fps: 15, min_kbps: 250, max_kbps: 1500, keyframe_ratio: 6}
speech: {kbps: 24, packet_ms: 20}
links:
  clean: &clean {up_kbps: 10000, down_kbps: 10000, rtt_ms: 50, queue_bytes: 125000}
  lossy: {<<: *clean, loss: 0.1, loss_burst: 6}
  satellite: {<<: *clean, rtt_ms: 590, loss: 0.05, loss_burst: 4, queue_bytes: 250000}
  buffered: {<<: *clean, queue_bytes: 1000000}
  umts: {up_trace: TMobile-UMTS-driving.up, down_trace: TMobile-UMTS-driving.down, rtt_ms: 50, queue_bytes: 150000}
  att: {up_trace: ATT-LTE-driving-2016.up, down_trace: ATT-LTE-driving-2016.down, rtt_ms: 50, queue_bytes: 150000}
  verizon: {up_trace: Verizon-LTE-short.up, down_trace: Verizon-LTE-short.down, rtt_ms: 50, queue_bytes: 150000}
  office: {up_kbps: 50000, down_kbps: 50000, rtt_ms: 10}
groups:
  clean: {sessions: 4, field_links: [clean], expert_link: office}
  lossy: {sessions: 8, field_links: [lossy], expert_link: office}
  satellite: {sessions: 8, field_links: [satellite], expert_link: office}
  pausing: {sessions: 8, field_links: [buffered], expert_link: office}
  outages: {sessions: 8, field_links: [clean], expert_link: office}
  one-way: {sessions: 4, field_links: [clean], expert_link: office}
  narrow: {sessions: 8, field_links: [clean], expert_link: office}
  umts: {sessions: 24, field_links: [umts], expert_link: office}
  att: {sessions: 16, field_links: [att], expert_link: office}
  verizon: {sessions: 8, field_links: [verizon], expert_link: office}
events:
  - {at_s: 4, spread_s: 1, kind: link_set, target: pausing, values: {up_kbps: 0, down_kbps: 0}, for_s: 1.5, repeat: 9, every_s: 10}
  - {at_s: 5, spread_s: 1, kind: link_down, target: outages, for_s: 3, repeat: 5, every_s: 20}
  - {at_s: 5, spread_s: 1, kind: link_down, dir: down, target: one-way, for_s: 10, repeat: 2, every_s: 45}
  - {at_s: 0, kind: link_set, target: narrow, values: {up_kbps: 64, down_kbps: 64, queue_bytes: 4000}}
# Each window ends early enough for a backlog to be played.
expect:
  - {metric: speech_delay_ms, target: clean, window_s: [0, 90], stat: max, max: 70, basis: goal}
  - {metric: words_heard_ratio, target: lossy, window_s: [0, 90], stat: min, min: 1, basis: goal}
  - {metric: speech_delay_ms, target: lossy, window_s: [0, 90], stat: mean, max: 300, basis: goal}
  - {metric: words_heard_ratio, target: satellite, window_s: [0, 90], stat: min, min: 1, basis: goal}
  - {metric: speech_delay_ms, target: satellite, window_s: [0, 90], stat: mean, max: 500, basis: goal}
  - {metric: words_heard_ratio, target: pausing, window_s: [0, 90], stat: min, min: 1, basis: goal}
  - {metric: words_timely_ratio, target: pausing, window_s: [0, 90], stat: mean, min: 0.75, basis: goal}
  - {metric: words_heard_ratio, target: outages, window_s: [0, 90], stat: min, min: 1, basis: goal}
  - {metric: words_timely_ratio, target: outages, window_s: [0, 90], stat: mean, min: 0.65, basis: goal}
  - {metric: words_heard_ratio, target: one-way, window_s: [0, 90], stat: min, min: 1, basis: goal}
  - {metric: words_heard_ratio, target: narrow, window_s: [10, 90], stat: min, min: 0.97, basis: goal}
  - {metric: words_timely_ratio, target: narrow, window_s: [10, 90], stat: mean, min: 0.95, basis: goal}
  - {metric: words_heard_ratio, target: umts, window_s: [0, 90], stat: mean, min: 0.97, basis: goal}
  - {metric: words_timely_ratio, target: umts, window_s: [0, 90], stat: mean, min: 0.7, basis: goal}
  - {metric: words_heard_ratio, target: att, window_s: [0, 90], stat: mean, min: 0.97, basis: goal}
  - {metric: words_timely_ratio, target: att, window_s: [0, 90], stat: mean, min: 0.75, basis: goal}
  - {metric: words_timely_ratio, target: verizon, window_s: [0, 90], stat: mean, min: 0.95, basis: goal}
