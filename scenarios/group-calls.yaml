# Group calls of three to five people, with one set of calls for each fault, and then faults of the SFUs.
version: 1
name: group-calls
seed: 42
duration_s: 110
cluster: {signaling: 3, relay: 3, sfu: 3, sfu_legs: 100, admission_per_s: 400, relay_mbps: 200}
region: 1
video: {fps: 15, min_kbps: 250, max_kbps: 1500, keyframe_ratio: 6}
speech: {packet_ms: 60}
links:
  cellular: {up_kbps: 4000, down_kbps: 15000, rtt_ms: 70, jitter_ms: 20, loss: 0.01, loss_burst: 2, queue_bytes: 500000, nat_timeout_s: 40}
  office: {up_kbps: 50000, down_kbps: 50000, rtt_ms: 15, nat_timeout_s: 120}
groups:
  technician_outage: &calls {sessions: 2, experts: {uniform: [2, 5]}, field_links: [cellular], expert_link: [office, office, cellular]}
  viewer_outage: *calls
  late_picture: *calls
  dead_decoders: *calls
  choices: *calls
  removal: *calls
sets:
  staying: {except: [removal]}
events:
  - {at_s: 5, kind: link_down, target: technician_outage, for_s: {uniform: [4, 18]}}
  - {at_s: 5, kind: link_down, target: viewer_outage, side: expert, expert: 1, for_s: 6}
  - {at_s: 5, kind: link_set, target: late_picture, values: {rtt_ms: 70, reorder: 1, extra_delay_ms: 600}, for_s: 10}
  - {at_s: 5, kind: link_set, target: late_picture, side: expert, values: {reorder: 1, extra_delay_ms: 600}, for_s: 10}
  - {at_s: 5, kind: peer_set, target: dead_decoders, side: expert, values: {media: false}, for_s: 6}
  - {at_s: 5, kind: peer_action, target: choices, action: pause_video}
  - {at_s: 5, kind: peer_action, target: choices, side: expert, expert: 2, action: mute}
  - {at_s: 10, kind: peer_action, target: choices, action: resume_video}
  - {at_s: 15, kind: peer_action, target: choices, side: expert, expert: 2, action: unmute}
  # This device never hears of its removal.
  - {at_s: 4, kind: link_down, target: removal, side: expert, expert: 2, path: control}
  - {at_s: 8, kind: peer_action, target: removal, side: expert, expert: 2, action: remove}
  - {at_s: 35, kind: node_kill, role: sfu, share: 0.3, pick: busiest, for_s: 5}
  - {at_s: 50, kind: node_crash, role: sfu, share: 0.3, pick: busiest, for_s: 8}
  - {at_s: 65, kind: node_pause, role: sfu, share: 0.3, pick: busiest, for_s: 5}
  - {at_s: 80, kind: node_drain, role: sfu, share: 0.3, pick: busiest, for_s: 10}
expect:
  - {metric: stall_s, target: technician_outage, window_s: [4, 30], stat: min, min: 3.5, basis: floor}
  - {metric: excess_freeze_s, target: technician_outage, window_s: [4, 30], stat: max, max: 0.4, basis: goal}
  - {metric: excess_freeze_s, target: viewer_outage, window_s: [4, 30], stat: max, max: 0.4, basis: goal}
  - {metric: longest_gap_ms, target: staying, window_s: [34, 49], stat: max, max: 700, basis: goal}
  - {metric: longest_gap_ms, target: staying, window_s: [49, 79], stat: max, max: 1300, basis: goal}
  - {metric: longest_gap_ms, target: staying, window_s: [79, 95], stat: max, max: 400, basis: goal}
  - {metric: healthy_ratio, target: staying, window_s: [95, 110], stat: min, min: 0.9, basis: promise}
