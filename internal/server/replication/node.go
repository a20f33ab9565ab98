package replication

import (
	"cmp"
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/galewright/galewright/internal/platform/wakeup"
	"github.com/galewright/galewright/internal/server/mesh"
	"github.com/galewright/galewright/internal/server/replication/core"
	"github.com/galewright/galewright/internal/server/replication/logstore"
	"github.com/galewright/galewright/internal/server/replication/raftlog"
)

const (
	messageChannel mesh.Channel = 0
	bulkChannel    mesh.Channel = 1

	// maxInboxBytes bounds the input waiting for the node goroutine. Requests may fill
	// half of it, so that they cannot displace the messages that complete them.
	maxInboxBytes = 64 << 20
	// inputOverheadBytes is charged per input in addition to its payload.
	inputOverheadBytes = 128
	// maxTaskCount bounds the tasks of Execute that wait.
	maxTaskCount = maxInboxBytes / 2 / inputOverheadBytes
	// Tasks run for a slice before messages, commits and heartbeats get their turn. Otherwise a backlog of tasks would
	// silence a leader, and the election would add to the backlog of its successor. Within these limits a slice is
	// as long as that turn took, so that a starved node still serves its peers. Keepalives cover the longest.
	minTaskSlice, maxTaskSlice = core.TickInterval / 2, maxKeepaliveDuration / 4
	// statusInterval separates the updates of the result of GetStatus.
	statusInterval = 50 * time.Millisecond
	// maxStatusAge is the age at which the node is not ready. It has then lost its leaderships; see maxKeepaliveDuration.
	maxStatusAge = 2 * time.Second
	// closeTimeout bounds the wait for a stalled disk in Close.
	closeTimeout = 10 * time.Second
)

type publishedStatus struct {
	Status
	publishedAt time.Time
	// wasReady is set once any status of this process has been ready.
	wasReady bool
}

// Node is one running node. Its methods are safe for concurrent use.
type Node struct {
	mesh  *mesh.Mesh
	store *logstore.Store
	// core belongs to the node goroutine.
	core *core.Core

	leaders    []atomic.Uint64
	status     atomic.Pointer[publishedStatus]
	isDiskFull atomic.Bool
	// writeTime is the total time that the writer has spent in the store, in nanoseconds.
	writeTime atomic.Int64

	wakeup wakeup.Signal
	writes chan []raftlog.Operation
	synced chan error
	// done closes when the node goroutine has ended; err is set before that.
	done chan struct{}
	err  error
	// storeClosed receives the result of closing the store.
	storeClosed chan error
	startOnce   sync.Once
	closeOnce   func() error

	mutex      sync.Mutex // protects the fields below
	inbox      []func()
	inboxBytes int
	tasks      []func()
	isClosed   bool
}

// Open loads the node's log. Nothing runs, and no callback is made, before [Node.Start].
func Open(config Config) (*Node, error) {
	if config.Mesh == nil || config.Directory == "" || config.NewStateMachine == nil {
		return nil, errors.New("replication: Mesh, Directory and NewStateMachine are required")
	}
	if config.FS == nil {
		config.FS = vfs.Default
	}
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	openStore := logstore.Open
	if config.AssumeDiskIntact {
		openStore = logstore.OpenRolledBack
	}
	store, disk, err := openStore(config.FS, config.Directory, len(config.Members) > 1, config.Logger)
	if err != nil {
		return nil, err
	}
	n := &Node{
		mesh:        config.Mesh,
		store:       store,
		wakeup:      wakeup.NewSignal(),
		writes:      make(chan []raftlog.Operation, 1),
		synced:      make(chan error, 1),
		done:        make(chan struct{}),
		storeClosed: make(chan error, 1),
	}
	n.closeOnce = sync.OnceValue(n.stopAndWait)
	n.core, err = core.New(core.Config{
		Options:   n.trackLeaders(config.Options),
		ID:        config.Mesh.ID(),
		ClusterID: config.Mesh.ClusterID(),
		Seed:      rand.Uint64(),
		Disk:      disk,
		OnAddress: config.Mesh.SetAddress,

		IsDiskCurrent: config.UsesHostMarker && openHostMarker(store, config),
	})
	if err != nil {
		return nil, errors.Join(err, store.Close())
	}
	n.leaders = make([]atomic.Uint64, config.ShardCount)
	n.publishStatus()
	go n.monitorDiskSpace(config.FS, config.Directory)
	return n, nil
}

