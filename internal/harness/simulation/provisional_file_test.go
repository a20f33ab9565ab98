package simulation

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/wire"
)

const provisionalChunkCount = 3

func (p *peer) countPartialFiles() (count int) {
	for _, path := range p.getDisk().ListPaths() {
		if strings.HasSuffix(path, ".part") {
			count++
		}
	}
	return count
}

// sendWithoutRegistry stops all nodes, and sends fileCount files until the expert has stored their chunks.
func sendWithoutRegistry(t *testing.T, s *session, fileCount int) (startNodes func()) {
	sim := s.simulator
	sim.RunFor(joinDuration)
	for _, server := range sim.cluster.servers {
		server.stopProcess(true)
	}
	for range fileCount {
		s.field.getNewestInstance().sendFile(provisionalChunkCount * chunkSize)
	}
	sim.RunFor(time.Duration(2+fileCount) * 5 * time.Second)
	for _, file := range s.files {
		require.EqualValues(t, provisionalChunkCount, file.listDurableChunks(s.expert.getDisk()).CountChunks())
		require.Nil(t, file.hashReceivedFile(), "the file is published without a record")
		require.Zero(t, s.field.getNewestInstance().transfers[file.id].SavedBytes)
	}
	require.Empty(t, s.expert.getNewestInstance().transfers)
	require.Equal(t, wire.Reason_REGISTRY_UNAVAILABLE, s.field.getNewestInstance().status.Reason)
	return func() {
		for _, server := range sim.cluster.servers {
			server.Start()
		}
	}
}

func TestFilesOfferedWithoutARegistryAreStoredAndCompleteWithoutBeingSentAgain(t *testing.T) {
	runSession(t, func(sim *simulator, s *session) {
		const fileCount = 20
		startNodes := sendWithoutRegistry(t, s, fileCount)
		sentSize := s.field.counters.sent
		sim.RunFor(20 * time.Second)
		videoSize := s.field.counters.sent - sentSize
		startNodes()
		sim.RunFor(20 * time.Second)
		for _, file := range s.files {
			assertCompleted(t, file.id, s.field, s.expert)
		}
		assert.InDelta(t, 2*videoSize, s.field.counters.sent-sentSize, fileCount*provisionalChunkCount*wire.ChunkSize/10)
	})
}

func TestProvisionalFileThatIsCancelledIsRemovedAndNeverPublished(t *testing.T) {
	runSession(t, func(sim *simulator, s *session) {
		startNodes := sendWithoutRegistry(t, s, 1)
		s.field.getNewestInstance().applyAction(choiceKey{wire.Setting_CANCEL_TRANSFER, 1}, true)
		sim.RunFor(2 * time.Second)
		assert.Zero(t, s.expert.countPartialFiles())
		startNodes()
		sim.RunFor(20 * time.Second)
		assert.Equal(t, wire.TransferState_TRANSFER_CANCELLED, s.expert.getNewestInstance().transfers[1].State)
		assert.Nil(t, s.getFile(1).hashReceivedFile())
	})
}

func TestRestartedReceiverRemovesItsProvisionalFiles(t *testing.T) {
	runSession(t, func(sim *simulator, s *session) {
		startNodes := sendWithoutRegistry(t, s, 2)
		s.expert.crashDevice(true)
		s.expert.ensureInstance()
		sim.RunFor(2 * time.Second)
		assert.Zero(t, s.expert.countPartialFiles())
		startNodes()
		sim.RunFor(40 * time.Second)
		assertCompleted(t, 2, s.field, s.expert)
	})
}

func TestProvisionalFileIsRemovedWhenTheSessionEndsWithoutItsOffer(t *testing.T) {
	runSession(t, func(sim *simulator, s *session) {
		startNodes := sendWithoutRegistry(t, s, 1)
		endOutage := s.field.impairLinks(bothDirections, blackout)
		startNodes()
		s.expert.getNewestInstance().applyAction(leaveKey, true)
		sim.RunFor(30 * time.Second)
		assert.Zero(t, s.expert.countPartialFiles())
		assert.Nil(t, s.getFile(1).hashReceivedFile())
		endOutage()
	})
}

func TestProvisionalFileThatIsCancelledOfflineIsNeverPublished(t *testing.T) {
	runSession(t, func(sim *simulator, s *session) {
		startNodes := sendWithoutRegistry(t, s, 1)
		defer s.field.impairLinks(bothDirections, impairment{Traffic: directTraffic | relayTraffic, Loss: 1})()
		s.field.getNewestInstance().applyAction(choiceKey{wire.Setting_CANCEL_TRANSFER, 1}, true)
		defer s.field.impairLinks(bothDirections, impairment{Traffic: signalingTraffic, Delay: 300 * time.Millisecond})()
		endOutage := s.field.impairLinks(bothDirections, signalingBlackout)
		startNodes()
		sim.RunFor(20 * time.Second)
		endOutage()
		sim.RunFor(40 * time.Second)
		assert.Equal(t, wire.TransferState_TRANSFER_CANCELLED, s.expert.getNewestInstance().transfers[1].State)
		assert.Nil(t, s.getFile(1).hashReceivedFile())
	})
}
