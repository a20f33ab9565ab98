package metrics

import (
	"github.com/galewright/galewright/internal/server/admin/api"
	"github.com/galewright/galewright/internal/server/sfu"
	sfupool "github.com/galewright/galewright/internal/server/sfu/pool"
)

// NewSFUCollector returns the metrics of an SFU.
func NewSFUCollector(server *sfu.Server) Collector {
	return func(w Writer) {
		stats := server.GetStats()
		w.WriteBool("sfu_draining", "Whether the SFU is draining.", stats.IsDraining)
		w.WriteGauge("sfu_control_connections", "Signaling nodes connected to the SFU.", float64(stats.ControlConnectionCount))
		w.WriteGauge("sfu_calls", "Calls that the SFU serves.", float64(stats.CallCount))
		w.WriteGauge("sfu_legs", "Sessions between the SFU and a participant.", float64(stats.LegCount))
		w.WriteGauge("sfu_max_legs", "Legs from which no further call is placed on the SFU.", float64(stats.MaxLegCount))
		w.WriteCounter("sfu_received_frames_total", "Video frames received from technicians.", stats.ReceivedFrameCount)
		w.WriteCounter("sfu_keyframe_requests_total", "Keyframes requested from technicians.", stats.KeyframeRequestCount)
		w.WriteCounter("sfu_dropped_messages_total", "Messages that exceeded a recipient's queue or topics.", stats.DroppedMessageCount)
	}
}

func (w Writer) writeSFUPool(pool *sfupool.Pool) {
	counts := map[string]int{api.RelayUp: 0, api.RelayDraining: 0, api.RelayDown: 0}
	for _, status := range pool.ListSFUs() {
		counts[api.ConvertSFU(status).State]++
	}
	for state, count := range counts {
		w.WriteGauge("sfus", "SFUs known to this node.", float64(count), "state", state)
	}
	stats := pool.GetStats()
	w.WriteGauge("group_calls", "Calls of the led shards that need an SFU.", float64(stats.CallCount))
	w.WriteGauge("group_calls_unplaced", "Those of them that have no live SFU.", float64(stats.UnplacedCallCount))
	w.WriteCounter("sfu_assignments_total", "Assignments of a call to an SFU that this node has proposed.", stats.ProposalCount)
}
