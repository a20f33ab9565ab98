package acceptance

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/client"
	"github.com/galewright/galewright/internal/wire"
)

func TestHangingUpAtTheLastByteCompletesTheFileEverywhere(t *testing.T) {
	t.Parallel()
	for name, endSession := range map[string]func(*restorableCall) error{
		"sender":   func(c *restorableCall) error { return c.field.Leave() },
		"receiver": func(c *restorableCall) error { return c.expert.Leave() },
		"API": func(c *restorableCall) error {
			_, err := c.cluster.Load().GetNode(1).EndSession(c.t.Context(), c.id)
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startRestorableCall(t)
			id := c.sendUntil(wire.TransferState_TRANSFER_COMPLETED, c.writeSource("scan.bin", smallFileSize))
			require.NoError(t, endSession(c))
			for _, p := range []*storedPeer{c.expert, c.field} {
				// An application may close its session as soon as it sees the end.
				waitUntil(t, "the peer sees the end", func() bool { return p.GetStatus().Status == client.Ended })
				if p == c.field || name == "receiver" {
					waitUntil(t, "the peer stops", func() bool { return isClosed(p.Done()) })
				}
				p.stopInstance()
				require.Equal(t, onlyCompleted, p.listOutcomes(id))
			}
			c.requireDelivery(id, "scan.bin", smallFileSize)
			c.requireRecordState(wire.TransferState_TRANSFER_COMPLETED)
		})
	}
}

// readState returns the path and content of the state file of the store's newest instance.
func (p *storedPeer) readState() (path string, content []byte) {
	paths, err := filepath.Glob(filepath.Join(p.directory, ".galewright", "*", "*", "state"))
	require.NoError(p.call.t, err)
	content, err = os.ReadFile(paths[0])
	require.NoError(p.call.t, err)
	return paths[0], content
}

// A crash inside a callback leaves the state that the callback saw.
func TestCrashDuringAReportLosesNoOutcomeAfterARestore(t *testing.T) {
	t.Parallel()
	for _, crashedState := range []client.TransferState{client.TransferActive, client.TransferCompleted} {
		t.Run(crashedState.String(), func(t *testing.T) {
			t.Parallel()
			c := startRestorableCall(t)
			backup := c.takeBackup()
			var stateAtCrash []byte
			c.expert.stopInstance()
			c.expert.handleProgress = func(progress client.Progress) {
				if progress.State == crashedState && stateAtCrash == nil {
					_, stateAtCrash = c.expert.readState()
				}
			}
			c.expert.startInstance()
			id, err := c.field.SendFile(c.writeSource("scan.bin", smallFileSize))
			require.NoError(t, err)
			waitUntil(t, "the transfer ends", func() bool { return c.expert.listOutcomes(id) != nil })
			c.expert.stopInstance()
			path, _ := c.expert.readState()
			require.NoError(t, os.WriteFile(path, stateAtCrash, 0o600))
			c.replaceCluster(backup)

			restarted := &storedPeer{call: c, role: c.expert.role, directory: c.expert.directory}
			restarted.startInstance()
			restarted.waitForEnd(client.ReasonRegistryRolledBack)
			require.Len(t, restarted.listOutcomes(id), 1)
			if crashedState == client.TransferCompleted {
				require.Equal(t, onlyCompleted, restarted.listOutcomes(id))
			}
		})
	}
}

func TestOfferReachesTheRegistryWithoutAReceiver(t *testing.T) {
	t.Parallel()
	c := startRestorableCall(t)
	c.expert.stopInstance()
	c.field.stopInstance()
	c.field.startInstance()
	_, err := c.field.SendFile(c.writeSource("scan.bin", smallFileSize))
	require.NoError(t, err)
	waitUntil(t, "the offer is committed", func() bool { return c.field.progresses.getLast().State == client.TransferActive })
	c.requireRecordState(wire.TransferState_TRANSFER_ACTIVE)
}

func TestSendOffersItsFilesBeforeAReceiverExists(t *testing.T) {
	t.Parallel()
	s := newCommandSession(t, sharedCluster)
	sender := s.startSender(s.writeSource("scan.bin", smallFileSize), "--end-session")
	waitUntil(t, "the offer is committed", func() bool {
		detail, err := s.cluster.Signaling[0].InspectSession(t.Context(), s.id)
		return err == nil && len(detail.GetState().GetTransfers()) == 1
	})
	s.startReceiver().requireExit(0, "received ")
	sender.requireExit(0, "sent scan.bin")
}