// openHostMarker returns [core.Config.IsDiskCurrent].
func openHostMarker(store *logstore.Store, config Config) (isDiskCurrent bool) {
	directory, err := logstore.CreateMarkerDirectory()
	if err == nil {
		isDiskCurrent, err = store.OpenMarker(directory, config.Directory)
	}
	if err != nil {
		config.Logger.Info("no marker in the host's memory, so a restart of the process counts as a reboot", "error", err)
	}
	return isDiskCurrent
}

// trackLeaders wraps the callbacks, so that Leader is current inside them.
func (n *Node) trackLeaders(options Options) Options {
	wrapped := options
	wrapped.OnLeaderChange = func(shard ShardID, leader NodeID) {
		n.leaders[shard].Store(uint64(leader))
		if options.OnLeaderChange != nil {
			options.OnLeaderChange(shard, leader)
		}
	}
	wrapped.OnLeadership = func(shard ShardID, term uint64, isLeader bool) {
		if isLeader {
			n.leaders[shard].Store(uint64(n.mesh.ID()))
		}
		if options.OnLeadership != nil {
			options.OnLeadership(shard, term, isLeader)
		}
	}
	return wrapped
}

// Start begins the restart protocol and returns without waiting for it.
func (n *Node) Start() {
	n.startOnce.Do(func() {
		n.mesh.Handle(messageChannel, n.packetReceived)
		n.mesh.Handle(bulkChannel, n.packetReceived)
		n.mesh.HandleDisconnect(messageChannel, n.connectionClosed)
		go n.runWriter()
		go func() {
			n.err = n.runCore()
			n.failRemainingInput()
			close(n.writes)
			close(n.done)
		}()
	})
}

func (n *Node) packetReceived(from NodeID, payload []byte) {
	n.enqueueMeshEvent(len(payload), func() { n.core.Receive(from, payload) })
}

func (n *Node) connectionClosed(from NodeID) {
	n.enqueueMeshEvent(0, func() { n.core.ConnectionClosed(from) })
}

func (n *Node) enqueueMeshEvent(payloadBytes int, deliver func()) {
	// A refused event equals a lost packet, which the protocol tolerates.
	_ = n.enqueue(payloadBytes, maxInboxBytes, func() {
		if n.err == nil {
			deliver()
		}
	})
}

func (n *Node) enqueue(payloadBytes, limitBytes int, input func()) error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.isClosed {
		return ErrClosed
	}
	if n.inboxBytes >= limitBytes {
		return ErrOverloaded
	}
	n.inbox = append(n.inbox, input)
	n.inboxBytes += payloadBytes + inputOverheadBytes
	n.wakeup.Notify()
	return nil
}

func (n *Node) enqueueTask(task func()) error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.isClosed {
		return ErrClosed
	}
	if len(n.tasks) >= maxTaskCount {
		return ErrOverloaded
	}
	n.tasks = append(n.tasks, task)
	n.wakeup.Notify()
	return nil
}

// takeTask returns nil if no task waits.
func (n *Node) takeTask() (task func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if len(n.tasks) > 0 {
		task, n.tasks[0], n.tasks = n.tasks[0], nil, n.tasks[1:]
	}
	return task
}

// runTasks runs waiting tasks for slice.
func (n *Node) runTasks(slice time.Duration) {
	for start := time.Now(); time.Since(start) < slice; {
		task := n.takeTask()
		if task == nil {
			return
		}
		task()
	}
	n.wakeup.Notify()
}

func (n *Node) processInbox() (isClosed bool) {
	n.mutex.Lock()
	inbox, isClosed := n.inbox, n.isClosed
	n.inbox, n.inboxBytes = nil, 0
	n.mutex.Unlock()
	for _, input := range inbox {
		input()
	}
	return isClosed
}

