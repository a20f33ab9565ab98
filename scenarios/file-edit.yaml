# Bytes change in the source file or in the partial copy, the latter also while the receiver is down. Each transfer
# ends byte-identical or failed, and later ones complete.
version: 1
name: file-edit
seed: 25
duration_s: 80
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
    files: {share: 1, size_bytes: 4000000}
sets:
  source_edited: {slice: [0, 0.33]}
  copy_edited: {slice: [0.33, 0.67]}
  copy_edited_offline: {slice: [0.67, 1]}
events:
  - {at_s: 6, kind: peer_file_edit, target: source_edited}
  - {at_s: 6, kind: peer_file_edit, target: copy_edited, side: expert}
  - {at_s: 6, kind: peer_crash, target: copy_edited_offline, side: expert, for_s: 3}
  - {at_s: 7, kind: peer_file_edit, target: copy_edited_offline, side: expert}
expect:
  - {metric: completed, window_s: [10, 45], stat: min, min: 1, basis: goal}
  - {metric: stall_s, target: source_edited, stat: p90, max: 0, basis: goal}
  - {metric: stall_s, target: copy_edited, stat: p90, max: 0, basis: goal}
  - {metric: saved_kbps, window_s: [45, 80], stat: p10, min: 500, basis: goal}
