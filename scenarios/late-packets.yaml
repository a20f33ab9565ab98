# Packets and their copies arrive up to 20 s late while outages and address changes supersede attempt after attempt.
# The invariants check that input from an old epoch changes nothing.
version: 1
name: late-packets
seed: 20
duration_s: 80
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
events:
  - {at_s: 5, kind: link_set, target: all, values: {reorder: 0.02, duplicate: 0.1, extra_delay_ms: {uniform: [500, 20000]}}, for_s: 35}
  - {at_s: 10, kind: link_down, target: all, for_s: {uniform: [1, 4]}, spread_s: 1, repeat: 5, every_s: 6}
  - {at_s: 12, kind: link_readdress, target: all, spread_s: 4, repeat: 3, every_s: 9}
expect:
  - {metric: stall_s, stat: min, min: 3, basis: floor}
  - {metric: healthy_ratio, window_s: [55, 80], stat: min, min: 0.9, basis: goal}
  - {metric: completed, window_s: [0, 40], stat: min, min: 1, basis: goal}
  - {metric: failed, stat: max, max: 0, basis: goal}
