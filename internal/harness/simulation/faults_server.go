package simulation

import (
	"slices"
	"time"

	"github.com/galewright/galewright/internal/harness/replicationsim"
	"github.com/galewright/galewright/internal/server/replication/core"
)

// drainTimeout is how long a node that shuts down takes to hand over its shards.
const drainTimeout = 50 * time.Millisecond

func (w *world) drawServer() *server { return drawElement(w, w.cluster.servers...) }

func crashNode(w *world, _ *peer) (undo func()) {
	s := w.drawServer()
	w.logf(s.Address, "crashed")
	s.stopProcess(w.drawBool(0.5))
	return s.Start
}

func crashCluster(w *world, _ *peer) (undo func()) {
	for _, s := range w.cluster.servers {
		s.stopProcess(false)
	}
	return func() {
		for _, s := range w.cluster.servers {
			s.Start()
		}
	}
}

func shutDownNode(w *world, _ *peer) (undo func()) {
	s, isCancelled := w.drawServer(), false
	w.logf(s.Address, "drains and stops")
	s.Execute(func() { s.Core.Drain() })
	w.Schedule(drainTimeout, func() {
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
func rollBackNodeDisk(w *world, _ *peer) (undo func()) {
	s := w.drawServer()
	backup := drawElement(w, slices.Clone(s.Records), nil)
	return func() {
		for _, other := range w.cluster.servers {
			other.hasDamagedDisk = other.hasDamagedDisk && (other.Core == nil || !other.Core.Ready())
			if other.hasDamagedDisk && other != s {
				return
			}
		}
		w.logf(s.Address, "restarts with %d older records in place of %d", len(backup), len(s.Records))
		s.stopProcess(false)
		s.Records, s.hasDamagedDisk = backup, true
		s.Start()
	}
}

func pauseNode(w *world, _ *peer) (undo func()) {
	s, duration := w.drawServer(), w.drawFaultDuration()
	w.logf(s.Address, "paused for %v", duration)
	if s.process != nil {
		s.Pause(duration)
	}
	return nil
}

func partitionMesh(w *world, _ *peer) (undo func()) {
	isolated := []core.NodeID{w.drawServer().ID, w.drawServer().ID, w.drawServer().ID}[:1+w.Random.IntN(w.config.nodeCount/2)]
	affected := w.drawDirections()
	w.logf("mesh", "nodes %v lose %s", isolated, affected)
	return w.cluster.meshFaults.addFault(func(from, to core.NodeID, link *replicationsim.Link) {
		isOutgoing, isIncoming := slices.Contains(isolated, from), slices.Contains(isolated, to)
		if isOutgoing && !isIncoming && affected != downlinkOnly || isIncoming && !isOutgoing && affected != uplinkOnly {
			link.Loss = 1
		}
	})
}

func impairMesh(w *world, _ *peer) (undo func()) {
	loss, jitter, duplication := drawElement(w, 0, 0.05, 0.3), w.drawLogUniform(time.Millisecond, time.Second), drawElement(w, 0, 0.2)
	// A few long delays let old messages arrive while the cluster still makes progress.
	longDelayRatio := drawElement(w, 0, 0.1)
	w.logf("mesh", "loss %v, jitter %v, duplication %v, long delays %v", loss, jitter, duplication, longDelayRatio)
	return w.cluster.meshFaults.addFault(func(_, _ core.NodeID, link *replicationsim.Link) {
		link.Loss, link.Jitter, link.Duplication = max(link.Loss, loss), jitter, duplication
		if w.drawBool(longDelayRatio) {
			link.Jitter = 5 * time.Second
		}
	})
}

func crashRelay(w *world, _ *peer) (undo func()) {
	r := drawElement(w, w.relays...)
	w.logf(r.id, "crashed")
	r.stopProcess()
	return r.startProcess
}
