package dataplane_test

import (
	"errors"
	"io/fs"
	"math"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/galewright/galewright/internal/peer/engine/transfer"
	"github.com/galewright/galewright/internal/peer/storage/chunkstore"
	"github.com/galewright/galewright/internal/wire"
)

const (
	testFileSize = 5_000_000
	// stallLimit is the time without expected progress after which the engine starts a recovery.
	stallLimit = time.Second
)

// startTransfer returns a session on a lossless link in which part of a file is saved.
func startTransfer(t *testing.T, nominalSize int) (*session, wire.TransferID) {
	simulation := newSimulation(t, 1)
	session := simulation.newSession(
		simulation.newUplink(properties{Rate: 5 * mbps, QueueBytes: 1_000_000, Delay: 30 * time.Millisecond}),
	)
	id := session.sendFile(session.field, nominalSize, scaledChunkSize)
	if !session.RunUntil(time.Minute, func() bool { return session.field.savedSize > 4*wire.ChunkSize }) {
		t.Fatal("nothing was saved in a minute")
	}
	return session, id
}

// forbidStalls fails the test if either peer would see a network stall from now on.
func (s *session) forbidStalls() {
	s.ScheduleEvery(50*time.Millisecond, func() {
		for _, peer := range s.listPeers() {
			if duration := peer.getStallDuration(); duration > stallLimit {
				s.Fatalf("the %v peer sees a stall of %v at %v", peer.role, duration, s.Now())
			}
		}
	})
}

func (s *session) requireBackpressure(expected wire.Reason) {
	s.Helper()
	sending, _ := s.field.plane.GetFileHealth()
	_, receiving := s.expert.plane.GetFileHealth()
	if sending.Backpressure != expected || receiving.Backpressure != expected {
		s.Fatalf(
			"backpressure %v at the sender and %v at the receiver, expected %v",
			sending.Backpressure,
			receiving.Backpressure,
			expected,
		)
	}
}

func (s *session) waitForFailure(id wire.TransferID, expected string) {
	s.Helper()
	s.waitForState(id, wire.TransferState_TRANSFER_FAILED, time.Minute)
	if failure := s.field.progress[id].Failure; !strings.Contains(failure, expected) || s.expert.locations[id] != "" {
		s.Fatalf("failure %q and location %q, expected %q and no file", failure, s.expert.locations[id], expected)
	}
}

func TestBoundarySizesArriveInBothDirections(t *testing.T) {
	for _, chunkSize := range []int{wire.ChunkSize, 655, 1} {
		simulation := newSimulation(t, 1)
		session := simulation.newSession(simulation.newUplink(cellularLink))
		session.forbidStalls()
		sizes := []int{0, 1, 1061, 1062, wire.ChunkSize - 1, wire.ChunkSize, wire.ChunkSize + 1, 1_000_000}
		for _, size := range sizes {
			upload, download := session.sendFile(
				session.field,
				size,
				chunkSize,
			), session.sendFile(
				session.expert,
				size,
				chunkSize,
			)
			session.waitForIdenticalFile(session.field, upload, time.Minute)
			session.waitForIdenticalFile(session.expert, download, time.Minute)
		}
	}
}

func TestEpochChangesDeliverEachSegmentOnce(t *testing.T) {
	const chunkCount, segmentsPerChunk = 80, 60
	session, id := startTransfer(t, chunkCount*wire.ChunkSize)
	for range 5 {
		// With the acknowledgements lost, the sender stops, and all that it sent arrives.
		session.uplinks[0].down.SetDown(true)
		session.RunFor(3 * time.Second)
		session.uplinks[0].down.SetDown(false)
		session.advanceEpoch()
		if sending, _ := session.field.plane.GetFileHealth(); sending.ProgressPath != 0 {
			t.Fatal("progress under an older epoch counts as evidence")
		}
		session.RunFor(300 * time.Millisecond)
	}
	session.waitForIdenticalFile(session.field, id, time.Minute)
	if count := session.field.segmentCount; count != chunkCount*segmentsPerChunk {
		t.Errorf("%d segments were sent, expected %d", count, chunkCount*segmentsPerChunk)
	}
}

