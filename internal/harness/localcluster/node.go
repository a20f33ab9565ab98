package localcluster

import (
	"context"
	"encoding/json"
	"fmt"
	"net/rpc"
	"sync"
	"time"

	"github.com/galewright/galewright/internal/harness/subprocess"
)

// supervisorCallTimeout ends a call to a machine that has become unreachable.
const supervisorCallTimeout = nodeCallTimeout + 10*time.Second

var errSupervisorSilent = fmt.Errorf("its supervisor has not answered for %s", supervisorCallTimeout)

// Kind is a kind of node, and the start of its name.
type Kind string

const (
	kindSignaling Kind = "signaling"
	kindRelay     Kind = "relay"
	kindSFU       Kind = "sfu"
)

// Node controls one node. Its methods are safe for concurrent use.
type Node struct {
	Name           string
	IsRelay, IsSFU bool
	// Index is the position in [Cluster.Signaling], [Cluster.Relays] or [Cluster.SFUs].
	Index    int
	Endpoint Endpoint

	kind       Kind
	cluster    *Cluster
	supervisor *rpc.Client

	// faultMutex serializes faults and protects running.
	faultMutex sync.Mutex
	// running is false while the node is killed or paused.
	running bool
}

// Stats are the gauges of a node, and its counters since its process started.
type Stats struct {
	subprocess.Usage
	// LiveHeapBytes is the size of the Go heap that the latest garbage collection marked.
	LiveHeapBytes int64
	// ProcessID changes when the node restarts, and its counters with it.
	ProcessID int
	Ready     bool
	// SentBytes is nominal at a relay.
	SentBytes int64
	// Counters describes the work that the node has done.
	Counters Counters

	// Signaling nodes only.
	Balanced                                bool
	AdmissionCount, ResumeCount, QueueDepth int64
	// SFUs only.
	LegCount int
	// Relays only. DroppedPacketCount counts packets over the egress limit.
	PathCount, AllocationCount, DroppedPacketCount int64
}

func formatNodeName(kind Kind, index int) string { return fmt.Sprint(kind, "-", index+1) }

// GetURL returns the WebSocket URL of a signaling node, the TURN URL of a relay, or the admin URL of an SFU.
func (n *Node) GetURL() string {
	if n.kind == kindSFU {
		return n.GetAdminURL()
	}
	if n.IsRelay {
		return "turn:" + n.Endpoint.getAddress(clientPort).String()
	}
	return n.Endpoint.getClientURL(n.cluster.settings)
}

// GetAdminURL returns the root of the node's admin listener.
func (n *Node) GetAdminURL() string { return "http://" + n.Endpoint.getAddress(adminPort).String() }

// Kill ends the node's process, which loses its memory and its unsynced writes.
// The kernel resets its connections. For a silent crash, call Pause, and Kill
// only just before Restart.
func (n *Node) Kill(ctx context.Context) error {
	n.faultMutex.Lock()
	defer n.faultMutex.Unlock()
	n.running = false
	return n.callSupervisor(ctx, "Kill", subprocess.Empty{})
}

// Restart starts a killed node from its disk, on the same addresses.
func (n *Node) Restart(ctx context.Context) error {
	n.faultMutex.Lock()
	defer n.faultMutex.Unlock()
	n.running = true
	return n.callSupervisor(ctx, "Start", NodeSpec{
		Settings: n.cluster.settings, Manifest: n.cluster.manifest,
		Kind: n.kind, Index: n.Index, Losses: n.cluster.listLosses(n),
	})
}

// Pause stops the node's process, which keeps its memory.
func (n *Node) Pause(ctx context.Context) error {
	n.faultMutex.Lock()
	defer n.faultMutex.Unlock()
	n.running = false
	return n.callSupervisor(ctx, "SetPaused", true)
}

// Resume continues a paused node.
func (n *Node) Resume(ctx context.Context) error {
	n.faultMutex.Lock()
	n.running = true
	err := n.callSupervisor(ctx, "SetPaused", false)
	n.faultMutex.Unlock()
	if err != nil {
		return err
	}
	return n.pushLosses(ctx)
}

// CheckProcess fails if the node's process has exited without Kill, or its supervisor is gone.
func (n *Node) CheckProcess(ctx context.Context) error {
	return n.callSupervisor(ctx, "CheckProcess", subprocess.Empty{})
}

// GetStats fails if the node is killed or paused.
func (n *Node) GetStats(ctx context.Context) (Stats, error) {
	return callHarness[Stats](ctx, n, "GetStats", subprocess.Empty{})
}

// WaitUntilReady waits until a signaling node can serve sessions, or a relay is
// connected to every signaling node.
func (n *Node) WaitUntilReady(ctx context.Context) error {
	return n.waitForStats(ctx, func(stats Stats) bool { return stats.Ready })
}

// waitUntilBalanced waits until the replicas of a new cluster have moved to span its regions.
func (n *Node) waitUntilBalanced(ctx context.Context) error {
	return n.waitForStats(ctx, func(stats Stats) bool { return n.kind != kindSignaling || n.Endpoint.Region == 0 || stats.Balanced })
}

func (n *Node) waitForStats(ctx context.Context, isReady func(Stats) bool) error {
	ctx, cancel := context.WithTimeoutCause(ctx, readyTimeout, fmt.Errorf("not ready after %s", readyTimeout))
	defer cancel()
	for {
		if stats, err := n.GetStats(ctx); err != nil || isReady(stats) {
			return err
		}
		time.Sleep(readyPollInterval)
	}
}

func (n *Node) callSupervisor(ctx context.Context, method string, argument any) error {
	ctx, cancel := context.WithTimeoutCause(ctx, supervisorCallTimeout, errSupervisorSilent)
	defer cancel()
	_, err := subprocess.Call[subprocess.Empty](ctx, n.supervisor, method, argument)
	return n.wrapError(err)
}

// callHarness calls a method of the node's process through its supervisor.
func callHarness[Reply any](ctx context.Context, n *Node, method string, argument any) (reply Reply, err error) {
	call := HarnessCall{Method: method}
	if call.Argument, err = json.Marshal(argument); err == nil {
		reply, err = subprocess.Call[Reply](ctx, n.supervisor, "ForwardCall", call)
	}
	return reply, n.wrapError(err)
}

func (n *Node) wrapError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s: %w", n.Name, err)
}
