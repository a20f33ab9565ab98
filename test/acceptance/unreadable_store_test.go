package acceptance

import (
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/client"
	"github.com/galewright/galewright/internal/wire"
)

// unreadableStore fails each opening while isUnreadable is true.
type unreadableStore struct {
	client.Store
	isUnreadable *atomic.Bool
}

func (s unreadableStore) OpenSession(sessionID string, role client.Role) (client.StoreSession, error) {
	if s.isUnreadable.Load() {
		return nil, syscall.EIO
	}
	return s.Store.OpenSession(sessionID, role)
}

// startHeldTransfers restarts the expert on an unreadable store, with a partly saved file in each direction.
func startHeldTransfers(t *testing.T) (c *call, files []*file, isUnreadable *atomic.Bool) {
	c, isUnreadable = startCall(t, callOptions{}), new(atomic.Bool)
	files = []*file{c.field.sendFile("up.bin", 2*mediumFileSize), c.expert.sendFile("down.bin", 2*mediumFileSize)}
	for _, sent := range files {
		sent.waitForSave()
	}
	c.prepareInstance = func(_ *instance, config *client.Config) {
		config.Store, config.UnattendedChoices = unreadableStore{config.Store, isUnreadable}, &client.MediaChoices{}
	}
	isUnreadable.Store(true)
	c.expert.restart()
	waitForHeldTransfers(c, files)
	return c, files, isUnreadable
}

func waitForHeldTransfers(c *call, files []*file) {
	c.t.Helper()
	c.waitForFrames(15)
	c.waitForReason(client.ReasonStorageBackpressure)
	for _, sent := range files {
		require.Equal(c.t, wire.TransferState_TRANSFER_ACTIVE, sent.readRecord().State)
	}
}

func TestUnreadableStoreHoldsItsFilesUntilItOpens(t *testing.T) {
	t.Parallel()
	c, files, isUnreadable := startHeldTransfers(t)
	// A second such instance must not make the registry forget the store either.
	c.expert.restart()
	waitForHeldTransfers(c, files)
	saved, heldAt := wire.Ranges(files[0].readRecord().Saved), time.Now()
	later := c.field.sendFile("later.bin", 1000)

	isUnreadable.Store(false)
	for _, sent := range append(files, later) {
		sent.waitForCompletion()
	}
	require.Equal(t, saved, saved.Subtract(files[0].listSentChunks(heldAt)), "saved chunks, less the resent ones")
	c.expert.sendFile("reply.bin", 1000).waitForCompletion()
	c.requireStatuses(heldAt, client.Healthy)
}

func TestSuccessorOfAnInstanceWithAnUnreadableStoreResumesItsFiles(t *testing.T) {
	t.Parallel()
	c, files, isUnreadable := startHeldTransfers(t)
	c.expert.crash()
	isUnreadable.Store(false)
	c.expert.startInstance()
	for _, sent := range files {
		sent.waitForCompletion()
	}
}
