# Five faults and a signaling node crash.
# Each fault hits its own group, and all hit the traced session.
version: 1
name: demo
seed: 1
duration_s: 46
cluster: {signaling: 5, relay: 3, admission_per_s: 50, relay_mbps: 200}
region: 1
video: {fps: 15, min_kbps: 150, max_kbps: 400, keyframe_ratio: 6}
links:
  cellular: {up_kbps: 3000, down_kbps: 15000, rtt_ms: 70, jitter_ms: 20, loss: 0.01, loss_burst: 2, queue_bytes: 500000, nat_timeout_s: 40}
  satellite: {up_kbps: 2000, down_kbps: 10000, rtt_ms: 600, jitter_ms: 20, loss: 0.005, queue_bytes: 300000, nat_timeout_s: 40}
  leo: {cost: backup, up_kbps: 8000, down_kbps: 60000, rtt_ms: 40, jitter_ms: 10, loss: 0.01, loss_burst: 2, nat_timeout_s: 40}
  office: {up_kbps: 50000, down_kbps: 50000, rtt_ms: 15, nat_timeout_s: 120}
groups:
  traced: {sessions: 1, field_links: [cellular, leo], expert_link: office, files: {share: 1, size_bytes: 2000000}}
  blackout: {sessions: 9, field_links: [cellular], expert_link: office, files: {share: 0.1, size_bytes: 2000000}}
  blackout_satellite: {sessions: 4, field_links: [satellite], expert_link: office, files: {share: 0.25, size_bytes: 2000000}}
  new_address: {sessions: 5, field_links: [cellular], expert_link: office, files: {share: 0.1, size_bytes: 2000000}}
  two_uplinks: {sessions: 4, field_links: [cellular, leo], expert_link: office}
  direct_lost: {sessions: 9, field_links: [cellular], expert_link: office, files: {share: 0.1, size_bytes: 2000000}}
  restarted: {sessions: 9, field_links: [cellular], expert_link: office, files: {share: 0.1, size_bytes: 2000000}}
  unaffected: {sessions: 9, field_links: [cellular], expert_link: office, relay_only: 0.33}
sets:
  needs_wait: {from: [traced, blackout, blackout_satellite]}
  changes_address: {from: [traced, new_address]}
  loses_uplink: {from: [traced, two_uplinks]}
  needs_relay: {from: [traced, direct_lost]}
  needs_rejoin: {from: [traced, restarted]}
events:
  - {at_s: 3, kind: link_down, target: needs_wait, for_s: 3}
  - {at_s: 12, kind: link_readdress, target: changes_address}
  - {at_s: 17, kind: link_down, target: loses_uplink, link: cellular, for_s: 4}
  - {at_s: 19, kind: node_crash, role: signaling, share: 0.2, pick: busiest, for_s: 10}
  - {at_s: 25, kind: link_down, target: needs_relay, path: direct}
  - {at_s: 34, kind: peer_crash, target: needs_rejoin, for_s: 2}
expect:
  - {metric: stall_s, target: needs_wait, window_s: [3, 12], stat: min, min: 2, basis: floor}
  - {metric: healthy_ratio, window_s: [43, 46], stat: p10, min: 0.9, basis: promise}
  - {metric: healthy_ratio, window_s: [38, 46], stat: min, min: 0.1, basis: promise}
  - {metric: completed, window_s: [0, 3], stat: min, min: 1, basis: promise}
  - {metric: failed, stat: max, max: 0, basis: promise}
