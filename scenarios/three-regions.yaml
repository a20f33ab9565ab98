# The regional flap at a twentieth of its size, on a cluster in three regions. Both peers of a session are in one region.
version: 1
name: three-regions
seed: 1
duration_s: 60
cluster: {admission_per_s: 200, relay_mbps: 500}
regions:
  - {signaling: 2, relay: 2}
  - {signaling: 2, relay: 2, rtt_ms: [90]}
  - {signaling: 1, relay: 2, rtt_ms: [170, 210]}
region: {uniform: [1, 4]}
video: {fps: 15, min_kbps: 250, max_kbps: 1500, keyframe_ratio: 6}
links:
  cellular: {up_kbps: 4000, down_kbps: 15000, rtt_ms: 70, jitter_ms: 20, loss: 0.01, loss_burst: 2, queue_bytes: 500000, nat_timeout_s: 40}
  leo: {up_kbps: 8000, down_kbps: 60000, rtt_ms: 40, jitter_ms: 10, loss: 0.01, loss_burst: 2, queue_bytes: 500000, nat_timeout_s: 40}
  geo: {up_kbps: 2000, down_kbps: 10000, rtt_ms: 600, jitter_ms: 20, loss: 0.005, queue_bytes: 300000, nat_timeout_s: 40}
  office: {up_kbps: 50000, down_kbps: 50000, rtt_ms: 15, nat_timeout_s: 120}
groups:
  cellular: &sites
    sessions: 1100
    site_size: {zipf: [4, 2]}
    field_links: [cellular]
    expert_link: office
    relay_only: 0.25
    files: {share: 0.25, size_bytes: {pareto: [500000, 2000000000, 0.6]}}
  leo: {<<: *sites, sessions: 450, field_links: [leo]}
  geo: {<<: *sites, sessions: 250, field_links: [geo]}
  joining: {<<: *sites, sessions: 200, site_size: 1, join_at_s: {uniform: [0, 15]}}
sets:
  initial: {except: [joining]}
  affected: {from: [initial], slice: [0, 0.222]}
  new_address: {from: [affected], slice: [0.5, 0.8]}
  direct_lost: {from: [affected], slice: [0.8, 1]}
  unaffected: {from: [initial], except: [affected]}
  relayed_cellular: {from: [cellular], except: [affected], relay_only: true}
  unaffected_geo: {from: [geo], except: [affected]}
events:
  - {at_s: 20, kind: link_down, target: affected, spread_s: 2, for_s: {uniform: [3, 10]}}
  - {at_s: 22.5, kind: link_readdress, target: new_address}
  - {at_s: 22.5, kind: link_down, target: direct_lost, path: direct}
expect:
  - {metric: excess_freeze_s, target: affected, window_s: [19, 60], stat: p99, max: 0.5, basis: goal}
  - {metric: stall_s, target: affected, window_s: [19, 60], stat: min, min: 1.5, basis: floor}
  - {metric: frame_delay_ms, target: relayed_cellular, window_s: [10, 60], stat: p90, max: 252, basis: goal}
  - {metric: healthy_ratio, target: unaffected_geo, window_s: [10, 60], stat: mean, min: 0.995, basis: goal}
  - {metric: restarts, target: unaffected, stat: mean, max: 0.01, basis: goal}
  - {metric: join_s, target: joining, stat: p50, max: 1.5, basis: goal}
  - {metric: join_s, target: joining, stat: p99, max: 2, basis: goal}
  - {metric: save_gap_s, target: geo, window_s: [19, 60], stat: p99, max: 8, basis: goal}
  - {metric: failed, stat: max, max: 0, basis: goal}
  - {metric: stall_s, target: unaffected, stat: p99.99, max: 0, basis: goal}
  - {metric: excess_freeze_s, target: unaffected, stat: max, max: 1.5, basis: goal}
