package mesh

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/testsupport"
)

func TestFirstMessageAfterAnAddressChangeReachesTheNewAddress(t *testing.T) {
	shareClusterID := func(config *Config) { config.ClusterID = t.Name() }
	sender, replaced := startPair(t, shareClusterID)
	_, replacement := startPair(t, shareClusterID)
	for _, receiver := range []endpoint{replaced, replacement, replacement, replaced} {
		sender.SetAddress(2, receiver.config.Listener.Addr().String())
		require.True(t, sender.Send(2, testChannel, nil))
		testsupport.WaitUntil(t, "the message arrives", func() bool {
			return len(replaced.received)+len(replacement.received) > 0
		})
		require.Len(t, receiver.received, 1, "the message went to the previous address")
		<-receiver.received
	}
	require.EqualValues(t, 3, sender.Stats().OpenedConnections, "an unchanged address must keep its connection")
}

func TestSendToAddressReachesOnlyTheSecondProcessOfANode(t *testing.T) {
	shareClusterID := func(config *Config) { config.ClusterID = t.Name() }
	sender, current := startPair(t, shareClusterID)
	_, replaced := startPair(t, shareClusterID)
	testsupport.WaitUntil(t, "both processes have a message", func() bool {
		sender.SendToAddress(2, replaced.config.Listener.Addr().String(), testChannel, []byte("replaced"))
		sender.Send(2, testChannel, []byte("current"))
		return len(replaced.received) > 0 && len(current.received) > 0
	})
	require.Equal(t, message{1, []byte("replaced")}, <-replaced.received)
	require.Equal(t, message{1, []byte("current")}, <-current.received)
}
