# regional-flap with an outage of 30 s, so that paths expire. About 3,200 affected sessions need a relay, which takes
# 8 s at 400 admissions/s if none is allocated during the outage.
version: 1
name: regional-flap-30s
seed: 1
duration_s: 110
cluster: {signaling: 12, relay: 30, admission_per_s: 400, relay_mbps: 2000}
region: 1
video: {fps: 15, min_kbps: 250, max_kbps: 1500, keyframe_ratio: 6}
links:
  cellular: {up_kbps: 4000, down_kbps: 15000, rtt_ms: 70, jitter_ms: 20, loss: 0.01, loss_burst: 2, queue_bytes: 500000, nat_timeout_s: 40}
  leo: {up_kbps: 8000, down_kbps: 60000, rtt_ms: 40, jitter_ms: 10, loss: 0.01, loss_burst: 2, queue_bytes: 500000, nat_timeout_s: 40}
  geo: {up_kbps: 2000, down_kbps: 10000, rtt_ms: 600, jitter_ms: 20, loss: 0.005, queue_bytes: 300000, nat_timeout_s: 40}
  office: {up_kbps: 50000, down_kbps: 50000, rtt_ms: 15, nat_timeout_s: 120}
groups:
  cellular:
    sessions: 26000
    site_size: {zipf: [4, 2]}
    field_links: [cellular]
    expert_link: office
    relay_only: 0.25
    files: {share: 0.25, size_bytes: {pareto: [500000, 2000000000, 0.6]}}
  leo:
    sessions: 9000
    site_size: {zipf: [4, 2]}
    field_links: [leo]
    expert_link: office
    relay_only: 0.25
    files: {share: 0.25, size_bytes: {pareto: [500000, 2000000000, 0.6]}}
  geo:
    sessions: 5000
    site_size: {zipf: [4, 2]}
    field_links: [geo]
    expert_link: office
    relay_only: 0.25
    files: {share: 0.25, size_bytes: {pareto: [500000, 2000000000, 0.6]}}
sets:
  affected: {slice: [0, 0.2]}
  same_address: {from: [affected], slice: [0, 0.5]}
  new_address: {from: [affected], slice: [0.5, 0.8]}
  direct_lost: {from: [affected], slice: [0.8, 1]}
  unaffected: {except: [affected]}
events:
  - {at_s: 20, kind: link_down, target: affected, spread_s: 2, for_s: 30}
  - {at_s: 22.5, kind: link_readdress, target: new_address}
  - {at_s: 22.5, kind: link_down, target: direct_lost, path: direct}
expect:
  - {metric: excess_freeze_s, target: affected, window_s: [19, 80], stat: p99, max: 8.8, basis: goal}
  - {metric: stall_s, target: affected, window_s: [19, 80], stat: min, min: 28, basis: floor}
  - {metric: degraded_ratio, target: affected, window_s: [39, 50], stat: min, min: 0.999, basis: promise}
  - {metric: video_kbps, target: affected, window_s: [75, 110], stat: p50, min: 1000, basis: goal}
  - {metric: healthy_ratio, target: affected, window_s: [75, 110], stat: p1, min: 0.9, basis: goal}
  - {metric: failed, stat: max, max: 0, basis: goal}
  - {metric: restarts, target: unaffected, stat: mean, max: 0.01, basis: goal}
  - {metric: fresh_ratio, target: unaffected, window_s: [10, 110], stat: p1, min: 0.9, basis: goal}
  - {metric: stall_s, target: unaffected, stat: p99.99, max: 0, basis: goal}
  - {metric: excess_freeze_s, target: unaffected, stat: max, max: 1.5, basis: goal}
