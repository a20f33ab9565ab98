# 333 relayed sessions per relay. The CPU series of its loadtest report is the cost of real peer traffic.
version: 1
name: relayed-video
seed: 1
duration_s: 20
cluster: {signaling: 3, relay: 3, admission_per_s: 400, relay_mbps: 2000}
region: 1
video: {fps: 15, min_kbps: 250, max_kbps: 1500, keyframe_ratio: 6}
links:
  wired: {up_kbps: 10000, down_kbps: 10000, rtt_ms: 20}
groups:
  users: {sessions: 1000, field_links: [wired], expert_link: wired, relay_only: 1}
events: []
expect:
  - {metric: video_kbps, window_s: [10, 20], stat: p50, min: 1000, basis: goal}
