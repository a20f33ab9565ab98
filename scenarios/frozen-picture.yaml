# The transport stays connected while the picture is frozen for 25 s: only small packets pass, the decoder stops, or
# capture stops. File acknowledgements keep flowing in the last two cases.
version: 1
name: frozen-picture
seed: 17
duration_s: 60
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
    files: {share: 1, size_bytes: 50000000}
sets:
  mtu_black_hole: {slice: [0, 0.33]}
  decoder_stopped: {slice: [0.33, 0.67]}
  capture_stopped: {slice: [0.67, 1]}
  media_stopped: {from: [decoder_stopped, capture_stopped]}
events:
  - {at_s: 10, kind: link_set, target: mtu_black_hole, values: {mtu_bytes: 400}, for_s: 25}
  - {at_s: 10, kind: peer_set, target: decoder_stopped, side: expert, values: {media: false}, for_s: 25}
  - {at_s: 10, kind: peer_set, target: capture_stopped, values: {media: false}, for_s: 25}
expect:
  - {metric: healthy_ratio, target: media_stopped, window_s: [13.5, 35], stat: max, max: 0, basis: promise}
  - {metric: degraded_ratio, target: media_stopped, window_s: [26.5, 35], stat: min, min: 0.999, basis: promise}
  - {metric: stall_s, target: media_stopped, stat: min, min: 23, basis: floor}
  - {metric: excess_freeze_s, target: media_stopped, window_s: [9, 40], stat: p99, max: 3, basis: goal}
  - {metric: saved_kbps, target: media_stopped, window_s: [12, 35], stat: p10, min: 500, basis: goal}
  - {metric: healthy_ratio, window_s: [48, 60], stat: min, min: 0.9, basis: goal}
  - {metric: failed, stat: max, max: 0, basis: goal}
