package acceptance

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/client"
	"github.com/galewright/galewright/internal/wire"
)

func TestTokenExpiresDuringOutage(t *testing.T) {
	t.Parallel()
	const lifetime = 3 * time.Second
	c := startCall(t, callOptions{tokenLifetime: lifetime})
	c.startBlackout()
	offlineAt := time.Now()
	waitUntil(t, "the token has expired", func() bool { return time.Since(offlineAt) > lifetime })
	c.changeFieldAddress()
	c.blockPaths(0)
	c.field.sendFile("report.bin", smallFileSize).waitForCompletion()
	c.waitForStatus(client.Healthy)
	require.True(t, c.field.messages.contains(offlineAt, func(message *wire.ServerMessage) bool {
		return message.Error.GetCode() == wire.ErrorCode_TOKEN_EXPIRED
	}))
	require.EqualValues(t, 1, c.inspectSession().State.Field.Peer.Generation)
}

func TestSessionEndsWhilePeerIsAbsent(t *testing.T) {
	t.Parallel()
	absences := map[string]struct{ begin, end func(*call) }{
		"offline": {(*call).startBlackout, func(c *call) { c.blockPaths(0) }},
		"suspended": {
			func(c *call) {
				c.field.setSuspended(true)
				waitUntil(
					c.t, "the expert is recovering",
					func() bool { return c.expert.GetStatus().Status == client.Recovering },
				)
			},
			func(c *call) { c.field.setSuspended(false) },
		},
		"crashed": {func(c *call) { c.field.crash() }, func(c *call) { c.field.startInstance() }},
	}
	endings := map[client.Reason]func(*call) error{
		client.ReasonUserLeft: func(c *call) error { return c.expert.Leave() },
		client.ReasonOperatorEnded: func(c *call) error {
			return c.cluster.Signaling[0].EndSession(c.t.Context(), c.id)
		},
	}
	for name, absence := range absences {
		for reason, endSession := range endings {
			t.Run(name+" "+reason.String(), func(t *testing.T) {
				t.Parallel()
				c := startCall(t, callOptions{})
				report := c.field.sendFile("report.bin", endlessFileSize)
				report.waitForSave()
				absence.begin(c)
				require.NoError(t, endSession(c))
				waitUntil(t, "the expert stops", c.expert.hasEnded)
				epoch := c.getEpoch()

				absence.end(c)
				waitUntil(t, "the field peer stops", c.field.hasEnded)
				for _, p := range c.listPeers() {
					require.Equal(t, client.Status{Status: client.Ended, Reason: reason}, p.GetStatus())
				}
				require.Equal(t, client.Ended, c.getServerStatus())
				require.Empty(t, c.listAttemptsAfter(epoch))
				require.NotEqual(t, client.TransferCompleted, report.waitForEnd())
			})
		}
	}
}
