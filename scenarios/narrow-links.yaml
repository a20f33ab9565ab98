# Links that barely count as connected: a full site, short queues, a small MTU, and keyframes that take a second.
version: 1
name: narrow-links
seed: 31
duration_s: 60
cluster: {signaling: 3, relay: 3, admission_per_s: 40, relay_mbps: 200}
region: 1
video: {fps: 10, min_kbps: 200, max_kbps: 600, keyframe_ratio: 8}
links:
  site: {up_kbps: 3840, down_kbps: 4000, rtt_ms: 60}
  shallow_site: {up_kbps: 3840, down_kbps: 4000, rtt_ms: 60, queue_bytes: 50000}
  narrow: {up_kbps: 310, down_kbps: 1000, rtt_ms: 60, mtu_bytes: 1280}
  office: {up_kbps: 10000, down_kbps: 10000, rtt_ms: 20}
groups:
  site: {sessions: 12, site_size: 12, field_links: [site], expert_link: office}
  shallow_site: {sessions: 12, site_size: 12, field_links: [shallow_site], expert_link: office}
  narrow: {sessions: 4, field_links: [narrow], expert_link: office}
events:
  - {at_s: 15, kind: link_readdress, target: site}
  - {at_s: 15, kind: link_down, target: shallow_site, for_s: 4}
  - {at_s: 15, kind: link_down, target: narrow, for_s: 4}
expect:
  - {metric: excess_freeze_s, target: narrow, window_s: [14, 60], stat: max, max: 3, basis: goal}
  - {metric: healthy_ratio, target: site, window_s: [40, 60], stat: mean, min: 0.9, basis: goal}
  - {metric: healthy_ratio, target: shallow_site, window_s: [40, 60], stat: mean, min: 0.9, basis: goal}
