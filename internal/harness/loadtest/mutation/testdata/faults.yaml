# One fault for each mutation. The unmodified product must pass.
version: 1
name: mutation-faults
seed: 1
duration_s: 28
cluster: {signaling: 3, relay: 3, admission_per_s: 100, relay_mbps: 1000}
region: 1
video: {fps: 15, min_kbps: 100, max_kbps: 200, keyframe_ratio: 4}
links:
  cellular: {up_kbps: 1500, down_kbps: 5000, rtt_ms: 80}
  office: {up_kbps: 50000, down_kbps: 50000, rtt_ms: 20}
groups:
  crashed: {sessions: 2, field_links: [cellular], expert_link: office, files: {share: 1, size_bytes: 9000000}}
  edited: {sessions: 2, field_links: [cellular], expert_link: office, files: {share: 1, size_bytes: 1500000}}
  disconnected: {sessions: 3, field_links: [cellular], expert_link: office}
  frozen: {sessions: 2, field_links: [cellular], expert_link: office}
  muted: {sessions: 1, field_links: [cellular], expert_link: office}
  queued: {sessions: 2, field_links: [cellular], expert_link: office}
  delayed: {sessions: 2, field_links: [cellular], expert_link: office}
events:
  - {at_s: 3, kind: peer_crash, target: crashed, side: expert, for_s: 1}
  - {at_s: 6, kind: peer_file_edit, target: edited, side: expert}
  - {at_s: 2, kind: link_down, target: disconnected, for_s: 17}
  - {at_s: 2, kind: peer_set, target: frozen, side: expert, values: {media: false}, for_s: 4, repeat: 3, every_s: 8}
  - {at_s: 2, kind: link_down, target: muted, for_s: 4}
  - {at_s: 3, kind: peer_action, target: muted, action: mute}
  - {at_s: 4, kind: peer_crash, target: muted, for_s: 1}
  - {at_s: 20, kind: peer_action, target: crashed, action: pause_transfer}
  # Frames wait in the queue until the expert has a newer epoch.
  - {at_s: 2, kind: link_set, target: queued, values: {up_kbps: 0}, for_s: 4}
  # Both peers begin an attempt, and the field peer's request arrives after the expert's has been granted.
  - {at_s: 2, kind: link_set, target: delayed, values: {rtt_ms: 4000}, for_s: 4}
expect:
  # Fails if the recorder no longer understands the engine's file segments.
  - {metric: goodput_ratio, target: edited, window_s: [3, 27], stat: mean, min: 0.85, max: 1.15, basis: floor}
