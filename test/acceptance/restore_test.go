package acceptance

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"net/netip"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/client"
	models "github.com/galewright/galewright/internal/harness/loadtest/peer"
	"github.com/galewright/galewright/internal/harness/signalingtest"
	"github.com/galewright/galewright/internal/server/signaling"
	"github.com/galewright/galewright/internal/wire"
	"github.com/galewright/galewright/internal/wire/token"
)

// restorableCall is a session without video, on an in-process node that a test can replace.
type restorableCall struct {
	t       *testing.T
	id      string
	cluster atomic.Pointer[signalingtest.Cluster]
	nodeURL atomic.Pointer[string]
	// isForced sets AssumeDiskIntact in each later start of a node.
	isForced      bool
	field, expert *storedPeer
}

// storedPeer is one store, with its newest instance and the reports of all its instances.
type storedPeer struct {
	*client.Session
	call       *restorableCall
	role       token.Role
	directory  string
	tap        *dialerTap
	progresses eventLog[client.Progress]
	// fixedToken, if not empty, replaces the fresh tokens of the next instances.
	fixedToken string
	// handleProgress, if set, precedes the record of each report.
	handleProgress func(client.Progress)
}

func startRestorableCall(t *testing.T) *restorableCall {
	c := &restorableCall{t: t, id: rand.Text()}
	c.replaceCluster(nil)
	c.field, c.expert = c.addDevice(token.RoleField), c.addDevice(token.RoleExpert)
	c.waitUntilHealthy()
	return c
}

func (c *restorableCall) waitUntilHealthy() {
	waitUntil(c.t, "both peers are healthy", func() bool {
		return c.field.GetStatus().Status == client.Healthy && c.expert.GetStatus().Status == client.Healthy
	})
}

func (c *restorableCall) takeBackup() []byte {
	backup, err := c.cluster.Load().GetNode(1).BackUpShard(c.t.Context(), 0)
	require.NoError(c.t, err)
	return backup
}

// replaceCluster creates another session if backup is nil, so that no restore can follow.
func (c *restorableCall) replaceCluster(backup []byte) {
	previous := c.cluster.Load()
	startNode := func(config signaling.Config) (*signaling.Node, error) {
		config.AssumeDiskIntact = c.isForced
		return signaling.Start(config)
	}
	next := signalingtest.StartWith(c.t, startNode, 1, func(config *signaling.Config) {
		if config.ShardCount = 1; previous != nil {
			config.Keys = previous.Keys
		}
	})
	if backup != nil {
		require.NoError(c.t, next.GetNode(1).RestoreShard(c.t.Context(), 0, backup))
	} else if previous != nil {
		_, err := next.GetNode(1).CreateSession(c.t.Context(), "other")
		require.NoError(c.t, err)
	}
	next.StartRelay("relay")
	if previous != nil {
		next.Keys = previous.Keys
		require.NoError(c.t, previous.GetNode(1).Close())
	}
	c.cluster.Store(next)
	c.nodeURL.Store(new(next.GetURL(1)))
}

// DialSocket acts as a DNS name that follows the cluster.
func (c *restorableCall) DialSocket(ctx context.Context, _ string, local netip.Addr) (client.Socket, error) {
	return client.NewWebSocketDialer(nil, nil).DialSocket(ctx, *c.nodeURL.Load(), local)
}

func (c *restorableCall) addDevice(role token.Role) *storedPeer {
	p := &storedPeer{call: c, role: role, directory: c.t.TempDir()}
	p.startInstance()
	return p
}

func (p *storedPeer) startInstance() {
	t, cluster := p.call.t, p.call.cluster.Load()
	p.tap = &dialerTap{dialer: p.call}
	fixedToken := p.fixedToken
	session, err := client.Connect(t.Context(), client.Config{
		URLs: []string{cluster.GetURL(1)}, Token: func(context.Context) (string, error) {
			return cmp.Or(fixedToken, cluster.IssueToken(p.call.id, p.role, time.Now())), nil
		},
		Store: client.NewDirectoryStore(p.directory), Video: client.VideoConfig{Disabled: true}, Dialer: p.tap,
		Events: client.Events{TransferProgressed: func(progress client.Progress) {
			if p.handleProgress != nil {
				p.handleProgress(progress)
			}
			p.progresses.record(progress)
		}},
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, session.Close()) })
	p.Session = session
}

func (p *storedPeer) stopInstance() { require.NoError(p.call.t, p.Close()) }

func (p *storedPeer) waitForEnd(expected client.Reason) {
	waitUntil(p.call.t, "the session ends", func() bool { return isClosed(p.Done()) })
	require.Equal(p.call.t, expected, p.GetStatus().Reason)
}

