# One relay loses 30% of the peers' packets, and later another is slow; then the same for a signaling node. All keep running and reporting.
# Between them, a third of the sites lose their links or a third of their packets, which must take no server out of use.
version: 1
name: gray-failures
seed: 5
duration_s: 190
cluster: {signaling: 3, relay: 4, admission_per_s: 40, relay_mbps: 200}
region: 1
video: {fps: 15, min_kbps: 250, max_kbps: 1200, keyframe_ratio: 6}
links:
  cellular: {up_kbps: 4000, down_kbps: 15000, rtt_ms: 70, jitter_ms: 20, loss: 0.01, loss_burst: 2, nat_timeout_s: 40}
  office: {up_kbps: 50000, down_kbps: 50000, rtt_ms: 15, nat_timeout_s: 120}
groups:
  vans: &sites {sessions: 80, field_links: [cellular], expert_link: office, relay_only: 0.4}
  beside_lossy_relay: {<<: *sites, sessions: 16, relay_only: 1, join_at_s: {uniform: [20, 38]}}
  beside_slow_relay: {<<: *sites, sessions: 16, relay_only: 1, join_at_s: {uniform: [112, 128]}}
  beside_lossy_node: {<<: *sites, sessions: 12, join_at_s: {uniform: [148, 158]}}
  beside_slow_node: {<<: *sites, sessions: 12, join_at_s: {uniform: [173, 183]}}
sets:
  flapping: {from: [vans], slice: [0, 0.33]}
  lossy: {from: [vans], slice: [0.33, 0.66]}
  relayed: {from: [vans], relay_only: true}
  direct: {from: [vans], relay_only: false}
events:
  - {at_s: 10, kind: node_loss, role: relay, share: 0.25, pick: busiest, toward: peers, loss: 0.3, for_s: 30}
  - {at_s: 65, kind: link_down, target: flapping, spread_s: 2, for_s: {uniform: [1, 6]}}
  - {at_s: 65, kind: link_set, target: lossy, values: {loss: 0.3}, for_s: 20}
  - {at_s: 100, kind: node_delay, role: relay, share: 0.25, pick: busiest, delay_ms: 300, for_s: 30}
  - {at_s: 140, kind: node_loss, role: signaling, share: 0.33, toward: peers, loss: 0.3, for_s: 20}
  - {at_s: 165, kind: node_delay, role: signaling, share: 0.33, delay_ms: 750, for_s: 25}
expect:
  - {metric: join_s, target: beside_lossy_relay, stat: max, max: 2, basis: goal}
  - {metric: join_s, target: beside_slow_relay, stat: max, max: 2, basis: goal}
  - {metric: join_s, target: beside_lossy_node, stat: max, max: 4, basis: goal}
  - {metric: join_s, target: beside_slow_node, stat: max, max: 4, basis: goal}
  - {metric: excess_freeze_s, target: relayed, window_s: [9, 60], stat: max, max: 1.5, basis: goal}
  - {metric: fresh_ratio, target: relayed, window_s: [20, 40], stat: min, min: 0.95, basis: goal}
  - {metric: fresh_ratio, target: relayed, window_s: [110, 130], stat: min, min: 0.95, basis: goal}
  - {metric: stall_s, target: direct, window_s: [0, 60], stat: max, max: 0, basis: goal}
  - {metric: stall_s, target: vans, window_s: [135, 190], stat: max, max: 0, basis: goal}
