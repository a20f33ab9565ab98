package metrics

import (
	"strconv"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/galewright/galewright/internal/server/admin/api"
	"github.com/galewright/galewright/internal/server/relay/pool"
	"github.com/galewright/galewright/internal/server/replication"
	"github.com/galewright/galewright/internal/server/replication/core"
	"github.com/galewright/galewright/internal/server/signaling"
	"github.com/galewright/galewright/internal/server/signaling/nodewire"
	"github.com/galewright/galewright/internal/wire"
)

// NewSignalingCollector returns the metrics of a signaling node. A scrape contacts no other node.
func NewSignalingCollector(node *signaling.Node) Collector {
	return func(w Writer) {
		stats := node.GetStats()
		w.writeLeaderStats(stats.Leader)
		w.writeGatewayStats(stats.Gateway)
		w.writeReplicationStatus(node.GetReplication().GetStatus())
		w.WriteGauge("mesh_forwarded_links", "Members that this node reaches only through a third node.",
			float64(node.CountForwardedLinks()))
		w.WriteBool("signaling_draining", "Whether an operator has drained this node.", stats.IsDraining)
		w.writeRegions(node)
		w.writeSFUPool(node.GetSFUPool())
		w.writeRelayStates(node.GetRelayPool().ListRelays())
	}
}

func (w Writer) writeLeaderStats(stats *nodewire.LeaderStats) {
	for status, count := range stats.StatusCounts {
		w.WriteGauge(
			"sessions", "Sessions in the shards that this node leads.", float64(count), "status",
			api.FormatStatus(status),
		)
	}
	for step := wire.Step_WAIT; step <= wire.Step_REJOIN; step++ {
		w.WriteCounter(
			"attempts_total", "Attempts begun. A first join counts as a rejoin.", stats.Attempts[step], "step",
			api.FormatEnum(step),
		)
	}
	for class, depth := range stats.ClassQueueDepths {
		w.WriteGauge(
			"admission_queue_depth", "Queued sessions; 0 except on the admission leader.", float64(depth), "class",
			api.FormatClass(class),
		)
	}
	w.WriteGauge("registry_largest_shard_bytes", "Size toward its limit of the largest shard that this node leads.",
		float64(stats.LargestShardSize))
	w.WriteCounter("admissions_total", "Admissions granted by this node.", stats.Admissions)
	w.WriteCounter(
		"admission_refusals_total", "Requests refused because the admission queue was full.", stats.AdmissionRefusals,
	)
	w.writeFreezes(api.FreezeRecovered, stats.RecoveredFreezes)
	w.writeFreezes(api.FreezeUnfinished, stats.UnfinishedFreezes)
}

var freezeDescription = prometheus.NewDesc("galewright_freeze_duration_seconds",
	"Freezes recorded in the shards that this node led at the time.", []string{"outcome"}, nil)

func (w Writer) writeFreezes(outcome string, histogram *nodewire.FreezeHistogram) {
	buckets := map[float64]uint64{}
	for index, boundMs := range nodewire.FreezeBoundsMs {
		buckets[nodewire.ToDuration(boundMs).Seconds()] = histogram.CumulativeCounts[index]
	}
	totalSeconds := float64(histogram.TotalMs) / 1000
	w <- prometheus.MustNewConstHistogram(freezeDescription, histogram.Count, totalSeconds, buckets, outcome)
}

func (w Writer) writeGatewayStats(stats *nodewire.GatewayStats) {
	w.WriteGauge("gateway_sockets", "Open WebSockets of peers.", float64(stats.OpenSockets))
	w.WriteBool("gateway_degraded", "Whether this node sends its peers to the others, because they find it lossy or slow.", stats.IsDegraded)
	w.WriteBool("gateway_shedding", "Whether this node refuses new sessions because of overload.", stats.IsShedding)
	w.WriteCounter("gateway_resumes_total", "Accepted hellos.", stats.Resumes)
	w.WriteCounter("gateway_messages_total", "Messages received from peers.", stats.ReceivedMessages)
	for kind, traffic := range stats.ReceivedParts {
		w.WriteCounter("gateway_message_parts_total", "Hellos, reports, signals and requests received from peers.",
			traffic.Count, "kind", kind)
		w.WriteCounter("gateway_message_part_bytes_total", "Encoded size of the message parts received from peers.",
			traffic.Bytes, "kind", kind)
	}
	w.WriteCounter(
		"gateway_unavailable_replies_total", "Requests that no shard leader answered in time.",
		stats.UnavailableReplies,
	)
	for cause, count := range map[string]uint64{"overload": stats.OverloadErrors, "protocol": stats.ProtocolErrors} {
		w.WriteCounter("gateway_socket_errors_total", "Sockets closed with an error.", count, "cause", cause)
	}
}

