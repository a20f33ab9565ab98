package acceptance

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/client"
	"github.com/galewright/galewright/internal/harness/localcluster"
	"github.com/galewright/galewright/internal/wire"
)

func getPathCount(stats localcluster.Stats) int64 { return stats.PathCount }

// startTicketPathCall returns a relayed call on a ticket path: no signaling node runs, and every relay has restarted.
func startTicketPathCall(t *testing.T) *call {
	cluster := startCluster(t, localcluster.Settings{})
	relayTLS, err := cluster.NewRelayTLS()
	require.NoError(t, err)
	c := startCall(t, callOptions{cluster: cluster, prepareInstance: func(i *instance, config *client.Config) {
		blockDirectRoute(i, config)
		// A custom Transport gets no ticket.
		config.Transport, config.TLS = nil, relayTLS
	}})
	for _, p := range c.listPeers() {
		waitUntil(t, "the peer has a ticket", func() bool {
			return p.messages.contains(time.Time{}, func(message *wire.ServerMessage) bool { return message.Ticket != nil })
		})
	}
	for _, node := range cluster.ListNodes() {
		require.NoError(t, node.Kill(t.Context()))
	}
	c.waitForStatus(client.Recovering)
	c.changeFieldAddress()
	for _, relay := range cluster.Relays {
		require.NoError(t, relay.Restart(t.Context()))
	}
	c.waitForFrames(30)
	require.Positive(t, sumStats(t, cluster.Relays, getPathCount))
	return c
}

func (c *call) restartSignaling() {
	for _, node := range c.cluster.Signaling {
		require.NoError(c.t, node.Restart(c.t.Context()))
	}
}

func TestTicketPathCarriesAFileThatIsSavedOnceTheNodesReturn(t *testing.T) {
	t.Parallel()
	c := startTicketPathCall(t)
	report := c.field.sendFile("report.bin", smallFileSize)
	c.waitForReason(client.ReasonRegistryUnavailable)
	waitUntil(t, "chunks have arrived", func() bool { return len(report.listDurableChunks()) > 0 })
	require.Empty(t, c.field.getProgress(report).Saved)
	c.restartSignaling()
	report.waitForCompletion()
	c.waitForStatus(client.Healthy)
}

// The peers are gone, so only the revocation can close the paths before the relay's timeout of a minute.
func TestEndOfSessionRevokesItsTicketPaths(t *testing.T) {
	t.Parallel()
	c := startTicketPathCall(t)
	for _, p := range c.listPeers() {
		p.setSuspended(true)
		defer p.setSuspended(false)
	}
	c.restartSignaling()
	waitUntil(t, "the session has ended", func() bool { return c.cluster.Signaling[0].EndSession(t.Context(), c.id) == nil })
	waitUntil(t, "the relays hold no path", func() bool { return sumStats(t, c.cluster.Relays, getPathCount) == 0 })
}
