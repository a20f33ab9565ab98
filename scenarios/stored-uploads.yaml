# Technicians upload one file after another into storage, while experts leave and links, devices, nodes and the storage fail.
version: 1
name: stored-uploads
seed: 43
duration_s: 150
cluster: {signaling: 3, relay: 3, sfu: 3, sfu_legs: 100, admission_per_s: 400, relay_mbps: 200}
region: 1
video: {fps: 15, min_kbps: 250, max_kbps: 1500, keyframe_ratio: 6}
links:
  cellular: {up_kbps: 4000, down_kbps: 15000, rtt_ms: 70, jitter_ms: 20, loss: 0.01, loss_burst: 2, queue_bytes: 500000, nat_timeout_s: 40}
  geo: {up_kbps: 2000, down_kbps: 10000, rtt_ms: 615, jitter_ms: 20, loss: 0.005, queue_bytes: 300000, nat_timeout_s: 40}
  office: {up_kbps: 50000, down_kbps: 50000, rtt_ms: 15, nat_timeout_s: 120}
groups:
  watched: &calls
    sessions: 3
    experts: 2
    field_links: [cellular]
    expert_link: office
    files: {share: 1, size_bytes: {uniform: [500000, 8000000]}}
  unwatched: *calls
  outage: *calls
  restart: *calls
  satellite: {sessions: 3, experts: 1, field_links: [geo], expert_link: office, files: {share: 1, size_bytes: 2000000}}
events:
  - {at_s: 5, spread_s: 5, kind: peer_action, target: unwatched, side: expert, action: leave}
  - {at_s: 10, kind: peer_action, target: outage, side: expert, expert: 2, action: leave}
  - {at_s: 10, kind: link_down, target: outage, for_s: {uniform: [4, 15]}}
  - {at_s: 12, kind: link_readdress, target: outage}
  - {at_s: 10, spread_s: 5, kind: peer_crash, target: restart, for_s: 3}
  - {at_s: 20, kind: peer_crash, target: restart, side: expert, expert: 1, for_s: 5}
  - {at_s: 35, kind: node_kill, role: sfu, share: 0.3, pick: busiest, for_s: 5}
  - {at_s: 55, kind: node_pause, role: sfu, share: 0.3, pick: busiest, for_s: 6}
  - {at_s: 75, kind: node_crash, role: storage, share: 1, for_s: 20}
  # The next SFU takes the calls over while the storage is down.
  - {at_s: 88, kind: node_crash, role: sfu, share: 0.3, pick: busiest, for_s: 10}
  - {at_s: 105, kind: node_crash, role: signaling, share: 0.3, for_s: 10}
expect:
  - {metric: failed, stat: max, max: 0, basis: promise}
  - {metric: completed, window_s: [0, 100], stat: min, min: 1, basis: promise}
  - {metric: save_gap_s, window_s: [33, 53], stat: max, max: 5, basis: goal}
  - {metric: save_gap_s, window_s: [75, 95], stat: min, min: 15, basis: floor}
  - {metric: stall_s, target: watched, window_s: [75, 87], stat: max, max: 0, basis: promise}
