package metrics

import "github.com/galewright/galewright/internal/server/relay"

// NewRelayCollector returns the metrics of a relay whose egress limit is egressLimit bits per second.
func NewRelayCollector(server *relay.Server, egressLimit int64) Collector {
	return func(w Writer) {
		stats := server.GetStats()
		w.WriteBool("relay_draining", "Whether the relay is draining.", stats.Draining)
		w.WriteGauge(
			"relay_control_connections", "Signaling nodes connected to the relay.", float64(stats.ControlConnections),
		)
		w.WriteGauge("relay_paths", "Reserved paths.", float64(stats.PathCount))
		w.WriteGauge("relay_allocations", "Open TURN allocations.", float64(stats.AllocationCount))
		w.WriteGauge("relay_egress_limit_bytes_per_second", "Configured egress limit.", float64(egressLimit)/8)
		w.WriteCounter("relay_forwarded_packets_total", "Packets forwarded.", stats.ForwardedPackets)
		w.WriteCounter("relay_forwarded_bytes_total", "Bytes forwarded.", stats.ForwardedBytes)
		w.WriteCounter("relay_created_allocations_total", "Allocations created.", stats.AllocationsCreated)
		w.WriteCounter(
			"relay_refused_allocations_total", "Allocations refused by a quota or the port range.",
			stats.AllocationsRefused,
		)
		w.WriteCounter(
			"relay_authentication_failures_total", "Requests with wrong, stale or unreserved credentials.",
			stats.AuthenticationFailures,
		)
		w.WriteGauge("relay_ticket_meetings", "Calls that use the rendezvous.", float64(stats.Tickets.MeetingCount))
		w.WriteCounter("relay_ticket_paths_total", "Paths opened from the relay's share of the admission budget.", stats.Tickets.GrantCount)
		w.WriteCounter("relay_ticket_refusals_total", "Requests with a forged, expired or revoked ticket.", stats.Tickets.RefusalCount)
		w.WriteCounter("relay_migrations_total", "Sources permitted by a connectivity check.", stats.Migrations)
		for cause, count := range map[string]uint64{
			"egress_limit": stats.DroppedByEgressLimit, "rate_cap": stats.DroppedByRateCap,
			"stream_queue":  stats.DroppedByStreamQueue,
			"not_permitted": stats.DroppedNotPermitted, "malformed": stats.DroppedMalformed,
			"reply_limit": stats.DroppedReplies,
		} {
			w.WriteCounter("relay_dropped_packets_total", "Packets dropped.", count, "cause", cause)
		}
	}
}
