# The fast one of two uplinks gets a new address. The other still delivers, but too late for a fresh picture,
# and a late picture creates no path. So the transport must reopen the fast route within its paths.
version: 1
name: fast-uplink-new-address
seed: 61
duration_s: 45
cluster: {signaling: 3, relay: 3, admission_per_s: 40, relay_mbps: 200}
region: 1
video: {fps: 15, min_kbps: 250, max_kbps: 1500, keyframe_ratio: 6}
links:
  cellular: {up_kbps: 4000, down_kbps: 15000, rtt_ms: 70, jitter_ms: 20, loss: 0.01, nat_timeout_s: 40}
  two_hops: {up_kbps: 3000, down_kbps: 10000, rtt_ms: 1200, nat_timeout_s: 60}
  office: {up_kbps: 50000, down_kbps: 50000, rtt_ms: 15, nat_timeout_s: 120}
groups:
  sites: {sessions: 16, field_links: [cellular, two_hops], expert_link: office, relay_only: 0.5}
events:
  - {at_s: 10, kind: link_readdress, target: all, link: cellular}
expect:
  - {metric: stall_s, stat: max, max: 5, basis: goal}
  - {metric: healthy_ratio, window_s: [20, 45], stat: min, min: 0.99, basis: goal}
  - {metric: admission_requests, window_s: [9, 45], stat: max, max: 0, basis: goal}
