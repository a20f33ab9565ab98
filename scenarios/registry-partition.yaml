# The registry is partitioned, loses its majority for 20 s and then restarts entirely. Media continues, and nothing is
# saved without a majority.
version: 1
name: registry-partition
seed: 28
duration_s: 100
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
    files: {share: 1, size_bytes: 50000000}
sets:
  affected: {slice: [0, 0.5]}
  unaffected: {slice: [0.5, 1]}
events:
  - {at_s: 10, kind: node_loss, role: registry, share: 0.4, toward: nodes, loss: 1, for_s: 10}
  - {at_s: 30, kind: node_crash, role: registry, share: 0.6, for_s: 20}
  - {at_s: 35, kind: link_down, target: affected, for_s: 3}
  - {at_s: 65, kind: node_crash, role: registry, share: 1, for_s: 5}
expect:
  - {metric: saved_kbps, window_s: [36, 50], stat: p50, max: 0, basis: promise}
  - {metric: stall_s, target: unaffected, stat: p90, max: 0, basis: goal}
  - {metric: excess_freeze_s, target: affected, window_s: [34, 50], stat: p99, max: 2, basis: goal}
  - {metric: saved_kbps, window_s: [85, 100], stat: p10, min: 1000, basis: goal}
  - {metric: healthy_ratio, window_s: [85, 100], stat: min, min: 0.9, basis: goal}
  - {metric: failed, stat: max, max: 0, basis: goal}
