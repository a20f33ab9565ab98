package signaling

import (
	"runtime"
	"sync/atomic"
	"time"

	"github.com/galewright/galewright/internal/platform/cputime"
	"github.com/galewright/galewright/internal/server/mesh"
	"github.com/galewright/galewright/internal/server/signaling/gateway"
	"github.com/galewright/galewright/internal/server/signaling/nodewire"
	"github.com/galewright/galewright/internal/server/tcp"
)

// With many nodes, nearly every urgent message costs a write of its own and every urgent command a Raft round. A node
// that is short of CPU handles both once in each nodewire.SaturatedInterval instead; see journal/signaling-saturation.md.

const (
	// saturatedCPUShare of the node's threads is where queues start to add more delay than the batching does.
	saturatedCPUShare = 0.7
	// saturationWindow exceeds the work of a snapshot or of one batch of saves.
	saturationWindow = 2 * nodewire.BatchInterval
	// sharedConnectionFormat is the first registry format whose nodes all accept shared mesh connections.
	sharedConnectionFormat = 4
)

var (
	// normalSchedule lets the messages of one poll of the sockets, or of one commit, share a write.
	normalSchedule = mesh.Schedule{Interval: 2 * time.Millisecond}
	// saturatedSchedule follows the gateway's tick, and lies between two Raft rounds.
	saturatedSchedule = mesh.Schedule{Interval: nodewire.SaturatedInterval, Phase: 10 * time.Millisecond}
)

// loadMeter takes the measurements of [gateway.Load].
type loadMeter struct {
	// probeQueuedAt is the start of the probe that waits behind the leader's tasks, or nil. lastProbeDelay is the wait of the previous one.
	probeQueuedAt  atomic.Pointer[time.Time]
	lastProbeDelay atomic.Int64
	// nodeDelay is the newest result of [gateway.Gateway.GetNodeDelay].
	nodeDelay atomic.Int64
	// isBacklogged is the newest result of [gateway.Gateway.IsBacklogged].
	isBacklogged atomic.Bool
	// cpu and isCPUBusy belong to gatewayCalls.
	cpu       cputime.Meter
	isCPUBusy bool
}

// probeLeaderDelay passes a probe to execute, unless one is waiting.
func (m *loadMeter) probeLeaderDelay(execute func(task func()) error) {
	queuedAt := time.Now()
	finish := func() {
		m.lastProbeDelay.Store(int64(time.Since(queuedAt)))
		m.probeQueuedAt.Store(nil)
	}
	if m.probeQueuedAt.CompareAndSwap(nil, &queuedAt) && execute(finish) != nil {
		m.probeQueuedAt.Store(nil)
	}
}

// getLeaderDelay returns how long the leader's tasks wait.
func (m *loadMeter) getLeaderDelay() time.Duration {
	delay := time.Duration(m.lastProbeDelay.Load())
	if queuedAt := m.probeQueuedAt.Load(); queuedAt != nil {
		return max(delay, time.Since(*queuedAt))
	}
	return delay
}

// isLeaderBacklogged is false after a mere pause of the process, whose messages must precede the leader's tick.
func (m *loadMeter) isLeaderBacklogged() bool {
	return m.getNodeDelay() > 0 && m.getLeaderDelay() >= nodewire.BatchInterval
}

func (m *loadMeter) getNodeDelay() time.Duration { return time.Duration(m.nodeDelay.Load()) }

func isCPUBusy(cores float64, threadCount int) bool {
	return cores >= saturatedCPUShare*float64(threadCount)
}

// updateSaturation runs in gatewayCalls.
func (n *Node) updateSaturation(inputDelay time.Duration) {
	m := &n.load
	if m.cpu.GetElapsed() >= saturationWindow {
		m.isCPUBusy = isCPUBusy(m.cpu.TakeCores(), runtime.GOMAXPROCS(0))
	}
	waitingCount := tcp.CountBacklog(n.config.ClientListener) + n.sockets.CountDeferred()
	isSaturated := n.gateway.RecordLoad(gateway.Load{InputDelay: inputDelay, IsCPUBusy: m.isCPUBusy, WaitingCount: waitingCount})
	m.nodeDelay.Store(int64(n.gateway.GetNodeDelay()))
	m.isBacklogged.Store(n.gateway.IsBacklogged())
	n.replication.SetLoaded(n.gateway.IsLoaded())
	n.mesh.SetLoaded(n.gateway.IsLoaded() || n.gateway.MayBeStarved())
	if !n.startup.isOver() && isReadyForPeers(n.replication.GetStatus(), n.gateway.MayBeStarved(), waitingCount) {
		n.startup.end()
	}
	if n.isSaturated.Swap(isSaturated) == isSaturated {
		return
	}
	if isSaturated {
		n.mesh.SetSchedule(saturatedSchedule)
	} else {
		n.mesh.SetSchedule(normalSchedule)
	}
}

// IsShortOfCPU reports whether the node's input has recently waited for a CPU.
func (n *Node) IsShortOfCPU() bool { return n.load.getNodeDelay() > 0 || n.load.isBacklogged.Load() }

func (n *Node) handleFormat(version uint32) {
	n.leader.HandleFormat(version)
	if version >= sharedConnectionFormat {
		n.mesh.ShareConnections()
	}
}
