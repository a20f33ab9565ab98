# A signaling node dies silently at the moment when the experts declare a stall, so some lose
# their shard leader, their gateway or both. Each timeline shows when the new epoch is committed.
version: 1
name: leader-loss-at-stall
seed: 1
duration_s: 25
cluster: {signaling: 5, relay: 3, admission_per_s: 200, relay_mbps: 500}
region: 1
video: {fps: 15, min_kbps: 250, max_kbps: 1500, keyframe_ratio: 6}
links:
  cellular: {up_kbps: 4000, down_kbps: 15000, rtt_ms: 70, jitter_ms: 20, loss: 0.01, loss_burst: 2, nat_timeout_s: 40}
  office: {up_kbps: 50000, down_kbps: 50000, rtt_ms: 15, nat_timeout_s: 120}
groups:
  users: {sessions: 100, field_links: [cellular], expert_link: office, relay_only: 0.25}
events:
  - {at_s: 10, kind: link_down, target: users, for_s: 4}
  - {at_s: 10.98, kind: node_crash, role: signaling, share: 0.2, pick: busiest}
expect:
  - {metric: excess_freeze_s, stat: p99, max: 1, basis: goal}
  - {metric: healthy_ratio, window_s: [18, 25], stat: min, min: 0.9, basis: goal}
