# Group calls are recorded while links, devices, SFUs and the storage fail, and users pause and mute.
version: 1
name: recorded-calls
seed: 44
duration_s: 150
cluster: {signaling: 3, relay: 3, sfu: 3, sfu_legs: 100, admission_per_s: 400, relay_mbps: 200}
region: 1
video: {fps: 15, min_kbps: 250, max_kbps: 1500, keyframe_ratio: 6}
speech: {kbps: 24, packet_ms: 40}
links:
  cellular: {up_kbps: 6000, down_kbps: 15000, rtt_ms: 70, jitter_ms: 20, loss: 0.01, loss_burst: 2, queue_bytes: 500000, nat_timeout_s: 40}
  office: {up_kbps: 50000, down_kbps: 50000, rtt_ms: 15, nat_timeout_s: 120}
groups:
  outage: &calls {sessions: 3, experts: 1, recorded: 1, field_links: [cellular], expert_link: office}
  restart: *calls
  choices: *calls
  unwatched: *calls
sets:
  offline: {from: [outage, restart, choices]}
events:
  - {at_s: 5, spread_s: 5, kind: peer_action, target: unwatched, side: expert, action: leave}
  - {at_s: 10, spread_s: 2, kind: link_down, target: offline, for_s: 60}
  - {at_s: 20, kind: peer_crash, target: outage, side: expert, for_s: 5}
  - {at_s: 30, spread_s: 5, kind: peer_crash, target: restart, for_s: 3}
  - {at_s: 20, kind: peer_action, target: choices, action: pause_video}
  - {at_s: 30, kind: peer_action, target: choices, action: resume_video}
  - {at_s: 40, kind: peer_action, target: choices, action: mute}
  - {at_s: 80, kind: peer_action, target: choices, action: unmute}
  - {at_s: 60, kind: node_crash, role: storage, share: 1, for_s: 20}
  - {at_s: 90, kind: node_kill, role: sfu, share: 0.3, pick: busiest, for_s: 5}
expect:
  - {metric: recorded_ratio, window_s: [0, 120], stat: min, min: 1, basis: goal}
  - {metric: stall_s, target: outage, stat: min, min: 50, basis: floor}
