package dataplane_test

import (
	"syscall"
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

func TestWriteThatNeverReturnsFailsTheTransfer(t *testing.T) {
	session, id := startTransfer(t, testFileSize)
	session.expert.diskDelay = 1000 * time.Hour
	session.RunFor(transfer.DiskTimeout - time.Second)
	session.waitForState(id, wire.TransferState_TRANSFER_ACTIVE, 0)
	session.waitForFailure(id, "has not returned")
}

func TestUnreadableSourcesHoldBackNoOtherAndFailTogether(t *testing.T) {
	for _, isUrgent := range []bool{false, true} {
		simulation := newSimulation(t, 1)
		session := simulation.newSession(simulation.newUplink(cellularLink))
		unreadable := make([]wire.TransferID, 70)
		for index := range unreadable {
			unreadable[index] = session.sendFile(session.field, 1000, scaledChunkSize)
			session.field.sources[unreadable[index]].openError = syscall.EIO
		}
		if isUrgent {
			session.field.plane.GetTransfers().MarkUrgent(unreadable[0])
		}
		session.waitForIdenticalFile(session.field, session.sendFile(session.field, 100_000, scaledChunkSize), time.Minute)
		session.RunFor(transfer.DiskTimeout)
		for _, id := range unreadable {
			session.waitForFailure(id, "disk operations failed")
		}
	}
}
