package acceptance

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/client"
	"github.com/galewright/galewright/internal/wire/token"
)

func TestOnlyAProgramThatStopsItselfIsAbsent(t *testing.T) {
	t.Parallel()
	for signal, expected := range map[os.Signal]client.Reason{
		os.Interrupt: client.ReasonPeerAbsent, os.Kill: client.ReasonConnectionClosed,
	} {
		s := newCommandSession(t, sharedCluster)
		receiver := s.startReceiver()
		field := s.connectPeer(token.RoleField, client.Config{})
		waitUntil(t, "the call works", func() bool { return field.GetStatus().Status == client.Healthy })
		require.NoError(t, receiver.command.Process.Signal(signal))
		waitUntil(t, "the reason is "+expected.String(), func() bool { return field.GetStatus().Reason == expected })
	}
}
