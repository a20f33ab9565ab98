package acceptance

import (
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/client"
	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
	"github.com/galewright/galewright/internal/harness/localcluster"
	"github.com/galewright/galewright/internal/peer/transport/udp"
	"github.com/galewright/galewright/internal/wire"
)

func getAllocationCount(stats localcluster.Stats) int64 { return stats.AllocationCount }
func getAdmissionCount(stats localcluster.Stats) int64  { return stats.AdmissionCount }

// filteredNetwork drops the incoming datagrams that shouldDrop selects.
type filteredNetwork struct {
	client.Network
	shouldDrop func(packet []byte, source netip.AddrPort) bool
}

func (n filteredNetwork) ListenUDP(local netip.Addr, receive client.UDPReceiver) (client.UDPSocket, error) {
	return n.Network.ListenUDP(local, func(packet []byte, source netip.AddrPort) {
		if !n.shouldDrop(packet, source) {
			receive(packet, source)
		}
	})
}

func TestSmallProbesDoNotMoveSessionBackToDirect(t *testing.T) {
	runOnTransports(t, func(t *testing.T, options callOptions) {
		var payloadBlocked atomic.Bool
		// The limit passes probes, and is below the smallest MTU to which the data plane adapts.
		const maxPacketSize = 300
		options.wrapNetwork = func(sockets client.Network) client.Network {
			return filteredNetwork{sockets, func(packet []byte, source netip.AddrPort) bool {
				return payloadBlocked.Load() && len(packet) > maxPacketSize &&
					classifyAddress(sharedCluster, source) == scenario.PathDirect
			}}
		}
		c := startCall(t, options)
		payloadBlocked.Store(true)
		c.waitForHealthyPath(client.PathRelay)

		epoch, relayedAt := c.getEpoch(), time.Now()
		waitUntil(t, "the direct path has carried probes for 10 s", func() bool {
			return c.expert.arrivals.contains(relayedAt.Add(10*time.Second), func(a arrival) bool {
				return a.path.config.Kind == client.PathDirect
			})
		})
		require.Empty(t, c.listAttemptsAfter(epoch))
		c.requireMovingPicture(relayedAt)
	})
}

// The test runs alone, because its calls need as much CPU as all parallel tests together.
func TestAllocationsReturnToZero(t *testing.T) {
	// One session may not create paths at a higher rate.
	const callCount, recoveriesPerCall = 34, 3
	cluster := startCluster(t, localcluster.Settings{})
	var calls []*call
	for range callCount {
		calls = append(calls, connectCall(t, callOptions{
			cluster: cluster, newTransport: udp.New,
			tuning: client.Tuning{DisableStandby: true}, prepareInstance: blockDirectRoute,
		}))
	}
	for range recoveriesPerCall {
		for _, c := range calls {
			c.waitForHealthyPath(client.PathRelay)
		}
		calls[0].waitForLadderReset()
		epochs := map[*call]uint64{}
		for _, c := range calls {
			epochs[c] = c.getEpoch()
			c.silencePaths(client.PathRelay)
		}
		for c, epoch := range epochs {
			require.Contains(t, c.waitForRecovery(epoch), wire.Step_RELAY_FALLBACK)
		}
	}
	waitUntil(
		t, "each call has one allocation",
		func() bool { return sumStats(t, cluster.Relays, getAllocationCount) == callCount },
	)

	for _, c := range calls {
		c.expert.crash() // The expert holds the allocation, and never deletes it.
		require.NoError(t, c.field.Leave())
	}
	waitUntil(t, "no allocation is left", func() bool { return sumStats(t, cluster.Relays, getAllocationCount) == 0 })
}

func blockDirectRoute(i *instance, _ *client.Config) {
	i.host.ChangeLinks(func(state *scenario.LinkState) { state.Blocked[scenario.Up] = scenario.PathDirect })
}

// getActiveRelay returns the name of the relay that carries the call.
func (c *call) getActiveRelay() string {
	activePath := c.inspectSession().State.Grant.ActivePath
	for _, message := range c.expert.messages.listAll() {
		for _, config := range message.Update.GetPathConfigs() {
			if config.Id == activePath {
				return config.RelayId
			}
		}
	}
	return ""
}

func TestDrainMovesSessionsWithoutStall(t *testing.T) {
	const callCount, admissionsPerSecond = 6, 2
	runOnTransports(t, func(t *testing.T, options callOptions) {
		cluster := startCluster(t, localcluster.Settings{AdmissionPerSecond: admissionsPerSecond})
		drained, remaining := cluster.Relays[0], cluster.Relays[1]
		require.NoError(t, remaining.Kill(t.Context()))
		options.cluster, options.prepareInstance = cluster, blockDirectRoute
		reports := map[*call]*file{}
		for range callCount {
			reports[connectCall(t, options)] = nil
		}
		for c := range reports {
			c.waitForHealthyPath(client.PathRelay)
			require.Equal(t, drained.Name, c.getActiveRelay())
		}
		// A call may get its standby on the remaining relay as soon as that is up, before the drain.
		admissionsBeforeRestart := sumStats(t, cluster.Signaling, getAdmissionCount)
		require.NoError(t, remaining.Restart(t.Context()))
		require.NoError(t, remaining.WaitUntilReady(t.Context()))
		for c := range reports {
			reports[c] = c.field.sendFile("report.bin", mediumFileSize)
		}

		drainedAt, admissionsBefore := time.Now(), sumStats(t, cluster.Signaling, getAdmissionCount)
		require.NoError(t, drained.Drain(t.Context()))
		admissionsAfter := sumStats(t, cluster.Signaling, getAdmissionCount)
		require.GreaterOrEqual(t, admissionsAfter-admissionsBeforeRestart, int64(callCount))
		require.LessOrEqual(t, float64(admissionsAfter-admissionsBefore-1), admissionsPerSecond*time.Since(drainedAt).Seconds())
		for c, report := range reports {
			report.waitForCompletion()
			require.Equal(t, remaining.Name, c.getActiveRelay())
			c.requireStatuses(drainedAt, client.Healthy)
			c.requireMovingPicture(drainedAt)
		}
	})
}

// The relays of these tests serve no TURN over plain TCP, so only TLS remains.

func TestBlockedUDPFromStart(t *testing.T) {
	runOnTransports(t, func(t *testing.T, options callOptions) {
		options.prepareInstance = func(i *instance, _ *client.Config) { i.host.SetUDPBlocked(i.side == scenario.Field) }
		startCall(t, options).requireRelayedVideoAndFiles()
	})
}

func TestBlockedUDPMidCall(t *testing.T) {
	runOnTransports(t, func(t *testing.T, options callOptions) {
		c := startCall(t, options)
		c.recoverFrom(func() { c.field.host.SetUDPBlocked(true) })
		c.requireRelayedVideoAndFiles()
	})
}

func (c *call) requireRelayedVideoAndFiles() {
	c.waitForHealthyPath(client.PathRelay)
	since := time.Now()
	for _, p := range c.listPeers() {
		p.sendFile(string(p.side)+".bin", smallFileSize).waitForCompletion()
	}
	c.requireMovingPicture(since)
}
