# Links on which feedback, jitter or the MTU limit the video before the uplink's capacity does.
version: 1
name: unusual-links
seed: 91
duration_s: 70
cluster: {signaling: 3, relay: 3, admission_per_s: 100, relay_mbps: 1000}
region: 1
video: {fps: 30, min_kbps: 300, max_kbps: 2500, keyframe_ratio: 8}
links:
  cellular: &cellular {up_kbps: 4000, down_kbps: 15000, rtt_ms: 70, jitter_ms: 10, loss: 0.005, loss_burst: 2,
    queue_bytes: 300000, nat_timeout_s: 40}
  geo: &geo {up_kbps: 2000, down_kbps: 10000, rtt_ms: 600, jitter_ms: 20, loss: 0.005, queue_bytes: 300000,
    nat_timeout_s: 40}
  slow_downlink: {<<: *cellular, down_kbps: 128}
  jittery_geo: {<<: *geo, jitter_ms: 100}
  policed: {<<: *cellular, queue_bytes: 4000}
  narrow: {<<: *cellular, up_kbps: 600, down_kbps: 600}
  office: {up_kbps: 100000, down_kbps: 100000, rtt_ms: 20, queue_bytes: 1000000, nat_timeout_s: 120}
groups:
  downlink_falls: {sessions: 3, field_links: [cellular], expert_link: office}
  shared_downlink: {sessions: 5, site_size: 5, field_links: [slow_downlink], expert_link: office}
  jitter: {sessions: 3, field_links: [jittery_geo], expert_link: office}
  mtu_falls: {sessions: 3, field_links: [geo], expert_link: office}
  policer: {sessions: 3, field_links: [policed], expert_link: office}
  link_pauses: {sessions: 3, field_links: [narrow], expert_link: office}
sets:
  outage: {from: [shared_downlink, policer]}
events:
  - {at_s: 20, kind: link_set, values: {down_kbps: 24}, for_s: 30, target: downlink_falls}
  - {at_s: 20, kind: link_down, for_s: 5, target: outage}
  - {at_s: 20, kind: link_set, values: {mtu_bytes: 600}, for_s: 30, target: mtu_falls}
  - {at_s: 20, kind: link_set, values: {up_kbps: 0, down_kbps: 0}, for_s: 30, target: link_pauses}
expect:
  - {metric: excess_freeze_s, target: downlink_falls, stat: p50, max: 1, basis: goal}
  - {metric: excess_freeze_s, target: shared_downlink, stat: p50, max: 2, basis: goal}
  - {metric: video_kbps, target: jitter, window_s: [30, 70], stat: p50, min: 1000, basis: goal}
  - {metric: excess_freeze_s, target: mtu_falls, stat: p50, max: 1, basis: goal}
  - {metric: excess_freeze_s, target: policer, stat: p50, max: 1, basis: goal}
  - {metric: excess_freeze_s, target: link_pauses, stat: p50, max: 2.5, basis: goal}
  - {metric: healthy_ratio, window_s: [60, 70], stat: min, min: 0.9, basis: goal}
