# All signaling nodes reboot for 10 s. Meanwhile 40% of the calls lose their link for 6 s and change address, and 20% restart.
# A restarted peer needs the registry, so its floor is the nodes' return, 7 to 9 s after its crash. The goal is 10 s more.
version: 1
name: cold-restart-storm
seed: 40
duration_s: 90
cluster: {signaling: 5, relay: 3, admission_per_s: 400, relay_mbps: 2000}
region: 1
video: {fps: 8, min_kbps: 250, max_kbps: 500, keyframe_ratio: 4}
links:
  cellular: {up_kbps: 4000, down_kbps: 15000, rtt_ms: 70, jitter_ms: 20, loss: 0.005, nat_timeout_s: 40}
  office: {up_kbps: 50000, down_kbps: 50000, rtt_ms: 15, nat_timeout_s: 120}
groups:
  calls:
    sessions: 800
    field_links: [cellular]
    expert_link: office
    relay_only: 0.25
    files: {share: 0.25, size_bytes: 3000000}
sets:
  affected: {slice: [0, 0.6]}
  restarted: {from: [affected], slice: [0, 0.33]}
  moved: {from: [affected], slice: [0.33, 1]}
events:
  - {at_s: 30, kind: node_crash, role: signaling, share: 1, for_s: 10}
  - {at_s: 31, kind: peer_crash, target: restarted, spread_s: 2, for_s: 3}
  - {at_s: 31, kind: link_down, target: moved, spread_s: 2, for_s: 6}
  - {at_s: 34, kind: link_readdress, target: moved}
expect:
  - {metric: failed, stat: max, max: 0, basis: promise}
  - {metric: stall_s, target: restarted, window_s: [30, 90], stat: min, min: 6, basis: floor}
  - {metric: stall_s, target: restarted, window_s: [30, 90], stat: p99, max: 19, basis: goal}
  - {metric: excess_freeze_s, target: moved, window_s: [30, 90], stat: p99, max: 1.5, basis: goal}
  - {metric: healthy_ratio, window_s: [50, 55], stat: mean, min: 0.95, basis: goal}
