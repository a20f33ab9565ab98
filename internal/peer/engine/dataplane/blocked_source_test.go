package dataplane_test

import (
	"testing"
	"time"

	"github.com/galewright/galewright/internal/peer/engine/transfer"
	"github.com/galewright/galewright/internal/wire"
)

func TestReadThatNeverReturnsFailsTheTransfer(t *testing.T) {
	session, id := startTransfer(t, testFileSize)
	session.field.diskDelay = 1000 * time.Hour
	session.RunFor(transfer.DiskTimeout - time.Second)
	session.waitForState(id, wire.TransferState_TRANSFER_ACTIVE, 0)
	session.waitForFailure(id, "has not returned")
}
