# The direct route works again at 100 s, after a short block, a long one, or one that outlasted an address.
# 30 s later the session must have left the relay.
version: 1
name: relay-return
seed: 24
duration_s: 140
cluster: {signaling: 3, relay: 3, admission_per_s: 400, relay_mbps: 2000}
region: 1
video: {fps: 15, min_kbps: 300, max_kbps: 1500, keyframe_ratio: 8}
links:
  cellular: {up_kbps: 4000, down_kbps: 15000, rtt_ms: 70, jitter_ms: 20, loss: 0.01, loss_burst: 2, queue_bytes: 500000, nat_timeout_s: 40}
  geo: {up_kbps: 2000, down_kbps: 10000, rtt_ms: 600, jitter_ms: 20, loss: 0.005, queue_bytes: 300000, nat_timeout_s: 40}
  office: {up_kbps: 100000, down_kbps: 100000, rtt_ms: 20, queue_bytes: 1000000, nat_timeout_s: 120}
groups:
  short_block: {sessions: 20, field_links: [cellular], expert_link: office}
  long_block: {sessions: 20, field_links: [cellular], expert_link: office}
  long_block_geo: {sessions: 20, field_links: [geo], expert_link: office}
  new_address: {sessions: 20, field_links: [cellular], expert_link: office}
  joined_blocked: {sessions: 20, field_links: [cellular], expert_link: office, join_at_s: {uniform: [6, 10]}}
sets:
  blocked_early: {except: [short_block]}
events:
  - {at_s: 5, kind: link_down, path: direct, target: blocked_early, for_s: 95}
  - {at_s: 50, kind: link_readdress, target: new_address, spread_s: 2}
  - {at_s: 85, kind: link_down, path: direct, target: short_block, for_s: 15}
expect:
  - {metric: relayed_ratio, window_s: [90, 99], stat: min, min: 1, basis: floor}
  - {metric: relayed_ratio, target: short_block, window_s: [130, 140], stat: p90, max: 0.05, basis: goal}
  - {metric: relayed_ratio, target: long_block, window_s: [130, 140], stat: p90, max: 0.05, basis: goal}
  - {metric: relayed_ratio, target: long_block_geo, window_s: [130, 140], stat: p90, max: 0.05, basis: goal}
  - {metric: relayed_ratio, target: new_address, window_s: [130, 140], stat: p90, max: 0.05, basis: goal}
  - {metric: relayed_ratio, target: joined_blocked, window_s: [130, 140], stat: p90, max: 0.05, basis: goal}
  - {metric: stall_s, window_s: [100, 140], stat: p90, max: 0, basis: goal}
  - {metric: admission_requests, window_s: [100, 140], stat: mean, max: 0.05, basis: goal}
