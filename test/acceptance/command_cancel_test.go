package acceptance

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/client"
	"github.com/galewright/galewright/internal/wire/token"
)

func TestResumedSendReportsACancellationInsteadOfRepeatingTheFile(t *testing.T) {
	t.Parallel()
	s := newCommandSession(t, sharedCluster)
	path := s.writeSource("photo.jpg", 1000)
	s.interruptOffer(path)
	var progresses eventLog[client.Progress]
	receiver := s.connectPeer(token.RoleExpert, client.Config{
		Store: client.NewDirectoryStore(s.outputDirectory), Events: client.Events{TransferProgressed: progresses.record},
	})
	waitUntil(t, "the offer arrives", func() bool { return progresses.getLast().State == client.TransferActive })
	require.NoError(t, receiver.CancelTransfer(progresses.getLast().ID))
	waitUntil(t, "it is cancelled", func() bool { return progresses.getLast().State == client.TransferCancelled })

	s.startSender(path).requireExit(1, "cancelled photo.jpg")
	require.Empty(t, listVisibleFiles(t, s.outputDirectory))

	// The sender's user now knows of the cancellation, so a further command is a new choice.
	s.startSender(path).requireExit(0, "sent photo.jpg")
	s.requireReceived("photo.jpg", 1000)
}