func (p *storedPeer) commitMuted(muted bool) {
	t := p.call.t
	require.NoError(t, p.SetMuted(muted))
	waitUntil(t, "the store has the registry's confirmation", func() bool {
		var state wire.PeerState
		_, encoded := p.readState()
		return state.UnmarshalVT(encoded) == nil && len(state.PendingActions) == 0
	})
}

func (c *restorableCall) writeSource(name string, size int64) string {
	return (&commandSession{t: c.t, sourceDirectory: c.t.TempDir()}).writeSource(name, size)
}

// listOutcomes returns the distinct terminal states that the store's instances have reported for a transfer.
func (p *storedPeer) listOutcomes(id client.TransferID) (states []client.TransferState) {
	for _, progress := range p.progresses.listAll() {
		if progress.ID == id && progress.State.IsTerminal() {
			states = append(states, progress.State)
		}
	}
	return slices.Compact(states)
}

// sendUntil starts a transfer, and returns once the receiver proposes state, which the registry does not get.
func (c *restorableCall) sendUntil(state wire.TransferState, path string) client.TransferID {
	var isProposed atomic.Bool
	c.expert.tap.requestFilter.setRule(func(request *wire.Request) bool {
		matches := slices.ContainsFunc(request.GetChangeTransfers().GetChanges(),
			func(change *wire.TransferChange) bool { return change.State == state })
		isProposed.CompareAndSwap(false, matches)
		return matches
	})
	id, err := c.field.SendFile(path)
	require.NoError(c.t, err)
	waitUntil(c.t, "the receiver proposes "+state.String(), isProposed.Load)
	return id
}

// runOnRestarts runs test twice. interruptPeers calls action while the peers run, or else between two instances.
func runOnRestarts(t *testing.T, test func(c *restorableCall, interruptPeers func(action func()))) {
	t.Run("running", func(t *testing.T) {
		t.Parallel()
		test(startRestorableCall(t), func(action func()) { action() })
	})
	t.Run("restarted", func(t *testing.T) {
		t.Parallel()
		c := startRestorableCall(t)
		test(c, c.restartPeersAround)
	})
}

func (c *restorableCall) restartPeersAround(action func()) {
	c.field.stopInstance()
	c.expert.stopInstance()
	action()
	c.field.startInstance()
	c.expert.startInstance()
}

// waitForLastingEnd also starts both stores once more, so that they get the final records again.
func (c *restorableCall) waitForLastingEnd(expected client.Reason) {
	for _, p := range []*storedPeer{c.field, c.expert} {
		p.waitForEnd(expected)
		p.startInstance()
		p.waitForEnd(expected)
	}
}

var onlyCompleted = []client.TransferState{client.TransferCompleted}

func TestRestoreThatLosesAnUnmuteEndsTheSession(t *testing.T) {
	t.Parallel()
	runOnRestarts(t, func(c *restorableCall, interruptPeers func(func())) {
		c.expert.commitMuted(true)
		backup := c.takeBackup()
		c.expert.commitMuted(false)
		interruptPeers(func() { c.replaceCluster(backup) })
		c.waitForLastingEnd(client.ReasonRegistryRolledBack)
	})
}

func TestLostUnmuteDoesNotUndoLaterMuteOnAnotherDevice(t *testing.T) {
	t.Parallel()
	c := startRestorableCall(t)
	c.expert.commitMuted(true)
	c.field.stopInstance()
	backup := c.takeBackup()
	c.expert.commitMuted(false)
	other := c.addDevice(token.RoleExpert)
	other.commitMuted(true)
	other.stopInstance()
	c.expert.stopInstance()
	c.replaceCluster(backup)
	c.expert.startInstance()
	c.expert.waitForEnd(client.ReasonRegistryRolledBack)
}

func TestRestoreContinuesSessionOfPeersThatStoredNoLostCommit(t *testing.T) {
	t.Parallel()
	c := startRestorableCall(t)
	id := c.sendUntil(wire.TransferState_TRANSFER_FINALIZING, c.writeSource("scan.bin", smallFileSize))
	c.restartPeersAround(func() { c.replaceCluster(c.takeBackup()) })
	c.waitUntilHealthy()
	waitUntil(t, "the transfer ends", func() bool { return c.field.listOutcomes(id) != nil })
	require.Equal(t, onlyCompleted, c.field.listOutcomes(id))
}

func TestCompletedTransferStaysCompletedAfterRestore(t *testing.T) {
	t.Parallel()
	runOnRestarts(t, func(c *restorableCall, interruptPeers func(func())) {
		id := c.sendUntil(wire.TransferState_TRANSFER_FINALIZING, c.writeSource("scan.bin", smallFileSize))
		backup := c.takeBackup()
		c.expert.stopInstance()
		c.expert.startInstance()
		waitUntil(c.t, "the transfer ends", func() bool {
			return c.field.listOutcomes(id) != nil && c.expert.listOutcomes(id) != nil
		})
		interruptPeers(func() { c.replaceCluster(backup) })
		c.waitForLastingEnd(client.ReasonRegistryRolledBack)
		require.Equal(c.t, onlyCompleted, c.field.listOutcomes(id))
		require.Equal(c.t, onlyCompleted, c.expert.listOutcomes(id))
		c.requireRecordState(wire.TransferState_TRANSFER_COMPLETED)
	})
}

