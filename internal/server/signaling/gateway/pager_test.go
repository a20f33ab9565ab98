package gateway

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/server/signaling/nodewire"
	"github.com/galewright/galewright/internal/wire"
)

func (f *fixture) connectPagedPeer(cursor *wire.TransferCursor) *fakePeer {
	p := f.connectPeer()
	p.socket.pager, p.received = &pager{resumeCursor: cursor}, nil
	return p
}

// deliverRecords delivers an update of the session whose transfer of each index has that element of versions.
func (p *fakePeer) deliverRecords(versions []uint64, baseVersion, version uint64) {
	update := &wire.Update{BaseVersion: baseVersion, Version: version}
	for index, recordVersion := range versions {
		if recordVersion > baseVersion {
			file := &wire.FileInfo{Metadata: make([]byte, 1000)}
			update.Transfers = append(update.Transfers, &wire.Transfer{Id: uint64(index), Version: recordVersion, File: file})
		}
	}
	p.fixture.HandleDelivery(firstLeader, &nodewire.Delivery{SocketId: p.socket.id, Message: &wire.ServerMessage{Update: update}})
}

func TestPagesHaveEachRecordOnceThroughChangesAndNewSockets(t *testing.T) {
	for seed := range uint64(200) {
		random, f := rand.New(rand.NewPCG(seed, 0)), newFixture(t, Config{})
		versions, version := make([]uint64, 100), uint64(5)
		for index := range versions {
			versions[index] = 1 + random.Uint64N(version)
		}
		var p *fakePeer
		var cursor *wire.TransferCursor
		var recordCount uint64
		receivedVersions := make([]uint64, len(versions))
		for {
			switch event := random.IntN(10); {
			case p == nil || event == 0:
				p, recordCount = f.connectPagedPeer(cursor), 0
				fallthrough
			case event == 1:
				p.deliverRecords(versions, 0, version)
			case event == 2:
				version++
				versions[random.IntN(len(versions))], versions[cursor.GetTransferId()] = version, version
				p.deliverRecords(versions, version-1, version)
			}
			message := p.received[0]
			p.received = p.received[1:]
			for _, record := range message.Update.GetTransfers() {
				require.Greater(t, record.Version, receivedVersions[record.Id], "seed %d", seed)
				receivedVersions[record.Id] = record.Version
				recordCount++
			}
			if message.Page.GetCursor() != nil {
				cursor = message.Page.Cursor
			} else if message.Page == nil {
				for index, expected := range versions {
					require.True(t, expected > message.Update.Version || receivedVersions[index] == expected, "seed %d", seed)
				}
				break
			}
			p.sendMessage(&wire.ClientMessage{ReceivedRecordCount: recordCount})
		}
	}
}

func TestRecordsThatAPeerDoesNotAcknowledgeAreReleased(t *testing.T) {
	f := newFixture(t, Config{})
	p := f.connectPagedPeer(nil)
	p.deliverRecords(slices.Repeat([]uint64{1}, 100), 0, 1)
	require.Less(t, len(p.received), 2*pagesPerWindow)
	for range 2 * idleTimeout / wire.ReportInterval {
		f.advanceTime(wire.ReportInterval)
		p.sendMessage(&wire.ClientMessage{})
	}
	require.True(t, p.isClosed)
}
