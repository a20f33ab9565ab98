# A minority of signaling nodes crashes, pauses or is cut off from the peers, each time just as sessions need a new
# path.
version: 1
name: signaling-failure
seed: 27
duration_s: 80
cluster: {signaling: 5, relay: 3, admission_per_s: 40, relay_mbps: 200}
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
    files: {share: 0.5, size_bytes: {uniform: [500000, 4000000]}}
sets:
  affected: {slice: [0, 0.5]}
  unaffected: {slice: [0.5, 1]}
events:
  - {at_s: 10, kind: node_crash, role: signaling, share: 0.4, pick: busiest, for_s: 10}
  - {at_s: 30, kind: node_pause, role: signaling, share: 0.2, pick: busiest, for_s: 10}
  - {at_s: 50, kind: node_loss, role: signaling, share: 0.4, toward: peers, loss: 1, for_s: 10}
  - {at_s: 10, kind: link_readdress, target: affected, repeat: 3, every_s: 20}
expect:
  - {metric: excess_freeze_s, target: affected, window_s: [9, 29], stat: p99, max: 4, basis: goal}
  - {metric: excess_freeze_s, target: affected, window_s: [29, 49], stat: p99, max: 5, basis: goal}
  - {metric: excess_freeze_s, target: affected, window_s: [49, 69], stat: p99, max: 5, basis: goal}
  - {metric: stall_s, target: unaffected, stat: p90, max: 0, basis: goal}
  - {metric: save_gap_s, target: unaffected, stat: p99, max: 8, basis: goal}
  - {metric: healthy_ratio, window_s: [70, 80], stat: min, min: 0.9, basis: goal}
  - {metric: failed, stat: max, max: 0, basis: goal}
