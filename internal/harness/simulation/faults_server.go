package simulation

import (
	"math"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/harness/replicationsim"
	"github.com/galewright/galewright/internal/server/replication/core"
)

// drainTimeout is how long a node that shuts down takes to hand over its shards.
const drainTimeout = 50 * time.Millisecond

func (sim *simulator) drawServer() *server { return drawElement(sim, sim.cluster.servers...) }

func crashNode(sim *simulator, _ *peer) (undo func()) {
	s := sim.drawServer()
	sim.logf(s.Address, "crashed")
	s.stopProcess(sim.drawBool(0.5))
	return s.Start
}

func crashCluster(sim *simulator, _ *peer) (undo func()) {
	for _, s := range sim.cluster.servers {
		s.stopProcess(false)
	}
	return func() {
		for _, s := range sim.cluster.servers {
			s.Start()
		}
	}
}

func shutDownNode(sim *simulator, _ *peer) (undo func()) {
	s, isCancelled := sim.drawServer(), false
	sim.logf(s.Address, "drains and stops")
	s.Execute(func() { s.Core.Drain() })
	sim.Schedule(drainTimeout, func() {
		if !isCancelled {
			s.Execute(func() { s.process.Gateway.Shutdown() })
			s.stopProcess(true)
		}
	})
	return func() {
		isCancelled = true
		s.Start()
	}
}

// rollBackNodeDisk ends by restarting a node from an empty disk or from the disk
// as of the fault's start. It does nothing while another node has not caught up
// after such a fault, which is the limit of the restart protocol.
func rollBackNodeDisk(sim *simulator, _ *peer) (undo func()) {
	s := sim.drawServer()
	backup := drawElement(sim, slices.Clone(s.Records), nil)
	return func() {
		for _, other := range sim.cluster.servers {
			other.hasDamagedDisk = other.hasDamagedDisk && (other.Core == nil || !other.Core.IsReady())
			if other.hasDamagedDisk && other != s {
				return
			}
		}
		sim.logf(s.Address, "restarts with %d older records in place of %d", len(backup), len(s.Records))
		s.stopProcess(false)
		s.Records, s.hasDamagedDisk = backup, true
		s.Start()
	}
}

func pauseNode(sim *simulator, _ *peer) (undo func()) {
	s, duration := sim.drawServer(), sim.drawFaultDuration()
	sim.logf(s.Address, "paused for %v", duration)
	if s.process != nil {
		s.Pause(duration)
	}
	return nil
}

func partitionMesh(sim *simulator, _ *peer) (undo func()) {
	isolated := []core.NodeID{sim.drawServer().ID, sim.drawServer().ID,
		sim.drawServer().ID}[:1+sim.Random.IntN(sim.config.nodeCount/2)]
	affected := sim.drawDirections()
	sim.logf("mesh", "nodes %v lose %s", isolated, affected)
	return sim.cluster.meshFaults.addFault(func(from, to core.NodeID, link *replicationsim.Link) {
		isOutgoing, isIncoming := slices.Contains(isolated, from), slices.Contains(isolated, to)
		if isOutgoing && !isIncoming && affected != downlinkOnly || isIncoming && !isOutgoing && affected != uplinkOnly {
			link.Loss = 1
		}
	})
}

func impairMesh(sim *simulator, _ *peer) (undo func()) {
	loss, jitter, duplication := drawElement(sim, 0, 0.05, 0.3),
		sim.drawLogUniform(time.Millisecond, time.Second), drawElement(sim, 0, 0.2)
	// A few long delays let old messages arrive while the cluster still makes progress.
	longDelayRatio := drawElement(sim, 0, 0.1)
	sim.logf("mesh", "loss %v, jitter %v, duplication %v, long delays %v", loss, jitter, duplication, longDelayRatio)
	return sim.cluster.meshFaults.addFault(func(_, _ core.NodeID, link *replicationsim.Link) {
		link.Loss, link.Jitter, link.Duplication = max(link.Loss, loss), jitter, duplication
		if sim.drawBool(longDelayRatio) {
			link.Jitter = 5 * time.Second
		}
	})
}

func crashRelay(sim *simulator, _ *peer) (undo func()) {
	r := drawElement(sim, sim.relays...)
	sim.logf(r.id, "crashed")
	r.stopProcess()
	return r.startProcess
}

// loseServers stops all signaling nodes or a majority, and then restarts the relays and changes addresses, so that
// only a ticket can heal the call of target. Any relay may be cut off from the remaining nodes.
func loseServers(sim *simulator, target *peer) (undo func()) {
	stopped := sim.cluster.servers[:drawElement(sim, sim.config.nodeCount, sim.config.nodeCount/2+1, 1)]
	for _, s := range stopped {
		s.stopProcess(sim.drawBool(0.5))
	}
	for _, r := range sim.relays {
		r.stopProcess()
		r.startProcess()
		r.disconnectedNodes = drawElement[uint64](sim, 0, 0, math.MaxUint64)
	}
	for _, p := range target.session.listPeers() {
		if sim.drawBool(0.5) {
			changeAddress(sim, p)
		}
	}
	return func() {
		for _, r := range sim.relays {
			r.disconnectedNodes = 0
		}
		for _, s := range stopped {
			s.Start()
		}
	}
}
