# Users pause, mute, cancel and leave during an outage. An address change and a crash follow, and recovery must
# reverse none of their choices.
version: 1
name: user-actions
seed: 26
duration_s: 90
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
sets:
  video_paused: {slice: [0, 0.25]}
  transfer_paused: {slice: [0.25, 0.5]}
  cancelled: {slice: [0.5, 0.75]}
  left: {slice: [0.75, 1]}
  remaining: {except: [left]}
events:
  - {at_s: 5, kind: peer_action, target: all, action: send_file, size_bytes: 5000000}
  - {at_s: 10, kind: link_down, target: all, for_s: 8}
  - {at_s: 12, kind: peer_action, target: video_paused, action: pause_video}
  - {at_s: 12, kind: peer_action, target: video_paused, action: mute}
  - {at_s: 12, kind: peer_action, target: transfer_paused, action: pause_transfer}
  - {at_s: 12, kind: peer_action, target: cancelled, action: cancel_transfer, side: expert}
  - {at_s: 12, kind: peer_action, target: left, action: leave}
  - {at_s: 15, kind: link_readdress, target: all}
  - {at_s: 25, kind: peer_crash, target: remaining, for_s: 2}
  - {at_s: 50, kind: peer_action, target: video_paused, action: resume_video}
  - {at_s: 50, kind: peer_action, target: video_paused, action: unmute}
  - {at_s: 50, kind: peer_action, target: transfer_paused, action: resume_transfer}
expect:
  - {metric: completed, target: cancelled, stat: max, max: 0, basis: promise}
  - {metric: failed, target: cancelled, stat: min, min: 1, basis: promise}
  - {metric: healthy_ratio, target: left, window_s: [14, 90], stat: max, max: 0, basis: promise}
  - {metric: completed, target: transfer_paused, stat: min, min: 1, basis: goal}
  - {metric: completed, target: video_paused, stat: min, min: 1, basis: goal}
  - {metric: healthy_ratio, target: remaining, window_s: [60, 90], stat: min, min: 0.9, basis: goal}
