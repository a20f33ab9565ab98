# The preferred 8 Mbit/s link fails, and a 0.5 Mbit/s backup without a direct route remains. A bandwidth estimate
# carried over from the old path would fill the 4 s queue of the backup.
version: 1
name: link-failover
seed: 15
duration_s: 70
cluster: {signaling: 3, relay: 3, admission_per_s: 40, relay_mbps: 200}
region: 1
video: {fps: 15, min_kbps: 250, max_kbps: 1500, keyframe_ratio: 6}
links:
  leo: {up_kbps: 8000, down_kbps: 60000, rtt_ms: 40, jitter_ms: 10, loss: 0.01, loss_burst: 2, queue_bytes: 500000, nat_timeout_s: 40}
  backup: {up_kbps: 500, down_kbps: 2000, rtt_ms: 120, queue_bytes: 250000, nat_timeout_s: 40}
  office: {up_kbps: 50000, down_kbps: 50000, rtt_ms: 15, nat_timeout_s: 120}
groups:
  ships:
    sessions: 20
    field_links: [leo, backup]
    expert_link: office
    relay_only: 0.25
    files: {share: 0.5, size_bytes: {uniform: [500000, 4000000]}}
events:
  - {at_s: 0, kind: link_down, target: all, link: backup, path: direct}
  - {at_s: 15, kind: link_down, target: all, link: leo, for_s: 30}
expect:
  - {metric: excess_freeze_s, window_s: [14, 45], stat: p99, max: 4, basis: goal}
  - {metric: video_kbps, window_s: [20, 45], stat: max, max: 550, basis: floor}
  - {metric: relayed_ratio, window_s: [20, 45], stat: min, min: 0.99, basis: floor}
  - {metric: frame_delay_ms, window_s: [20, 45], stat: p90, max: 600, basis: goal}
  - {metric: overhead_ratio, window_s: [22, 45], stat: p90, max: 1.4, basis: goal}
  - {metric: healthy_ratio, window_s: [55, 70], stat: min, min: 0.9, basis: goal}
  - {metric: failed, stat: max, max: 0, basis: goal}
