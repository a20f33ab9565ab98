# The regional flap in three regions, where 30% of the calls have three to eight people around an SFU.
# Their experts are in any region, and one in five is on a bad link.
version: 1
name: group-flap
seed: 43
duration_s: 90
cluster: {admission_per_s: 400, relay_mbps: 2000, sfu_legs: 2000}
regions:
  - {signaling: 4, relay: 12, sfu: 20}
  - {signaling: 4, relay: 10, sfu: 20, rtt_ms: [85]}
  - {signaling: 4, relay: 8, sfu: 20, rtt_ms: [55, 125]}
region: {uniform: [1, 4]}
video: {fps: 15, min_kbps: 250, max_kbps: 1500, keyframe_ratio: 6}
links:
  cellular: {up_kbps: 4000, down_kbps: 15000, rtt_ms: 70, jitter_ms: 20, loss: 0.01, loss_burst: 2, queue_bytes: 500000, nat_timeout_s: 40}
  leo: {up_kbps: 8000, down_kbps: 60000, rtt_ms: 40, jitter_ms: 10, loss: 0.01, loss_burst: 2, queue_bytes: 500000, nat_timeout_s: 40}
  geo: {up_kbps: 2000, down_kbps: 10000, rtt_ms: 600, jitter_ms: 20, loss: 0.005, queue_bytes: 300000, nat_timeout_s: 40}
  office: {up_kbps: 50000, down_kbps: 50000, rtt_ms: 15, nat_timeout_s: 120}
  lossy_wifi: {up_kbps: 2000, down_kbps: 5000, rtt_ms: 60, jitter_ms: 30, loss: 0.03, loss_burst: 2, nat_timeout_s: 40}
  narrow: {up_kbps: 300, down_kbps: 600, rtt_ms: 120, jitter_ms: 20, loss: 0.01, queue_bytes: 60000, nat_timeout_s: 40}
groups:
  cellular: &pairs
    sessions: 18200
    site_size: {zipf: [4, 2]}
    field_links: [cellular]
    expert_link: office
    relay_only: 0.25
    files: {share: 0.25, size_bytes: {pareto: [500000, 2000000000, 0.6]}}
  leo: {<<: *pairs, sessions: 6300, field_links: [leo]}
  geo: {<<: *pairs, sessions: 3500, field_links: [geo]}
  cellular_calls: &calls
    sessions: 7800
    site_size: {zipf: [4, 2]}
    field_links: [cellular]
    experts: {uniform: [2, 8]}
    expert_link: [office, office, office, office, office, office, office, office, lossy_wifi, narrow]
    expert_region: {uniform: [1, 4]}
    relay_only: 0.25
  leo_calls: {<<: *calls, sessions: 2700, field_links: [leo]}
  geo_calls: {<<: *calls, sessions: 1500, field_links: [geo]}
sets:
  calls: {from: [cellular_calls, leo_calls, geo_calls]}
  affected: {slice: [0, 0.2]}
  new_address: {from: [affected], slice: [0.5, 0.8]}
  direct_lost: {from: [affected], slice: [0.8, 1]}
  unaffected: {except: [affected]}
  affected_calls: {from: [calls], except: [unaffected]}
  affected_pairs: {from: [affected], except: [calls]}
  unaffected_calls: {from: [calls], except: [affected]}
events:
  - {at_s: 20, kind: link_down, target: affected, spread_s: 2, for_s: {uniform: [3, 10]}}
  - {at_s: 22.5, kind: link_readdress, target: new_address}
  - {at_s: 22.5, kind: link_down, target: direct_lost, path: direct}
expect:
  - {metric: excess_freeze_s, target: affected_calls, window_s: [19, 60], stat: p99, max: 0.4, basis: goal}
  - {metric: excess_freeze_s, target: affected_pairs, window_s: [19, 60], stat: p99, max: 0.2, basis: goal}
  - {metric: stall_s, target: affected, window_s: [19, 60], stat: min, min: 1.5, basis: floor}
  - {metric: video_kbps, target: affected_calls, window_s: [45, 90], stat: p50, min: 1000, basis: goal}
  - {metric: healthy_ratio, target: affected_calls, window_s: [45, 90], stat: p1, min: 0.9, basis: goal}
  - {metric: excess_freeze_s, target: unaffected_calls, stat: p99, max: 0, basis: goal}
  - {metric: failed, stat: max, max: 0, basis: goal}