func (w Writer) writeReplicationStatus(status replication.Status) {
	w.WriteBool("registry_balanced", "Whether all replicas and leaders are on their assigned nodes.", status.Balanced)
	w.WriteBool(
		"registry_disk_slow", "Whether this node declines leadership because its syncs are slow.", status.DiskSlow,
	)
	w.WriteGauge("clock_error_seconds", "How far the wall clock is ahead of most other nodes; 0 while they agree.",
		status.ClockError.Seconds())
	w.WriteGauge("registry_format_version", "The registry format in use.", float64(status.FormatVersion))
	w.WriteGauge("registry_members", "Signaling nodes in the member list.", float64(len(status.Members)))
	w.WriteGauge(
		"registry_unreachable_members", "Members without two-way contact with this node.",
		float64(len(status.Unreachable)),
	)
	w.WriteGauge("registry_duplicate_ids", "Members whose ID two running nodes use.", float64(len(status.Duplicates)))
	w.WriteCounter(
		"registry_applied_commands_total", "Commands applied by this node's replicas.", status.AppliedCommands,
	)
	w.WriteCounter("registry_syncs_total", "Syncs of the log.", status.Syncs)
	w.WriteCounter("registry_written_bytes_total", "Bytes synced to the log.", status.WrittenBytes)
	w.WriteCounter(
		"registry_election_timeouts_total", "Pre-votes started because no leader was heard.", status.ElectionTimeouts,
	)
	w.WriteCounter("registry_elections_total", "Votes started to replace a leader.", status.Elections)
	roleCounts, leaderlessCount := map[core.Role]float64{}, 0.0
	for index, shard := range status.Shards {
		roleCounts[shard.Role]++
		if shard.Leader == 0 {
			leaderlessCount++
		}
		if shard.Role == core.RoleLeader || shard.Role == core.RoleFollower {
			w.WriteGauge(
				"registry_applied_index", "Log index applied by the local replica.", float64(shard.AppliedIndex),
				"shard", strconv.Itoa(index),
			)
		}
	}
	w.WriteGauge("registry_leaderless_shards", "Shards for which this node knows no leader.", leaderlessCount)
	for _, role := range []core.Role{core.RoleLeader, core.RoleFollower, core.RoleRestarting} {
		w.WriteGauge("registry_replicas", "Replicas on this node.", roleCounts[role], "role", string(role))
	}
}

func (w Writer) writeRelayStates(relays []pool.Status) {
	stateCounts := map[string]float64{api.RelayUp: 0, api.RelaySuspect: 0, api.RelayDraining: 0, api.RelayDown: 0}
	duplicateCount, degradedCount, complaintCount := 0.0, 0.0, 0.0
	for _, status := range relays {
		if complaintCount += float64(status.ComplaintCount); status.Degraded {
			degradedCount++
		}
		if status.DuplicateAddress != "" {
			duplicateCount++
		}
		stateCounts[api.ConvertRelay(status).State]++
	}
	w.WriteGauge("pool_degraded_relays", "Suspect relays that are out of use because peers find them lossy or slow.", degradedCount)
	w.WriteGauge("pool_complaints", "Sessions that have found a relay lossy or slow in the last 10 s.", complaintCount)
	w.WriteGauge("pool_duplicate_ids", "Relays whose ID a second running relay uses.", duplicateCount)
	for state, count := range stateCounts {
		w.WriteGauge("pool_relays", "Relays that this node knows.", count, "state", state)
	}
}
