# The release in each file name ran this with "galewright loadtest --history".
version: 1
name: stored-history
seed: 1
duration_s: 9
cluster: {signaling: 3, relay: 3, admission_per_s: 50, relay_mbps: 100}
region: 1
video: {fps: 10, min_kbps: 100, max_kbps: 200, keyframe_ratio: 3}
links:
  wired: {up_kbps: 2000, down_kbps: 2000, rtt_ms: 20}
groups:
  crashed: &group {sessions: 1, field_links: [wired], expert_link: wired, files: {share: 1, size_bytes: 400000}}
  moved: {<<: *group, relay_only: 1}
events:
  - {at_s: 1, kind: peer_action, target: moved, action: mute}
  - {at_s: 2, kind: peer_crash, target: crashed, side: expert, for_s: 1}
  - {at_s: 2, kind: link_down, target: moved, for_s: 3}
  - {at_s: 3, kind: link_readdress, target: moved}
expect:
  - {metric: stall_s, target: moved, stat: min, min: 2, basis: floor}
  - {metric: saved_kbps, stat: min, min: 100, basis: floor}
  - {metric: excess_freeze_s, stat: max, max: 5, basis: goal}
