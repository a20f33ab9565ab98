package dataplane_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/peer/engine/dataplane/packet"
	"github.com/galewright/galewright/internal/wire"
)

// corruptSegments increments the byte at offset of the next count segments that sender sends.
func corruptSegments(sender *peer, offset, count int) {
	sender.session.hasCorruption = true
	sender.corruptPacket = func(body []byte) []byte {
		body = slices.Clone(body)
		_, records, err := packet.ParseHeader(body)
		for err == nil && len(records) > 0 {
			var kind packet.Kind
			var record []byte
			if kind, record, records, err = packet.ParseRecord(records); kind == packet.KindSegment && count > 0 {
				record[offset]++
				count--
			}
		}
		return body
	}
}

func TestWrongSegmentIsRepairedWithoutANewEpoch(t *testing.T) {
	for name, offset := range map[string]int{"transfer": 7, "chunk index": 9, "segment index": 10, "payload": 11} {
		t.Run(name, func(t *testing.T) {
			session, id := startTransfer(t, 30*wire.ChunkSize)
			corruptSegments(session.field, offset, 1)
			session.waitForIdenticalFile(session.field, id, 15*time.Second)
			require.EqualValues(t, 1, session.epoch)
		})
	}
}

func TestSenderThatDamagesEveryChunkFailsTheTransfer(t *testing.T) {
	session, id := startTransfer(t, 60*wire.ChunkSize)
	corruptSegments(session.field, 11, 1<<30)
	session.waitForFailure(id, "did not match their digests")
}
