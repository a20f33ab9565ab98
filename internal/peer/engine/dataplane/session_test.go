package dataplane_test

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/peer/engine/control"
	"github.com/galewright/galewright/internal/wire"
)

// scaledChunkSize is a byte scale of 1/256, which keeps long runs cheap.
const scaledChunkSize = wire.ChunkSize / 256

// session is two peers and a model of the registry.
type session struct {
	*simulation
	field, expert *peer
	epoch         wire.Epoch
	uplinks       []*uplink
	// paths holds the open paths. Each has one route on each uplink, whose ID is the uplink's index plus 1.
	paths     []*wire.Path
	pathCount uint32
	// baseDelay is the least one-way delay of the uplinks at the start.
	baseDelay time.Duration
	camera    *camera
	// fallbacks, if set, adds routes over TCP and TLS.
	fallbacks *fallbackModel
	// timelySpeechTimes lists the arrivals of the timely packets of startMicrophones at the expert.
	timelySpeechTimes []time.Duration
	// hasCorruption permits malformed packets and damaged frames.
	hasCorruption bool

	records           []*wire.Transfer
	version           uint64
	registryDown      bool
	paused, cancelled []uint64
	fileCount         int
}

// newSession returns a session with a direct path and a standby on a relay.
func (s *simulation) newSession(uplinks ...*uplink) *session {
	session := &session{simulation: s, uplinks: uplinks, baseDelay: time.Hour}
	for _, uplink := range uplinks {
		session.baseDelay = min(session.baseDelay, uplink.up.GetProperties().Delay)
	}
	session.field, session.expert = newPeer(session, wire.Role_FIELD), newPeer(session, wire.Role_EXPERT)
	session.field.other, session.expert.other = session.expert, session.field
	session.restartPaths()
	return session
}

func (s *session) listPeers() []*peer { return []*peer{s.field, s.expert} }

// restartPaths moves both peers to new paths under a new epoch.
func (s *session) restartPaths() {
	s.paths = []*wire.Path{
		{Id: s.pathCount + 1, Kind: wire.PathKind_DIRECT, InUse: true},
		{Id: s.pathCount + 2, Kind: wire.PathKind_RELAY, StartRate: uint64(mbps), MaxRate: uint64(50 * mbps)},
	}
	if s.isRelayed {
		s.paths[0] = s.paths[1].CloneVT()
		s.paths[0].Id, s.paths[0].InUse = s.pathCount+1, true
	}
	s.pathCount += 2
	for _, peer := range s.listPeers() {
		peer.openRoutes()
	}
	s.advanceEpoch()
}

func (s *session) startHeartbeats() {
	s.ScheduleEvery(control.HeartbeatInterval, func() {
		for _, peer := range s.listPeers() {
			peer.plane.RequestControl()
			peer.pollPlane()
		}
	})
}

func (s *session) advanceEpoch() {
	s.epoch++
	for _, peer := range s.listPeers() {
		peer.adoptEpoch(s.epoch)
	}
}

// crashPeer restarts peer from what its disk had synced, and rejoins.
func (s *session) crashPeer(peer *peer) {
	s.requireNoError(peer.disk.Crash())
	peer.startInstance()
	peer.other.plane.HandlePeerRestart(peer.other.getTime())
	s.restartPaths()
}

// sendFile sends pseudo-random content. A chunkSize below wire.ChunkSize scales nominalSize down.
func (s *session) sendFile(sender *peer, nominalSize, chunkSize int) wire.TransferID {
	s.fileCount++
	id := wire.TransferID(s.fileCount)
	content := make([]byte, nominalSize*chunkSize/wire.ChunkSize)
	_, err := rand.NewChaCha8([32]byte{byte(id), byte(id >> 8)}).Read(content)
	s.requireNoError(err)
	digest := sha256.Sum256(content)
	file := &wire.FileInfo{
		Name:      fmt.Sprintf("file-%d", id),
		Size:      uint64(len(content)),
		Digest:    digest[:],
		ChunkSize: uint32(chunkSize),
	}
	sender.sources[id] = &source{file: file, content: content}
	s.requireNoError(sender.plane.SendFile(id, file))
	s.Schedule(0, sender.pollPlane)
	return id
}