func TestPublishedFileIsCompletedWithoutTheLastCommit(t *testing.T) {
	t.Parallel()
	for reason, endSession := range map[client.Reason]func(*restorableCall){
		client.ReasonUserLeft: func(c *restorableCall) {
			if isClosed(c.field.Done()) {
				c.field.startInstance()
			}
			require.NoError(c.t, c.field.Leave())
			c.field.waitForEnd(client.ReasonUserLeft)
		},
		client.ReasonRegistryRolledBack: func(c *restorableCall) {
			backup := c.takeBackup()
			c.field.startInstance()
			c.field.commitMuted(true)
			c.replaceCluster(backup)
			c.field.waitForEnd(client.ReasonRegistryRolledBack)
		},
	} {
		for name, size := range map[string]int64{"empty.bin": 0, "scan.bin": smallFileSize} {
			t.Run(reason.String()+"/"+name, func(t *testing.T) {
				t.Parallel()
				runOnRestarts(t, func(c *restorableCall, interruptPeers func(func())) {
					id := c.sendUntil(wire.TransferState_TRANSFER_COMPLETED, c.writeSource(name, size))
					interruptPeers(func() { endSession(c) })
					c.waitForLastingEnd(reason)
					c.requireDelivery(id, name, size)
					c.requireRecordState(wire.TransferState_TRANSFER_COMPLETED)
					// The sender's earlier instance has failed the transfer if the receiver was away for long.
					c.field.startInstance()
					c.field.waitForEnd(reason)
					require.Equal(c.t, client.TransferCompleted, c.field.progresses.getLast().State)
				})
			})
		}
	}
}

func TestVerifiedFileIsWithheldWhenRegistryIsLost(t *testing.T) {
	t.Parallel()
	runOnRestarts(t, func(c *restorableCall, interruptPeers func(func())) {
		id := c.sendUntil(wire.TransferState_TRANSFER_FINALIZING, c.writeSource("scan.bin", smallFileSize))
		interruptPeers(func() { c.replaceCluster(nil) })
		c.waitForLastingEnd(client.ReasonExpired)
		require.Equal(c.t, []client.TransferState{client.TransferFailed}, c.expert.listOutcomes(id))
		require.Empty(c.t, listVisibleFiles(c.t, c.expert.directory))
		location := filepath.Join(c.expert.directory, ".galewright", "withheld", id.String(), "scan.bin")
		requireContent(c.t, models.NewContent(fmt.Sprint("scan.bin", smallFileSize), smallFileSize), location)
		require.Contains(c.t, c.field.progresses.getLast().Failure, "either complete or absent")
	})
}

func TestCancelledFileIsNotPublishedWhenRegistryIsLost(t *testing.T) {
	t.Parallel()
	runOnRestarts(t, func(c *restorableCall, interruptPeers func(func())) {
		id := c.sendUntil(wire.TransferState_TRANSFER_FINALIZING, c.writeSource("scan.bin", smallFileSize))
		require.NoError(c.t, c.cluster.Load().GetNode(1).Close())
		require.NoError(c.t, c.expert.CancelTransfer(id))
		interruptPeers(func() { c.replaceCluster(nil) })
		c.waitForLastingEnd(client.ReasonExpired)
		require.Equal(c.t, []client.TransferState{client.TransferFailed}, c.expert.listOutcomes(id))
		require.Empty(c.t, listVisibleFiles(c.t, c.expert.directory))
	})
}

func (c *restorableCall) requireRecordState(expected wire.TransferState) {
	detail, err := c.cluster.Load().GetNode(1).InspectSession(c.t.Context(), c.id)
	require.NoError(c.t, err)
	require.Equal(c.t, expected, detail.State.Transfers[0].State)
}

func (c *restorableCall) requireDelivery(id client.TransferID, name string, size int64) {
	require.Equal(c.t, onlyCompleted, c.expert.listOutcomes(id))
	location := filepath.Join(c.expert.directory, name)
	// Only the instance that publishes a file reports its location.
	reports := c.expert.progresses.listAll()
	index := slices.IndexFunc(reports, func(report client.Progress) bool { return report.State.IsTerminal() })
	require.Equal(c.t, location, reports[index].Location)
	requireContent(c.t, models.NewContent(fmt.Sprint(name, size), size), location)
	require.Len(c.t, listVisibleFiles(c.t, c.expert.directory), 1)
}
