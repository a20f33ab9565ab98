# Prometheus alert rules for one cluster. Scrape every node's admin listener in a job whose name starts with "galewright".
groups:
  - name: galewright-sessions
    rules:
      - alert: GalewrightSessionsDegraded
        expr: >-
          sum(galewright_sessions{status="degraded"}) / sum(galewright_sessions{status!~"ended|absent"}) > 0.1
          and sum(galewright_sessions{status="degraded"}) >= 20
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanizePercentage }} of sessions are degraded"
          description: Run "galewright sessions list --status degraded". The reason lease_expired marks sessions whose peers are offline, and connection_closed killed programs or a failed proxy.
      - alert: GalewrightCallsLost
        # Also covers outages whose sessions count as absent after a long silence of both peers.
        expr: >-
          sum(galewright_sessions{status=~"healthy|paused"})
          < 0.5 * (sum(galewright_sessions{status=~"healthy|paused"} offset 5m) >= 100)
        for: 2m
        keep_firing_for: 30m
        labels: {severity: critical}
        annotations:
          summary: Working sessions have halved within 5 minutes
      - alert: GalewrightLongFreezes
        expr: >-
          sum(rate(galewright_freeze_duration_seconds_sum[15m]))
          / sum(avg_over_time(galewright_sessions{status=~"healthy|paused|recovering|degraded"}[15m])) > 0.05
          and sum(increase(galewright_freeze_duration_seconds_count[15m])) >= 20
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanizePercentage }} of call time is frozen"
          description: Run "galewright sessions list --order latest_freeze --frozen-within 15m".
      - alert: GalewrightRecoveriesQueued
        expr: sum(galewright_admission_queue_depth{class="recovery"}) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} stalled sessions wait for admission"
          description: A queue of 8,000 empties in 20 s at the default rate. Check the admission rate and the relays' capacity.
      - alert: GalewrightAdmissionsRefused
        expr: sum(increase(galewright_admission_refusals_total[5m])) > 0
        labels: {severity: critical}
        annotations:
          summary: The admission queue is full, and requests get a retry-after
      - alert: GalewrightGatewayOverloaded
        expr: rate(galewright_gateway_socket_errors_total{cause="overload"}[2m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses sockets because of overload, its socket limit or its resume rate"

  - name: galewright-nodes
    rules:
      - alert: GalewrightNodeDown
        expr: up{job=~"galewright.*"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot be scraped"
      - alert: GalewrightLinkBroken
        expr: galewright_mesh_forwarded_links > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} reaches {{ $value }} signaling nodes only through a third node"
      - alert: GalewrightDuplicateID
        expr: max(galewright_registry_duplicate_ids + galewright_pool_duplicate_ids) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Two running signaling nodes or relays have one ID. "galewright cluster status" names it
      - alert: GalewrightShardAlmostFull
        expr: galewright_registry_largest_shard_bytes > 40 * 2^20
        labels: {severity: warning}
        annotations:
          summary: "A shard of {{ $labels.instance }} is near the 48 MiB at which it begins to refuse files"
          description: End unused sessions, or shorten session-retention and session-idle-timeout.
      - alert: GalewrightNodeNotReady
        expr: galewright_ready == 0 unless galewright_relay_draining == 1 unless galewright_signaling_draining == 1 unless galewright_sfu_draining == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} runs but is not ready"
      - alert: GalewrightCertificateExpires
        expr: galewright_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.setting }} of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}"
      - alert: GalewrightReloadFailed
        expr: galewright_config_reload_successful == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} rejected its changed configuration and still uses the previous keys"
      - alert: GalewrightShardWithoutLeader
        expr: min(galewright_registry_leaderless_shards) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} shards have no leader, so their sessions cannot recover or save chunks"
      - alert: GalewrightRegistryRedundancyLost
        expr: min(galewright_registry_unreachable_members) >= 2
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} signaling nodes are unreachable. Do not restart another"
      - alert: GalewrightRegionUnreachable
        expr: quantile by (region) (0.5, galewright_region_reachable_members) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Most signaling nodes reach none in the region {{ $labels.region }}"
      - alert: GalewrightRegionLossNotSurvivable
        expr: min(galewright_region_problems) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: The cluster would not survive the loss of some region. "galewright cluster status" says why
      - alert: GalewrightDiskSlow
        expr: avg_over_time(galewright_registry_disk_slow[5m]) > 0.2
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} declines leadership because its disk is slow or full"
      - alert: GalewrightFrequentElections
        expr: sum(increase(galewright_registry_elections_total[5m])) > 10
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Shard leaders time out repeatedly. Check the network and the CPU of the signaling nodes
      - alert: GalewrightNodeDegraded
        expr: max_over_time(galewright_gateway_degraded[2m]) > 0
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: "Peers find {{ $labels.instance }} lossy or slow, and move to other nodes. Check its network and CPU"

  - name: galewright-relays
    rules:
      - alert: GalewrightNoUsableRelay
        expr: sum by (instance) (galewright_pool_relays{state=~"up|suspect"}) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No usable relay is connected to {{ $labels.instance }}. Every relay must list every signaling node"
      - alert: GalewrightRelaySuspect
        expr: max(galewright_pool_relays{state="suspect"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Sessions fail on one relay more than on the others. "galewright cluster status" names it
      - alert: GalewrightRelayDegraded
        expr: max(max_over_time(galewright_pool_degraded_relays[2m])) > 0
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: A relay is lossy or slow, or keeps pausing, so calls avoid it. "galewright cluster status" names it. Check its network and CPU
      - alert: GalewrightRelayCapacityLow
        expr: sum(rate(galewright_relay_forwarded_bytes_total[5m])) / sum(galewright_relay_egress_limit_bytes_per_second) > 0.7
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Relays use {{ $value | humanizePercentage }} of their egress limit"
      - alert: GalewrightRelayDropsPackets
        expr: >-
          rate(galewright_relay_dropped_packets_total{cause="egress_limit"}[2m])
          / ignoring (cause) rate(galewright_relay_forwarded_packets_total[2m]) > 0.01
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} drops {{ $value | humanizePercentage }} of packets at its egress limit"
      - alert: GalewrightRelayRefusesAllocations
        expr: increase(galewright_relay_refused_allocations_total[5m]) > 10
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is at an allocation quota or has no free port"

  - name: galewright-webhooks
    rules:
      - alert: GalewrightWebhooksFailing
        expr: sum(rate(galewright_webhook_requests_total{result="failure"}[10m])) / sum(rate(galewright_webhook_requests_total[10m])) > 0.5
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Most webhook requests fail. Events stay in the registry and are retried
      - alert: GalewrightWebhookOutboxFilling
        expr: max(galewright_webhook_outbox_fill_ratio) > 0.25
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: Undelivered webhook events fill a shard's outbox. From 0.5 files wait, and from 0.75 new sessions are refused
      - alert: GalewrightWebhookEventsLost
        expr: sum(increase(galewright_webhook_evicted_events_total[10m])) > 0
        labels: {severity: critical}
        annotations:
          summary: Undelivered webhook events were deleted

  - name: galewright-sfus
    rules:
      - alert: GalewrightGroupCallsUnplaced
        expr: sum(galewright_group_calls_unplaced) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} group calls have no SFU, and so no picture or sound"
          description: Start an SFU, cancel a drain, or raise max-legs. Every SFU must list every signaling node.
      - alert: GalewrightSFUDown
        expr: max(galewright_sfus{state="down"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: An SFU has stopped reporting. "galewright cluster status" names it
      - alert: GalewrightSFUCapacityLow
        expr: sum(galewright_sfu_legs) / sum(galewright_sfu_max_legs) > 0.7
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "SFUs use {{ $value | humanizePercentage }} of their legs"
      - alert: GalewrightSFUDropsMessages
        expr: increase(galewright_sfu_dropped_messages_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has dropped messages for a participant who was too far behind"
