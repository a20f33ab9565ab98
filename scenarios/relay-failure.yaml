# The busiest relay crashes, pauses or loses half of its packets. No session has a direct route.
version: 1
name: relay-failure
seed: 29
duration_s: 90
cluster: {signaling: 3, relay: 3, admission_per_s: 40, relay_mbps: 200}
region: 1
video: {fps: 15, min_kbps: 250, max_kbps: 1500, keyframe_ratio: 6}
links:
  cellular: {up_kbps: 4000, down_kbps: 15000, rtt_ms: 70, jitter_ms: 20, loss: 0.01, loss_burst: 2, queue_bytes: 500000, nat_timeout_s: 40}
  office: {up_kbps: 50000, down_kbps: 50000, rtt_ms: 15, nat_timeout_s: 120}
groups:
  cellular:
    sessions: 30
    field_links: [cellular]
    expert_link: office
    relay_only: 1
    files: {share: 0.5, size_bytes: {uniform: [500000, 4000000]}}
events:
  - {at_s: 10, kind: node_crash, role: relay, share: 0.3, pick: busiest, for_s: 10}
  - {at_s: 30, kind: node_pause, role: relay, share: 0.3, pick: busiest, for_s: 10}
  - {at_s: 50, kind: node_loss, role: relay, share: 0.3, pick: busiest, toward: peers, loss: 0.5, for_s: 20}
expect:
  - {metric: excess_freeze_s, window_s: [9, 29], stat: p99, max: 4, basis: goal}
  - {metric: excess_freeze_s, window_s: [29, 49], stat: p99, max: 4, basis: goal}
  - {metric: excess_freeze_s, window_s: [49, 75], stat: p99, max: 6, basis: goal}
  - {metric: relayed_ratio, stat: min, min: 0.99, basis: floor}
  - {metric: healthy_ratio, window_s: [78, 90], stat: min, min: 0.9, basis: goal}
  - {metric: failed, stat: max, max: 0, basis: goal}
