package leader

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/server/replication/core"
	"github.com/galewright/galewright/internal/wire"
)

func TestDescriptionIsUnacknowledgedUntilItsCredentialsAreCommitted(t *testing.T) {
	const relayPath = 2
	f := newFixture(t, Policy{})
	field, expert := f.joinSession()
	sendDescription := func() {
		description := &wire.Description{Path: relayPath, Sequence: 1, IceUfrag: "ufrag", IcePassword: "password"}
		expert.sendMessage(&wire.ClientMessage{Signal: &wire.Signal{Descriptions: []*wire.Description{description}}})
	}
	sendAcknowledgement := func() {
		acknowledgement := &wire.Description{Path: relayPath, Sequence: 1}
		field.sendMessage(&wire.ClientMessage{Signal: &wire.Signal{Acknowledgements: []*wire.Description{acknowledgement}}})
	}
	isAcknowledged := func() bool {
		return slices.ContainsFunc(expert.signals, func(signal *wire.Signal) bool { return len(signal.Acknowledgements) > 0 })
	}
	f.proposeErr = core.ErrNotLeader
	sendDescription()
	require.Len(t, field.signals, 1)
	sendAcknowledgement()
	f.proposeErr = nil
	f.electLeader(sessionShard, 2)
	sendAcknowledgement()
	require.False(t, isAcknowledged())

	sendDescription()
	require.True(t, isAcknowledged())
	state := f.leaders[2].replicas[sessionShard].registry.GetSession(field.sessionID)
	require.Equal(t, "password", state.FindPlacement(relayPath).IcePassword)
}
