# One relay's share of the regional flap, for a run at full bytes: about 1 Gbit/s and 1,700 allocations.
# All sites are in the region of that relay, and the others hold only second standbys. Most direct
# sessions pause their video, which spares the generator and changes nothing at the relay.
# Read the series of the busiest relay in the report, and compare the two frame delays.
version: 1
name: full-share
seed: 1
duration_s: 45
cluster: {admission_per_s: 200, relay_mbps: 2000}
regions:
  - {signaling: 2, relay: 1}
  - {signaling: 1, relay: 2, rtt_ms: [100]}
region: 1
video: {fps: 15, min_kbps: 250, max_kbps: 1500, keyframe_ratio: 6}
links:
  cellular: {up_kbps: 4000, down_kbps: 15000, rtt_ms: 70, jitter_ms: 20, loss: 0.01, loss_burst: 2, queue_bytes: 500000, nat_timeout_s: 40}
  leo: {up_kbps: 8000, down_kbps: 60000, rtt_ms: 40, jitter_ms: 10, loss: 0.01, loss_burst: 2, queue_bytes: 500000, nat_timeout_s: 40}
  geo: {up_kbps: 2000, down_kbps: 10000, rtt_ms: 600, jitter_ms: 20, loss: 0.005, queue_bytes: 300000, nat_timeout_s: 40}
  office: {up_kbps: 50000, down_kbps: 50000, rtt_ms: 15, nat_timeout_s: 120}
groups:
  cellular: &sites
    sessions: 1105
    site_size: {zipf: [4, 2]}
    field_links: [cellular]
    expert_link: office
    relay_only: 0.33
    files: {share: 0.25, size_bytes: {pareto: [500000, 2000000000, 0.6]}}
  leo: {<<: *sites, sessions: 383, field_links: [leo]}
  geo: {<<: *sites, sessions: 212, field_links: [geo]}
sets:
  affected: {slice: [0, 0.2]}
  new_address: {from: [affected], slice: [0.5, 0.8]}
  direct_lost: {from: [affected], slice: [0.8, 1]}
  relayed_cellular: {from: [cellular], except: [affected], relay_only: true}
  direct_cellular: {from: [cellular], except: [affected], relay_only: false, slice: [0, 0.3]}
  idle: {except: [affected, direct_cellular], relay_only: false}
events:
  - {at_s: 0, kind: peer_action, target: idle, action: pause_video, spread_s: 2}
  - {at_s: 2, kind: peer_action, target: idle, action: pause_transfer, spread_s: 2}
  - {at_s: 15, kind: link_down, target: affected, spread_s: 2, for_s: {uniform: [3, 10]}}
  - {at_s: 17.5, kind: link_readdress, target: new_address}
  - {at_s: 17.5, kind: link_down, target: direct_lost, path: direct}
expect:
  - {metric: excess_freeze_s, target: affected, window_s: [14, 45], stat: p99, max: 0.5, basis: goal}
  - {metric: stall_s, target: relayed_cellular, window_s: [10, 45], stat: max, max: 0, basis: goal}
  - {metric: frame_delay_ms, target: relayed_cellular, window_s: [10, 45], stat: p50, max: 250, basis: goal}
  - {metric: frame_delay_ms, target: direct_cellular, window_s: [10, 45], stat: p50, max: 250, basis: goal}
