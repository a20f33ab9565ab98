# One group per fault class, to be run once with each --policy.
version: 1
name: policy-comparison
seed: 40
duration_s: 70
cluster: {signaling: 3, relay: 3, admission_per_s: 40, relay_mbps: 200}
region: 1
video: {fps: 15, min_kbps: 250, max_kbps: 1500, keyframe_ratio: 6}
links:
  cellular: {up_kbps: 4000, down_kbps: 15000, rtt_ms: 70, jitter_ms: 20, loss: 0.01, loss_burst: 2, queue_bytes: 500000, nat_timeout_s: 40}
  office: {up_kbps: 50000, down_kbps: 50000, rtt_ms: 15, nat_timeout_s: 120}
groups:
  outage_1s: {sessions: 15, field_links: [cellular], expert_link: office}
  outage_3s: {sessions: 15, field_links: [cellular], expert_link: office}
  outage_8s: {sessions: 15, field_links: [cellular], expert_link: office}
  outage_30s: {sessions: 15, field_links: [cellular], expert_link: office}
  direct_lost: {sessions: 15, field_links: [cellular], expert_link: office}
  new_address: {sessions: 15, field_links: [cellular], expert_link: office}
  decoder_stopped: {sessions: 15, field_links: [cellular], expert_link: office}
events:
  - {at_s: 10, kind: link_down, target: outage_1s, spread_s: 2, for_s: 1}
  - {at_s: 10, kind: link_down, target: outage_3s, spread_s: 2, for_s: 3}
  - {at_s: 10, kind: link_down, target: outage_8s, spread_s: 2, for_s: 8}
  - {at_s: 10, kind: link_down, target: outage_30s, spread_s: 2, for_s: 30}
  - {at_s: 10, kind: link_down, target: direct_lost, spread_s: 2, path: direct}
  - {at_s: 10, kind: link_readdress, target: new_address, spread_s: 2}
  - {at_s: 10, kind: peer_set, target: decoder_stopped, side: expert, spread_s: 2, for_s: 8, values: {media: false}}
expect:
  - {metric: excess_freeze_s, stat: p99, max: 3, basis: goal}
  - {metric: stall_s, target: outage_30s, stat: min, min: 29, basis: floor}
  - {metric: admission_requests, window_s: [10, 70], stat: mean, max: 1, basis: goal}
