package signaling

import (
	"runtime"
	"time"

	"github.com/galewright/galewright/internal/platform/cputime"
	"github.com/galewright/galewright/internal/server/mesh"
	"github.com/galewright/galewright/internal/server/signaling/nodewire"
)

// With many nodes, nearly every urgent message costs a write of its own and every urgent command a Raft round. A node
// that is short of CPU handles both once in each nodewire.SaturatedInterval instead; see journal/signaling-saturation.md.

const (
	// saturatedCPUShare of the node's threads is where queues start to add more delay than the batching does.
	saturatedCPUShare = 0.7
	// saturationWindow exceeds the work of a snapshot or of one batch of saves.
	saturationWindow = 2 * nodewire.BatchInterval
	// saturationHold keeps the batching from ending through its own gain.
	saturationHold = 2 * time.Second
	// sharedConnectionFormat is the first registry format whose nodes all accept shared mesh connections.
	sharedConnectionFormat = 4
)

var (
	// normalSchedule lets the messages of one poll of the sockets, or of one commit, share a write.
	normalSchedule = mesh.Schedule{Interval: 2 * time.Millisecond}
	// saturatedSchedule follows the gateway's tick, and lies between two Raft rounds.
	saturatedSchedule = mesh.Schedule{Interval: nodewire.SaturatedInterval, Phase: 10 * time.Millisecond}
)

// saturationMonitor compares the CPU time of the process with that of its threads.
type saturationMonitor struct {
	meter       cputime.Meter
	saturatedAt time.Time
}

func (m *saturationMonitor) recordWindow(now time.Time, cores float64, threadCount int) {
	if cores >= saturatedCPUShare*float64(threadCount) {
		m.saturatedAt = now
	}
}

func (m *saturationMonitor) isSaturated(now time.Time) bool {
	return now.Sub(m.saturatedAt) < saturationHold
}

// updateSaturation runs in gatewayCalls. A node with few sockets has few messages, so batching would only delay them.
func (n *Node) updateSaturation() {
	now, monitor := time.Now(), &n.saturation
	if monitor.meter.GetElapsed() >= saturationWindow {
		monitor.recordWindow(now, monitor.meter.TakeCores(), runtime.GOMAXPROCS(0))
	}
	isSaturated := monitor.isSaturated(now) && n.gateway.GetStats().OpenSockets >= nodewire.BusyPeerCount
	if n.isSaturated.Swap(isSaturated) == isSaturated {
		return
	}
	if isSaturated {
		n.mesh.SetSchedule(saturatedSchedule)
	} else {
		n.mesh.SetSchedule(normalSchedule)
	}
}

func (n *Node) handleFormat(version uint32) {
	n.leader.HandleFormat(version)
	if version >= sharedConnectionFormat {
		n.mesh.ShareConnections()
	}
}