func (s *session) setIntent(paused, cancelled []uint64) {
	s.paused, s.cancelled = paused, cancelled
	for _, peer := range s.listPeers() {
		peer.plane.SetIntent(paused, cancelled)
		peer.pollPlane()
	}
	for _, id := range cancelled {
		s.applyChange(s.field, &wire.TransferChange{Id: id})
	}
}

// commitChanges applies a batch once the registry is up, and answers the instance that sent it.
func (s *session) commitChanges(from *peer, instance *instance, epoch wire.Epoch, changes []*wire.TransferChange) {
	if s.registryDown {
		s.Schedule(100*time.Millisecond, func() { s.commitChanges(from, instance, epoch, changes) })
		return
	}
	result := wire.Result_STALE
	if epoch == s.epoch {
		result = wire.Result_APPLIED
		for _, change := range changes {
			s.applyChange(from, change)
		}
	}
	if instance == from.instance {
		from.scheduleEvent(from.getSignalingDelay(), func() { from.plane.HandleChangesReply(from.getTime(), result, "") })
	}
}

func (s *session) applyChange(from *peer, change *wire.TransferChange) {
	index := slices.IndexFunc(s.records, func(record *wire.Transfer) bool { return record.Id == change.Id })
	if index < 0 && change.Offer != nil {
		index = len(s.records)
		s.records = append(
			s.records,
			&wire.Transfer{
				Id:     change.Id,
				Sender: from.role,
				File:   change.Offer,
				State:  wire.TransferState_TRANSFER_ACTIVE,
			},
		)
	}
	if index < 0 || s.records[index].State.IsTerminal() {
		return
	}
	if len(change.Saved) > 0 {
		missing := wire.Ranges(change.Saved).Subtract(from.disk.ListDurableChunks(wire.TransferID(change.Id)))
		if len(missing) > 0 {
			s.Fatalf("transfer %d: chunk %d was proposed as saved before it was durable", change.Id, missing[0].Start)
		}
	}
	s.version++
	record := s.records[index].CloneVT()
	record.Version, record.Saved = s.version, wire.Ranges(record.Saved).Union(change.Saved)
	record.State, record.Failure = max(record.State, change.State), change.Failure
	if record.State == wire.TransferState_TRANSFER_ACTIVE && slices.Contains(s.cancelled, record.Id) {
		record.State = wire.TransferState_TRANSFER_CANCELLED
	}
	s.records[index] = record
	for _, peer := range s.listPeers() {
		peer.scheduleEvent(peer.getSignalingDelay(), func() { peer.plane.HandleTransferChange(record) })
	}
}

// waitForState fails the test unless both peers report that the transfer has ended in the expected state.
func (s *session) waitForState(id wire.TransferID, expected wire.TransferState, timeout time.Duration) {
	s.Helper()
	for _, peer := range s.listPeers() {
		s.RunUntil(timeout, func() bool { return peer.progress[id].State.IsTerminal() })
		if progress := peer.progress[id]; progress.State != expected {
			s.Fatalf("transfer %d at the %v peer: state %v with failure %q and %d saved bytes, expected %v",
				id, peer.role, progress.State, progress.Failure, progress.SavedBytes, expected)
		}
	}
}

// waitForIdenticalFile fails the test unless the transfer completes with the source's content.
func (s *session) waitForIdenticalFile(sender *peer, id wire.TransferID, timeout time.Duration) {
	s.Helper()
	s.waitForState(id, wire.TransferState_TRANSFER_COMPLETED, timeout)
	content, err := os.ReadFile(sender.other.locations[id])
	s.requireNoError(err)
	if !bytes.Equal(content, sender.sources[id].content) {
		s.Fatalf("transfer %d: the published file differs from its source", id)
	}
}