func TestDroppedSegmentsAreAStallAtBothPeers(t *testing.T) {
	session, id := startTransfer(t, testFileSize)
	session.uplinks[0].up.SetDown(true)
	session.RunFor(2 * stallLimit)
	for _, peer := range session.listPeers() {
		if duration := peer.getStallDuration(); duration < stallLimit {
			t.Errorf("the %v peer sees a stall of %v, expected over %v", peer.role, duration, stallLimit)
		}
	}
	session.uplinks[0].up.SetDown(false)
	session.waitForIdenticalFile(session.field, id, time.Minute)
}

func TestFullDiskIsBackpressure(t *testing.T) {
	session, id := startTransfer(t, 2*transfer.MaxWindowSize)
	session.forbidStalls()
	session.expert.setDiskFull(true)
	session.RunFor(time.Minute)
	session.requireBackpressure(wire.Reason_STORAGE_BACKPRESSURE)
	if size := session.getReceivedSize() - session.expert.savedSize; size > transfer.MaxWindowSize+2*wire.ChunkSize {
		t.Errorf("the receiver holds %d bytes, expected about %d", size, transfer.MaxWindowSize)
	}
	session.expert.setDiskFull(false)
	session.waitForIdenticalFile(session.field, id, time.Minute)
}

func TestDiskTimeoutFailsTheTransfer(t *testing.T) {
	session, id := startTransfer(t, testFileSize)
	session.forbidStalls()
	session.expert.setDiskFull(true)
	session.RunFor(transfer.DiskTimeout - time.Second)
	session.waitForState(id, wire.TransferState_TRANSFER_ACTIVE, 0)
	session.requireBackpressure(wire.Reason_STORAGE_BACKPRESSURE)
	session.waitForFailure(id, "no space left")
}

func TestUnreadableSourceIsBackpressure(t *testing.T) {
	session, id := startTransfer(t, testFileSize)
	session.forbidStalls()
	session.field.sources[id].openError = errors.New("the device is not ready")
	session.crashPeer(session.field)
	session.RunFor(10 * time.Second)
	session.requireBackpressure(wire.Reason_STORAGE_BACKPRESSURE)
	session.field.sources[id].openError = nil
	session.waitForIdenticalFile(session.field, id, time.Minute)
}

func TestSlowDisksCauseNoStall(t *testing.T) {
	session, first := startTransfer(t, 2_000_000)
	session.forbidStalls()
	session.field.diskDelay, session.expert.diskDelay = 3*time.Second, 5*time.Second
	session.waitForIdenticalFile(session.field, first, time.Hour)
	session.waitForIdenticalFile(session.field, session.sendFile(session.field, 300_000, scaledChunkSize), time.Hour)
}

func TestDataFlowsWithoutTheRegistry(t *testing.T) {
	const size = 80 * wire.ChunkSize
	session, id := startTransfer(t, size)
	session.forbidStalls()
	session.registryDown = true
	savedSize := session.expert.savedSize
	session.RunFor(30 * time.Second)
	session.requireBackpressure(wire.Reason_REGISTRY_UNAVAILABLE)
	if session.getReceivedSize() != size {
		t.Errorf("%d of %d bytes arrived", session.getReceivedSize(), size)
	}
	if session.expert.savedSize != savedSize || session.expert.locations[id] != "" {
		t.Error("bytes were reported saved, or the file was published, without a commit")
	}
	session.registryDown = false
	session.waitForIdenticalFile(session.field, id, time.Minute)
}

func TestPauseHoldsThroughARestart(t *testing.T) {
	session, id := startTransfer(t, testFileSize)
	session.forbidStalls()
	segmentCount := session.field.segmentCount
	session.setIntent([]uint64{uint64(id)}, nil)
	session.RunFor(5 * time.Second)
	session.crashPeer(session.field)
	session.RunFor(5 * time.Second)
	if count := session.field.segmentCount - segmentCount; count > 0 {
		t.Errorf("%d segments were sent during the pause", count)
	}
	session.setIntent(nil, nil)
	session.waitForIdenticalFile(session.field, id, time.Minute)
}

