# A second instance opens with the same identity and disk: beside a running one, and beside a paused one that resumes
# with disk syncs pending. Only the newest may write.
version: 1
name: second-instance
seed: 21
duration_s: 70
cluster: {signaling: 3, relay: 3, admission_per_s: 40, relay_mbps: 200}
region: 1
video: {fps: 15, min_kbps: 250, max_kbps: 1500, keyframe_ratio: 6}
links:
  cellular: {up_kbps: 4000, down_kbps: 15000, rtt_ms: 70, jitter_ms: 20, loss: 0.01, loss_burst: 2, queue_bytes: 500000, nat_timeout_s: 40}
  office: {up_kbps: 50000, down_kbps: 50000, rtt_ms: 15, nat_timeout_s: 120}
groups:
  cellular:
    sessions: 24
    field_links: [cellular]
    expert_link: office
    relay_only: 0.25
    files: {share: 1, size_bytes: {uniform: [500000, 4000000]}}
sets:
  second_field: {slice: [0, 0.33]}
  second_expert: {slice: [0.33, 0.67]}
  paused_expert: {slice: [0.67, 1]}
events:
  - {at_s: 10, kind: peer_action, target: second_field, action: open, spread_s: 2}
  - {at_s: 10, kind: peer_action, target: second_expert, side: expert, action: open, spread_s: 2, repeat: 2, every_s: 0.5}
  - {at_s: 8, kind: peer_set, target: paused_expert, side: expert, values: {sync_ms: 1000}, for_s: 2}
  - {at_s: 10, kind: peer_pause, target: paused_expert, side: expert, for_s: 10}
  - {at_s: 12, kind: peer_action, target: paused_expert, side: expert, action: open}
expect:
  - {metric: excess_freeze_s, target: second_field, window_s: [9, 30], stat: p99, max: 4, basis: goal}
  - {metric: healthy_ratio, window_s: [35, 70], stat: min, min: 0.9, basis: goal}
  - {metric: completed, window_s: [0, 30], stat: min, min: 1, basis: goal}
  - {metric: failed, stat: max, max: 0, basis: goal}
