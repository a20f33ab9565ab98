# Delay that is a queue beside delay that is distance: joins during capacity collapses, and satellite hops at both peers.
version: 1
name: standing-queue
seed: 41
duration_s: 70
cluster: {signaling: 3, relay: 3, admission_per_s: 100, relay_mbps: 200}
region: 1
video: {fps: 15, min_kbps: 200, max_kbps: 600, keyframe_ratio: 6}
links:
  cellular: {up_kbps: 3000, down_kbps: 4000, rtt_ms: 60, jitter_ms: 10}
  site: {up_kbps: 1500, down_kbps: 4000, rtt_ms: 60}
  satellite: {up_kbps: 2000, down_kbps: 4000, rtt_ms: 600, jitter_ms: 20}
  office: {up_kbps: 10000, down_kbps: 10000, rtt_ms: 20}
groups:
  collapsing: {sessions: 80, field_links: [cellular], expert_link: office, relay_only: 0.25, join_at_s: {uniform: [3, 30]}}
  overloaded_site: {sessions: 36, site_size: 12, field_links: [site], expert_link: office, join_at_s: {uniform: [0, 30]}}
  two_hops: {sessions: 6, field_links: [satellite], expert_link: satellite}
  second_hop_later: {sessions: 6, field_links: [cellular, satellite], expert_link: satellite}
events:
  - {at_s: 4, kind: link_set, target: collapsing, values: {up_kbps: 0}, for_s: {uniform: [0.5, 2]}, repeat: 7, every_s: 4}
  - {at_s: 5, kind: link_set, target: collapsing, values: {up_kbps: 220}, for_s: 2, spread_s: 1, repeat: 7, every_s: 4}
  - {at_s: 20, kind: link_readdress, target: two_hops}
  - {at_s: 20, kind: link_down, target: second_hop_later, link: cellular}
expect:
  - {metric: healthy_ratio, target: collapsing, window_s: [50, 70], stat: min, min: 0.9, basis: goal}
  # Over two satellite hops no frame can be proved fresh, so the status is video_late. The video must flow all the same.
  - {metric: fresh_ratio, target: two_hops, window_s: [48, 68], stat: min, min: 0.9, basis: goal}
  - {metric: fresh_ratio, target: second_hop_later, window_s: [48, 68], stat: min, min: 0.9, basis: goal}
  - {metric: restarts, target: two_hops, window_s: [50, 70], stat: max, max: 0, basis: goal}
  - {metric: restarts, target: second_hop_later, window_s: [50, 70], stat: max, max: 0, basis: goal}
