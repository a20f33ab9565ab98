package dataplane_test

import (
	"testing"
	"time"

	"github.com/galewright/galewright/internal/wire"
)

func TestSegmentsThatACrashedReceiverLostAreCountedOnce(t *testing.T) {
	const size = 80 * wire.ChunkSize
	session, id := startTransfer(t, size)
	for range 3 {
		session.RunFor(700 * time.Millisecond)
		session.crashPeer(session.expert)
	}
	session.waitForIdenticalFile(session.field, id, time.Minute)
	if acknowledged := session.field.plane.GetTransfers().Sender.GetUniqueBytes(); acknowledged > size {
		t.Errorf("%d bytes are acknowledged, expected at most %d", acknowledged, size)
	}
}
