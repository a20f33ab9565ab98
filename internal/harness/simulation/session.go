package simulation

import (
	"fmt"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/harness/loadtest/history"
	"github.com/galewright/galewright/internal/harness/loadtest/history/registrystate"
	"github.com/galewright/galewright/internal/harness/loadtest/oracle"
	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
	"github.com/galewright/galewright/internal/server/signaling/nodewire"
	"github.com/galewright/galewright/internal/wire"
)

// Of a queue that two instances have always had, the part above minExcusedQueue extends the limit of a
// fresh frame, by at most maxExcusedDelay. A stricter peer could never be healthy on a satellite link.
const (
	minExcusedQueue = 400 * time.Millisecond
	maxExcusedDelay = 550 * time.Millisecond
)

// sessionConfig holds the choices that are fixed for one session.
type sessionConfig struct {
	// fieldDelay and expertDelay are the one-way delays of the access links.
	fieldDelay, expertDelay time.Duration
	linkRate                wire.Bitrate
	// maxJoinDelay bounds the time until each peer first starts.
	maxJoinDelay time.Duration
	// wallClockError is added to the field peer's wall clock.
	wallClockError time.Duration
	// needsRelay blocks direct paths for the whole run.
	needsRelay                         bool
	isVideoDisabled, isStandbyDisabled bool
}

func (w *world) drawSessionConfig() sessionConfig {
	return sessionConfig{
		fieldDelay:  drawElement[time.Duration](w, 5, 40, 300) * time.Millisecond,
		expertDelay: drawElement[time.Duration](w, 5, 5, 40, 300) * time.Millisecond,
		linkRate:    drawElement[wire.Bitrate](w, 1_000_000, 10_000_000), maxJoinDelay: drawElement(w, 0, time.Second),
		needsRelay: w.drawBool(0.25), isVideoDisabled: w.drawBool(0.15), isStandbyDisabled: w.drawBool(0.2),
		wallClockError: drawElement(w, 0, 150*time.Millisecond, -2*time.Second, time.Hour),
	}
}

// session is one call and everything that is observed of it.
type session struct {
	world         *world
	id            string
	config        sessionConfig
	recorder      *history.Recorder
	field, expert *peer
	// files is indexed by transfer ID minus 1, and paths by description.
	files []*sourceFile
	paths []*path
	// instances has the order of the history's instances.
	instances []*instance
	// roundTrips has the start and the RTT of each period between changes of the RTT.
	roundTrips []oracle.Connection
	// requestedAt is when a peer last sent a registry request.
	requestedAt time.Duration
	// detail is the result of the last inspection, or nil if it failed.
	detail *nodewire.SessionDetail
}

func newSession(w *world, id string, config sessionConfig) *session {
	s := &session{world: w, id: id, config: config, recorder: history.NewRecorder(w.Now)}
	s.field, s.expert = newPeer(s, wire.Role_FIELD, config.fieldDelay), newPeer(s, wire.Role_EXPERT, config.expertDelay)
	s.roundTrips = []oracle.Connection{{RTT: 2 * (config.fieldDelay + config.expertDelay)}}
	if config.needsRelay {
		s.field.up.impairments.addFault(impairment{Routes: routeDirect, Loss: 1})
	}
	return s
}

func (s *session) listPeers() []*peer { return []*peer{s.field, s.expert} }

// finishHistory completes the history with the digests and the last inspection.
func (s *session) finishHistory() *history.Session {
	w := s.world
	for _, file := range s.files {
		s.recorder.RecordSourceDigest(file.id, file.info.Digest)
		if digest := file.hashReceivedFile(); digest != nil {
			s.recorder.RecordReceivedDigest(file.id, digest)
		}
	}
	description := history.Description{ID: s.id, Connections: s.listConnections()}
	if state := s.detail.GetState(); state != nil {
		description.Registry = registrystate.Convert(state)
		for _, attempt := range state.Attempts {
			w.result.Coverage[fmt.Sprintf("attempt %v %v", attempt.Step, attempt.Outcome)]++
		}
		for _, record := range state.Transfers {
			w.result.Coverage[fmt.Sprintf("transfer from %v %v", record.Sender, record.State)]++
		}
	}
	finished := s.recorder.Finish(0, description)
	finished.StoreOperations = s.excludeEarlierDisks(finished.StoreOperations)
	return finished
}

// excludeEarlierDisks adapts the operations to the checker, which assumes one disk per
// role. Those on a user's earlier device remain evidence of durability and publication only.
func (s *session) excludeEarlierDisks(operations []history.StoreOperation) []history.StoreOperation {
	publishedOn := map[wire.TransferID]int{}
	for index := range operations {
		operation := &operations[index]
		if i := s.instances[operation.Instance]; i.diskNumber < len(i.peer.disks) {
			if operation.Epoch = 0; operation.Kind != history.FilePublished {
				operation.Kind = history.FileSynced
			} else {
				publishedOn[operation.Transfer] = i.diskNumber
			}
		}
	}
	return slices.DeleteFunc(operations, func(operation history.StoreOperation) bool {
		diskNumber, isPublished := publishedOn[operation.Transfer]
		return isPublished && operation.Kind != history.FilePublished && s.instances[operation.Instance].diskNumber != diskNumber
	})
}

// recordRoundTrip records the RTT by which the checker judges a frame from path id. A delay
// that every datagram between the two instances has had may count as distance: no peer can tell the two apart.
func (s *session) recordRoundTrip(receiver *instance, id wire.PathID) {
	p := s.paths[slices.IndexFunc(s.paths, func(p *path) bool { return p.instance == receiver && p.config.Id == uint32(id) })]
	base := s.roundTrips[0].RTT
	// The checker allows half the RTT, and the whole excess may lie in the frame's direction.
	getExcess := func(end *path) time.Duration { return max(0, s.getMinDelay(end.remote.instance, end.instance)-base/2) }
	roundTrip := base + 2*min(max(getExcess(p)+getExcess(p.remote)-minExcusedQueue, 0), maxExcusedDelay)
	if receiver.stopsWallClock && p.probeSentAt < receiver.wokeAt {
		// Only a later probe can show a peer that all its clocks have stopped.
		roundTrip += 2 * receiver.sleepDuration
	}
	if roundTrip != s.roundTrips[len(s.roundTrips)-1].RTT {
		// The history rounds the time of a decode down.
		start := s.world.Now().Truncate(time.Millisecond)
		s.roundTrips = append(s.roundTrips, oracle.Connection{Interval: scenario.Interval{Start: start}, RTT: roundTrip})
	}
}

// getMinDelay returns the least delay of the datagrams from sender to receiver on any path, or an hour.
func (s *session) getMinDelay(sender, receiver *instance) time.Duration {
	minDelay := time.Hour
	for _, p := range s.paths {
		if p.minDelay > 0 && p.instance == receiver && p.remote.instance == sender {
			minDelay = min(minDelay, p.minDelay)
		}
	}
	return minDelay
}

// listConnections returns intervals that are empty before the end of the faults, when no connection is certain.
func (s *session) listConnections() []oracle.Connection {
	var connections []oracle.Connection
	for index, period := range s.roundTrips {
		period.End = period.Start
		connections = append(connections, period)
		period.Start, period.End = max(period.Start, s.world.faults.endAt), s.world.result.Duration
		if index+1 < len(s.roundTrips) {
			period.End = s.roundTrips[index+1].Start
		}
		if period.Start < period.End {
			connections = append(connections, period)
		}
	}
	return connections
}
