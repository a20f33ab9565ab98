# A backup or metered uplink beside a good one may carry 1 MB an hour: 25,000 bytes in the 90 s before the good one dies.
# Then the backup carries video and files, and the metered uplink only video.
version: 1
name: backup-bytes
seed: 21
duration_s: 140
cluster: {signaling: 3, relay: 3, admission_per_s: 400, relay_mbps: 2000}
region: 1
video: {fps: 15, min_kbps: 300, max_kbps: 1500, keyframe_ratio: 8}
links:
  cellular: {up_kbps: 4000, down_kbps: 15000, rtt_ms: 70, jitter_ms: 20, loss: 0.01, loss_burst: 2, queue_bytes: 500000, nat_timeout_s: 40}
  backup: &backup {cost: backup, up_kbps: 8000, down_kbps: 60000, rtt_ms: 40, jitter_ms: 10, loss: 0.01, loss_burst: 2, queue_bytes: 500000, nat_timeout_s: 40}
  metered: {<<: *backup, cost: metered}
  office: {up_kbps: 100000, down_kbps: 100000, rtt_ms: 20, queue_bytes: 1000000, nat_timeout_s: 120}
groups:
  with_backup: {sessions: 32, field_links: [cellular, backup], expert_link: office, relay_only: 0.25,
    files: {share: 0.5, size_bytes: 200000000}}
  with_metered: {sessions: 32, field_links: [cellular, metered], expert_link: office, relay_only: 0.25,
    files: {share: 0.5, size_bytes: 200000000}}
events:
  - {at_s: 110, kind: link_down, target: all, link: cellular, spread_s: 2}
expect:
  - {metric: link_bytes, link: backup, window_s: [20, 110], stat: mean, max: 25000, basis: goal}
  - {metric: link_bytes, link: metered, window_s: [20, 110], stat: mean, max: 25000, basis: goal}
  - {metric: link_bytes, link: backup, window_s: [115, 140], stat: min, min: 500000, basis: goal}
  - {metric: stall_s, window_s: [109, 140], stat: p95, max: 0, basis: goal}
  - {metric: saved_kbps, target: with_backup, window_s: [120, 140], stat: p10, min: 1000, basis: goal}
  - {metric: saved_kbps, target: with_metered, window_s: [120, 140], stat: max, max: 0, basis: promise}
  - {metric: failed, stat: max, max: 0, basis: goal}
