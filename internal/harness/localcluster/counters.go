package localcluster

import (
	"github.com/galewright/galewright/internal/server/relay"
	"github.com/galewright/galewright/internal/server/signaling/nodewire"
)

// Counters holds totals since a node's start, by group and name. The counters of a group have one unit.
type Counters map[string]map[string]uint64

func (h *harness) listSignalingCounters(gateway *nodewire.GatewayStats) Counters {
	partCounts, partBytes := map[string]uint64{}, map[string]uint64{}
	for kind, traffic := range gateway.GetReceivedParts() {
		partCounts[kind], partBytes[kind] = traffic.Count, traffic.Bytes
	}
	log := h.signaling.GetReplication().GetStatus()
	return Counters{
		"Message parts from peers": partCounts,
		"Bytes from peers":         partBytes,
		"Work of signaling nodes": {
			"messages from peers":          gateway.GetReceivedMessages(),
			"commands applied by replicas": log.AppliedCommands,
			"sockets refused for overload": gateway.GetOverloadErrors(),
			"log syncs":                    log.Syncs,
		},
		"Milliseconds in log writes and syncs": {"all signaling nodes": uint64(log.WriteTime.Milliseconds())},
		"Bytes written by signaling nodes": {
			"to the log":          log.WrittenBytes,
			"to nodes and relays": uint64(h.sentBytes.Load()),
			"to peers":            uint64(h.signaling.GetPeerSentByteCount()),
		},
	}
}

func listRelayCounters(stats relay.Stats) Counters {
	return Counters{
		"Nominal packets forwarded": {"all relays": stats.ForwardedPackets},
		"Relay allocations created": {"all relays": stats.AllocationsCreated},
		"Ticket paths opened":       {"all relays": stats.Tickets.GrantCount},
	}
}
