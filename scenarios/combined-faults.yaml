# Link, peer, disk and node faults overlap for 50 s across three regions. Afterwards every session is healthy again.
version: 1
name: combined-faults
seed: 31
duration_s: 130
cluster: {signaling: 5, relay: 3, admission_per_s: 40, relay_mbps: 200}
region: {uniform: [1, 4]}
video: {fps: 15, min_kbps: 250, max_kbps: 1500, keyframe_ratio: 6}
links:
  cellular: {up_kbps: 4000, down_kbps: 15000, rtt_ms: 70, jitter_ms: 20, loss: 0.01, loss_burst: 2, queue_bytes: 500000, nat_timeout_s: 40}
  leo: {up_kbps: 8000, down_kbps: 60000, rtt_ms: 40, jitter_ms: 10, loss: 0.01, loss_burst: 2, queue_bytes: 500000, nat_timeout_s: 40}
  geo: {up_kbps: 2000, down_kbps: 10000, rtt_ms: 600, jitter_ms: 20, loss: 0.005, queue_bytes: 300000, nat_timeout_s: 40}
  office: {up_kbps: 50000, down_kbps: 50000, rtt_ms: 15, nat_timeout_s: 120}
groups:
  cellular:
    sessions: 30
    site_size: {zipf: [3, 2]}
    field_links: [cellular]
    expert_link: office
    relay_only: 0.25
    files: {share: 0.5, size_bytes: {uniform: [500000, 4000000]}}
  ships:
    sessions: 10
    field_links: [leo, geo]
    expert_link: office
    relay_only: 0.25
    files: {share: 0.5, size_bytes: {uniform: [500000, 4000000]}}
  geo:
    sessions: 8
    field_links: [geo]
    expert_link: office
    relay_only: 0.25
    files: {share: 0.5, size_bytes: {uniform: [500000, 4000000]}}
sets:
  flapping: {regions: [1]}
  degrading: {regions: [2]}
  crashing: {slice: [0, 0.3]}
  reopening: {slice: [0.2, 0.5]}
events:
  - {at_s: 10, kind: link_down, target: flapping, spread_s: 2, for_s: {pareto: [0.5, 12, 0.8]}, repeat: 5, every_s: 9}
  - {at_s: 14, kind: link_readdress, target: flapping, spread_s: 20}
  - {at_s: 12, kind: link_set, target: degrading, values: {loss: 0.08, reorder: 0.02, duplicate: 0.02, extra_delay_ms: {uniform: [10, 3000]}}, for_s: 45}
  - {at_s: 20, kind: link_down, target: degrading, path: direct, spread_s: 10, for_s: 25}
  - {at_s: 15, kind: peer_set, target: crashing, side: expert, values: {sync_ms: 500}, for_s: 30}
  - {at_s: 18, kind: peer_crash, target: crashing, side: expert, spread_s: 20, for_s: {uniform: [1, 6]}}
  - {at_s: 22, kind: peer_crash, target: crashing, spread_s: 20, for_s: {uniform: [1, 6]}}
  - {at_s: 25, kind: peer_action, target: reopening, action: open, spread_s: 25}
  - {at_s: 16, kind: node_crash, role: signaling, share: 0.2, pick: busiest, for_s: 8, repeat: 3, every_s: 15}
  - {at_s: 24, kind: node_loss, role: registry, share: 0.2, toward: nodes, loss: 0.3, for_s: 20}
  - {at_s: 28, kind: node_crash, role: relay, share: 0.3, pick: busiest, for_s: 15}
expect:
  - {metric: healthy_ratio, window_s: [90, 130], stat: min, min: 0.9, basis: goal}
  - {metric: excess_freeze_s, stat: max, max: 30, basis: goal}
  - {metric: completed, window_s: [0, 50], stat: min, min: 1, basis: goal}
  - {metric: failed, stat: max, max: 0, basis: goal}
