package simulation

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/wire"
)

const (
	batchFileCount = 400
	// batchListSize is about the bytes of the batch's records with packet headers, which take a minute at 64 kbit/s.
	batchListSize = batchFileCount * 1250
	// batchListTimeout leaves the list a third of that link, which also carries the call.
	batchListTimeout = 3 * time.Minute
)

var narrowLink = impairment{Traffic: allTraffic, Rate: 64_000}

// startBatchSession returns a joined session without video, whose field peer has a satellite's round trip.
func startBatchSession() (*simulator, *session) {
	chosen := newSessionConfig(300*time.Millisecond, 5*time.Millisecond)
	chosen.metadataSize, chosen.isVideoDisabled = 1000, true
	sim := newSimulator(1, nil)
	sim.startCluster(config{nodeCount: 3, relayCount: 2})
	s := sim.addSession("s1", chosen, sim.newUplinks(chosen.fieldUplinks), sim.newUplinks(chosen.expertUplinks))
	s.startPeers()
	sim.RunFor(2 * joinDuration)
	return sim, s
}

func (p *peer) countTransfers(matches func(wire.TransferState) bool) (count int) {
	for _, progress := range p.getNewestInstance().transfers {
		if matches(progress.State) {
			count++
		}
	}
	return count
}

func (p *peer) hasBatchRecords() bool {
	return p.countTransfers(func(state wire.TransferState) bool { return state != 0 }) == batchFileCount
}

func (p *peer) offerBatch(t *testing.T) {
	for range batchFileCount {
		p.getNewestInstance().sendFile(maxChunkCount * chunkSize)
	}
	require.True(t, p.session.simulator.RunUntil(3*batchListTimeout, p.hasBatchRecords), "the offers are not committed")
}

func TestRestartedPeerRejoinsBeforeALargeBatchHasArrived(t *testing.T) {
	sim, s := startBatchSession()
	s.field.crashDevice(false)
	s.expert.offerBatch(t)
	s.field.impairLinks(bothDirections, narrowLink)
	s.field.ensureInstance()
	field, receivedSize := s.field.getNewestInstance(), s.field.counters.received[signalingTraffic]
	require.True(t, sim.RunUntil(15*time.Second, func() bool { return field.status.Status == wire.Status_HEALTHY }),
		"the call waits for the list of transfers")
	require.True(t, field.engine.IsLoadingTransfers())

	// No socket lasts for as long as the list takes.
	for range 6 {
		sim.RunUntil(batchListTimeout/6, s.field.hasBatchRecords)
		s.field.uplinks[0].generation++
	}
	require.True(t, s.field.hasBatchRecords())
	require.False(t, field.engine.IsLoadingTransfers())
	require.Less(t, s.field.counters.received[signalingTraffic]-receivedSize, int64(batchListSize*5/4))
}

func TestLargeBatchCrossesANarrowLinkOnOneSocket(t *testing.T) {
	sim, s := startBatchSession()
	s.field.impairLinks(bothDirections, narrowLink)
	sockets := slices.Collect(maps.Keys(s.field.getNewestInstance().sockets))
	s.expert.offerBatch(t)
	require.True(t, sim.RunUntil(batchListTimeout, s.field.hasBatchRecords))
	require.Equal(t, sockets, slices.Collect(maps.Keys(s.field.getNewestInstance().sockets)))
}

func TestSessionEndDoesNotWaitBehindALargeBatch(t *testing.T) {
	sim, s := startBatchSession()
	s.expert.crashDevice(false)
	s.field.offerBatch(t)
	s.field.impairLinks(bothDirections, narrowLink)
	s.field.impairLinks(bothDirections, impairment{Traffic: directTraffic | relayTraffic, Loss: 1})
	sim.RunFor(joinDuration)
	s.expert.ensureInstance()
	s.expert.getNewestInstance().applyAction(choiceKey{setting: wire.Setting_LEAVE}, true)
	field := s.field.getNewestInstance()
	sim.RunFor(3 * time.Second)
	require.Equal(t, wire.Status_ENDED, field.status.Status)
	require.True(t, sim.RunUntil(batchListTimeout, func() bool { return field.isStopped }))
	require.True(t, field.engine.HasSessionEnded())
	for _, record := range sim.cluster.readSession(s.id).Transfers {
		require.Equal(t, record.Failure, field.transfers[wire.TransferID(record.Id)].Failure)
	}
	require.Equal(t, batchFileCount, s.field.countTransfers(wire.TransferState.IsTerminal))
}
