# Three of five signaling nodes are down for 60 s. Faults hit some calls after 3 s, and others after 35 s, when the relays'
# leases have expired. Floor: 0 s. The goal is 1.5 s.
version: 1
name: no-majority
seed: 41
duration_s: 100
cluster: {signaling: 5, relay: 3, admission_per_s: 400, relay_mbps: 200}
region: 1
video: {fps: 8, min_kbps: 250, max_kbps: 500, keyframe_ratio: 4}
links:
  cellular: {up_kbps: 4000, down_kbps: 15000, rtt_ms: 70, jitter_ms: 20, loss: 0.005, nat_timeout_s: 40}
  office: {up_kbps: 50000, down_kbps: 50000, rtt_ms: 15, nat_timeout_s: 120}
groups:
  calls: {sessions: 80, field_links: [cellular], expert_link: office, relay_only: 0.25, files: {share: 0.25, size_bytes: 30000000}}
sets:
  early_expert: {slice: [0, 0.25]}
  late_expert: {slice: [0.25, 0.5]}
  late_field: {slice: [0.5, 0.75]}
  late_direct_loss: {slice: [0.75, 1]}
events:
  - {at_s: 15, kind: node_crash, role: signaling, share: 0.6, for_s: 60}
  - {at_s: 18, kind: link_readdress, target: early_expert, side: expert}
  - {at_s: 50, kind: link_readdress, target: late_expert, side: expert}
  - {at_s: 50, kind: link_readdress, target: late_field}
  - {at_s: 50, kind: link_down, target: late_direct_loss, path: direct}
expect:
  - {metric: failed, stat: max, max: 0, basis: promise}
  - {metric: excess_freeze_s, window_s: [14, 100], stat: max, max: 1.5, basis: goal}
  - {metric: healthy_ratio, window_s: [90, 100], stat: min, min: 0.9, basis: goal}
