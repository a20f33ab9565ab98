package replicationsim

import (
	"bytes"
	"cmp"
	"fmt"
	"reflect"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/server/replication/core"
	"github.com/galewright/galewright/internal/server/replication/raftlog"
)

// Node is one simulated machine. A failure of its core panics.
type Node struct {
	core.Member
	// Core and Image, its in-memory view of the disk, are nil while the node is
	// stopped. Submit requests inside Execute or inside a callback of the core.
	Core  *core.Core
	Image *raftlog.Disk
	// Records is the durable content of the disk. While the node is stopped, set it
	// to nil to wipe the disk, or to an earlier clone to roll it back.
	Records []raftlog.Record
	// SyncDelay is the mean duration of the writes that start from now on.
	SyncDelay time.Duration
	// WasDiskCurrent is [core.Config.IsDiskCurrent] of the latest start.
	WasDiskCurrent bool

	cluster *Cluster
	// members is Options.Members of the latest start, and addresses holds what the core has told the mesh.
	members   []core.Member
	addresses map[core.NodeID]string
	// pendingWrite is the write in progress.
	pendingWrite []raftlog.Operation
	// backlog holds the input that arrived before resumeTime.
	resumeTime time.Duration
	backlog    []func()
	// markedRecords is the disk that the marker in the host's memory describes while no process runs, or nil.
	markedRecords []raftlog.Record
	// detachmentCount invalidates the timers from before a Detach.
	detachmentCount int
}

// Start starts a process from the node's disk, unless one is running.
func (n *Node) Start() {
	if n.Core != nil {
		return
	}
	c := n.cluster
	if c.Node(n.ID) == n {
		n.members = nil
		for index, node := range c.Nodes {
			if index < c.config.NodeCount || node == n {
				n.members = append(n.members, node.Member)
			}
		}
	}
	options := core.Options{Members: slices.Clone(n.members), Bootstrap: true, ShardCount: c.config.ShardCount}
	c.config.Configure(n, &options)
	var err error
	n.Image, err = raftlog.Load(n.Records)
	n.checkError(err)
	n.WasDiskCurrent = n.markedRecords != nil && reflect.DeepEqual(n.markedRecords, n.Records)
	n.markedRecords, n.addresses = nil, map[core.NodeID]string{}
	n.Core, err = core.New(core.Config{
		Options: options, ID: n.ID, Seed: c.Random.Uint64(), Disk: n.Image, IsDiskCurrent: n.WasDiskCurrent,
		OnAddress: func(id core.NodeID, address string) { n.addresses[id] = address },
	})
	n.checkError(err)
	n.Schedule(c.DrawDuration(core.TickInterval), n.tick)
}

func (n *Node) checkError(err error) {
	if err != nil {
		panic(fmt.Errorf("simulation: node %d at %v: %w", n.ID, n.cluster.Now(), err))
	}
}

func (n *Node) tick() {
	n.Core.Tick(n.cluster.Now())
	n.Schedule(core.TickInterval, n.tick)
}

// Crash cuts the node's power. A write in progress survives whole or not at all.
func (n *Node) Crash() {
	if n.cluster.Random.IntN(2) == 0 {
		n.applyPendingWrite()
	}
	n.Core, n.Image, n.pendingWrite, n.backlog, n.resumeTime = nil, nil, nil, nil, 0
	n.markedRecords = nil
}

// Kill is a Crash of only the process: the host's memory keeps its marker, and the kernel closes the node's connections.
func (n *Node) Kill() {
	marked, wasRunning := n.markedRecords, n.Core != nil
	n.Crash()
	if n.markedRecords = marked; wasRunning {
		n.markedRecords = slices.Clone(n.Records)
	}
	n.CloseConnections()
}

// CloseConnections reports the end of this node's connection to every other node. Later packets still arrive.
func (n *Node) CloseConnections() {
	for _, other := range n.cluster.Nodes {
		if other != n {
			n.cluster.Transmit(n.ID, other.ID, func() { other.Core.ConnectionClosed(n.ID) })
		}
	}
}

// Pause suspends the process for duration. Its input waits.
func (n *Node) Pause(duration time.Duration) {
	n.resumeTime = max(n.resumeTime, n.cluster.Now()+duration)
	n.Schedule(duration, func() {})
}

// Detach suspends the process and takes its disk away, so that another machine can use the node's ID. The
// result resumes the process, while no other one runs. Its input and its timers of that time are lost.
func (n *Node) Detach() (resume func()) {
	detached := *n
	n.Core, n.Image, n.Records, n.pendingWrite, n.backlog = nil, nil, nil, nil, nil
	n.detachmentCount++
	return func() {
		detached.detachmentCount = n.detachmentCount
		*n = detached
		n.Schedule(core.TickInterval, n.tick)
		if n.pendingWrite != nil {
			n.Schedule(n.SyncDelay, n.completeWrite)
		}
	}
}

// Schedule executes task after delay, unless the current process has ended by then.
func (n *Node) Schedule(delay time.Duration, task func()) {
	process, detachmentCount := n.Core, n.detachmentCount
	n.cluster.Schedule(delay, func() {
		if n.Core == process && n.detachmentCount == detachmentCount {
			n.Execute(task)
		}
	})
}

// Execute runs task in the node's process and carries out the core's output. The
// task is dropped if the node is stopped, and deferred while it is paused. Execute
// must not be called from a task or a callback of the same node.
func (n *Node) Execute(task func()) {
	if n.Core == nil {
		return
	}
	n.backlog = append(n.backlog, task)
	if n.cluster.Now() < n.resumeTime {
		return
	}
	for _, queued := range n.backlog {
		queued()
	}
	n.backlog = n.backlog[:0]
	n.flushOutput()
}

func (n *Node) flushOutput() {
	c := n.cluster
	output, err := n.Core.Flush()
	n.checkError(err)
	for _, packet := range output.Packets {
		c.trace.Write(packet.Payload)
		transmit := func() {
			to := cmp.Or(c.replacedNodes[cmp.Or(packet.Address, n.addresses[packet.To])], c.Node(packet.To))
			c.transmitToNode(n.ID, to, func() { to.Core.Receive(n.ID, packet.Payload) })
		}
		if packet.IsBulk && c.BulkDelay > 0 {
			c.Schedule(c.BulkDelay, transmit)
		} else {
			transmit()
		}
	}
	if len(output.Write) > 0 {
		n.pendingWrite = output.Write
		n.Schedule(n.SyncDelay/2+c.DrawDuration(n.SyncDelay), n.completeWrite)
	}
}

func (n *Node) completeWrite() {
	n.applyPendingWrite()
	n.Core.WriteSynced()
}

func (n *Node) applyPendingWrite() {
	findKey := func(key []byte) (int, bool) {
		return slices.BinarySearchFunc(n.Records, key, func(record raftlog.Record, key []byte) int {
			return bytes.Compare(record.Key, key)
		})
	}
	for _, operation := range n.pendingWrite {
		switch index, exists := findKey(operation.Key); {
		case operation.End != nil:
			end, _ := findKey(operation.End)
			n.Records = slices.Delete(n.Records, index, end)
		case exists:
			n.Records[index].Value = operation.Value
		default:
			n.Records = slices.Insert(n.Records, index, raftlog.Record{Key: operation.Key, Value: operation.Value})
		}
	}
	n.pendingWrite = nil
}