func TestCancellationEndsExplicitlyAndFreesTheDisk(t *testing.T) {
	session, started := startTransfer(t, testFileSize)
	session.setIntent(nil, []uint64{uint64(started), uint64(started + 1)})
	unoffered := session.sendFile(session.field, testFileSize, scaledChunkSize)
	session.RunFor(time.Second)
	for _, id := range []wire.TransferID{started, unoffered} {
		session.waitForState(id, wire.TransferState_TRANSFER_CANCELLED, time.Minute)
	}
	session.requireNoError(
		filepath.WalkDir(session.expert.directory, func(path string, _ fs.DirEntry, err error) error {
			if filepath.Base(path) == chunkstore.FormatPartialName(started) {
				t.Errorf("%s remains on disk", path)
			}
			return err
		}),
	)
}

func TestAlteredSourceFailsTheTransfer(t *testing.T) {
	for failure, alter := range map[string]func(*source){
		"source is missing": func(s *source) { s.openError = fs.ErrNotExist },
		"source changed":    func(s *source) { s.content = s.content[:len(s.content)-1] },
		"do not match":      func(s *source) { s.content[len(s.content)-1]++ },
	} {
		session, id := startTransfer(t, testFileSize)
		alter(session.field.sources[id])
		session.crashPeer(session.field)
		session.waitForFailure(id, failure)
	}
}

func TestDamageFoundAtTheEndFailsTheTransfer(t *testing.T) {
	session, id := startTransfer(t, testFileSize)
	_, err := session.expert.disk.EditUnfinishedFiles()
	session.requireNoError(err)
	session.waitForFailure(id, "do not match")
}

func TestDamageFoundAfterARestartIsRepaired(t *testing.T) {
	session, id := startTransfer(t, testFileSize)
	_, err := session.expert.disk.EditUnfinishedFiles()
	session.requireNoError(err)
	session.crashPeer(session.expert)
	session.waitForIdenticalFile(session.field, id, time.Minute)
}

func TestSmallFileOvertakesALargeOne(t *testing.T) {
	session, large := startTransfer(t, 10*testFileSize)
	session.waitForIdenticalFile(session.field, session.sendFile(session.field, 50_000, wire.ChunkSize), 2*time.Second)
	session.waitForState(large, wire.TransferState_TRANSFER_ACTIVE, 0)
}

func TestGoodputExcludesRetransmissionsAndDuplicates(t *testing.T) {
	const size = 150 * wire.ChunkSize
	simulation, config := newSimulation(t, 1), buildLink(5*mbps, 100*time.Millisecond, 0.3)
	config.Duplicate = 0.2
	session := simulation.newSession(simulation.newUplink(config))
	var sendIntegral, receiveIntegral float64
	session.ScheduleEvery(time.Second, func() {
		sendIntegral += float64(session.field.plane.GetStatistics(session.field.getTime()).SendGoodput) / 8
		receiveIntegral += float64(session.expert.plane.GetStatistics(session.expert.getTime()).ReceiveGoodput) / 8
	})
	session.waitForIdenticalFile(session.field, session.sendFile(session.field, size, scaledChunkSize), time.Hour)
	session.RunFor(5 * time.Second)
	if max(math.Abs(sendIntegral/size-1), math.Abs(receiveIntegral/size-1)) > 0.01 {
		t.Errorf(
			"goodput sums to %.0f bytes at the sender and %.0f at the receiver, expected %d",
			sendIntegral,
			receiveIntegral,
			size,
		)
	}
}

func TestPartlyReceivedChunkIsSavedFirstAfterARecovery(t *testing.T) {
	s := newSimulation(t, 1)
	session := s.startUpload(
		s.newUplink(properties{Rate: 100 * kbps, QueueBytes: 100_000, Delay: 300 * time.Millisecond}),
	)
	s.RunUntil(time.Minute, func() bool { return session.getReceivedSize() > wire.ChunkSize/2 })
	session.advanceEpoch()
	s.RunUntil(time.Minute, func() bool { return session.expert.savedSize > 0 })
	if size, limit := session.getReceivedSize(), wire.ChunkSize*3/2; size > limit {
		t.Errorf("the first chunk was saved after %d received bytes, expected at most %d", size, limit)
	}
}