// runCore is the node goroutine. It returns ErrClosed or the failure that stopped the node.
func (n *Node) runCore() error {
	// Ticks and heartbeats follow the wall clock, so that the messages of all nodes arrive in one wake-up.
	ticker := time.NewTimer(0)
	defer ticker.Stop()
	keepalives := newKeepaliveSender(n.mesh)
	defer keepalives.stopSending()
	start := time.Now()
	start = start.Add(wakeup.GetAlignedDelay(start, time.Second) - time.Second)
	var nextStatus, turnDuration time.Duration
	for {
		isTick := false
		select {
		case <-n.wakeup:
		case <-ticker.C:
			isTick = true
		case err := <-n.synced:
			if err != nil {
				return err
			}
			n.core.WriteSynced()
		}
		n.runTasks(min(max(turnDuration, minTaskSlice), maxTaskSlice))
		turnStart := time.Now()
		// Waiting messages precede the tick, so that a delay here expires no timeout.
		if n.processInbox() {
			return ErrClosed
		}
		// The select above picks a ready case at random, so under load it postpones syncs and ticks.
		select {
		case err := <-n.synced:
			if err != nil {
				return err
			}
			n.core.WriteSynced()
		default:
		}
		select {
		case <-ticker.C:
			isTick = true
		default:
		}
		if isTick {
			ticker.Reset(wakeup.GetAlignedDelay(time.Now(), core.TickInterval))
			keepalives.recordTick()
			now := time.Since(start)
			n.core.Tick(now)
			if now >= nextStatus {
				nextStatus = now + statusInterval
				n.publishStatus()
			}
		}
		if err := n.flushOutput(keepalives); err != nil {
			return err
		}
		turnDuration = time.Since(turnStart)
	}
}

func (n *Node) flushOutput(keepalives *keepaliveSender) error {
	output, err := n.core.Flush()
	keepalives.replaceKeepalives(output)
	if len(output.Write) > 0 {
		n.writes <- output.Write
	}
	for _, packet := range output.Packets {
		channel := messageChannel
		if packet.IsBulk {
			channel = bulkChannel
		}
		if packet.Address == "" {
			n.mesh.Send(packet.To, channel, packet.Payload)
		} else {
			n.mesh.SendToAddress(packet.To, packet.Address, channel, packet.Payload)
		}
	}
	return err
}

func (n *Node) runWriter() {
	for operations := range n.writes {
		start := time.Now()
		err := n.store.Write(operations)
		n.writeTime.Add(int64(time.Since(start)))
		n.synced <- err
	}
	n.storeClosed <- n.store.Close()
}

func (n *Node) publishStatus() {
	status := n.core.GetStatus()
	status.WriteTime = time.Duration(n.writeTime.Load())
	if n.err != nil {
		status.Ready, status.NotReadyCause = false, n.err.Error()
	} else if n.isDiskFull.Load() {
		status.Ready, status.NotReadyCause = false, "the disk of the data directory is full"
	}
	previous := n.status.Load()
	wasReady := status.Ready || previous != nil && previous.wasReady
	// A starting node must see every leader first, since its readiness paces rolling restarts.
	status.ServesOtherShards = status.ServesOtherShards && wasReady && n.err == nil && !n.isDiskFull.Load()
	n.status.Store(&publishedStatus{status, time.Now(), wasReady})
}

func (n *Node) refuseInput() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.isClosed = true
	n.wakeup.Notify()
}

func (n *Node) failRemainingInput() {
	n.refuseInput()
	n.core.Close()
	n.processInbox()
	for task := n.takeTask(); task != nil; task = n.takeTask() {
		task()
	}
	n.publishStatus()
}

// Done returns a channel that closes when the node has stopped.
func (n *Node) Done() <-chan struct{} { return n.done }

// Err returns nil while the node runs, then [ErrClosed] or the failure that stopped it.
func (n *Node) Err() error {
	select {
	case <-n.done:
		return n.err
	default:
		return nil
	}
}

// Close stops the node and fails pending requests. It must not be called from a
// callback. Call [Node.Drain] first to spare the cluster an election timeout.
func (n *Node) Close() error { return n.closeOnce() }

func (n *Node) stopAndWait() error {
	n.refuseInput()
	n.Start()
	<-n.done
	select {
	case err := <-n.storeClosed:
		return err
	case <-time.After(closeTimeout):
		return errors.New("replication: the log is still open because the disk is stalled")
	}
}
