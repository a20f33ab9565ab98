package simulation

import (
	"cmp"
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

// sessionConfig holds the choices that are fixed for one session.
type sessionConfig struct {
	// metadataSize is that of each file.
	metadataSize                int
	fieldUplinks, expertUplinks []uplinkConfig
	// maxJoinDelay bounds the time until each peer first starts.
	maxJoinDelay time.Duration
	// needsRelay blocks direct paths for the whole run.
	needsRelay bool
	// hasFixedCandidates keeps a path from gathering again, so a new address needs a new path.
	hasFixedCandidates                 bool
	isVideoDisabled, isStandbyDisabled bool
	speech                             scenario.Speech
	// lacksSecondaryLegs makes the devices of a group call behave as those of earlier releases do.
	lacksSecondaryLegs bool
	// isRecorded starts the recording of a group call at its creation.
	isRecorded bool
	// lacksTickets makes both peers behave as those of earlier releases and custom transports do.
	lacksTickets bool
	// isAttended omits the choices with which an unattended peer sends after a change of devices.
	isAttended bool
	// fixedEncoder is nil for a camera whose encoder follows the engine's plans.
	fixedEncoder  *fixedEncoder
	cameraLatency time.Duration
}

func (sim *simulator) drawSessionConfig() sessionConfig {
	drawn := sessionConfig{
		fieldUplinks:       sim.drawUplinks(drawElement(sim, 1, 1, 2, 2, 3), 5, 40, 300),
		expertUplinks:      sim.drawUplinks(drawElement(sim, 1, 1, 1, 2), 5, 5, 40, 300),
		maxJoinDelay:       drawElement(sim, 0, time.Second),
		needsRelay:         sim.drawBool(0.25),
		hasFixedCandidates: sim.drawBool(0.3),
		isVideoDisabled:    sim.drawBool(0.15),
		isStandbyDisabled:  sim.drawBool(0.2),
		lacksTickets:       sim.drawBool(0.1),
		isAttended:         sim.drawBool(0.85),
	}
	if sim.drawBool(0.3) {
		drawn.speech = scenario.Speech{Format: sparseSpeech, MaxDelay: drawElement(sim, 0, 0, time.Second)}
	}
	return drawn
}

// drawUplinks returns count uplinks, of which the first is unmetered. delays are in milliseconds.
func (sim *simulator) drawUplinks(count int, delays ...time.Duration) []uplinkConfig {
	uplinks := make([]uplinkConfig, count)
	for index := range uplinks {
		uplinks[index] = uplinkConfig{
			delay: drawElement(sim, delays...) * time.Millisecond,
			rate:  drawElement[wire.Bitrate](sim, 1_000_000, 10_000_000),
			cost:  drawElement(sim, wire.CostUnmetered, wire.CostUnmetered, wire.CostBackup, wire.CostMetered),
		}
	}
	uplinks[0].cost = wire.CostUnmetered
	return uplinks
}

// session is one call and everything that is observed of it.
type session struct {
	simulator     *simulator
	id            string
	config        sessionConfig
	recorder      *history.Recorder
	field, expert *peer
	// call and device are nil unless the session is a leg. The other peer is then the SFU. removedAt is 0 without a removal.
	call      *groupCall
	device    *peer
	removedAt time.Duration
	// primary is set in a standby leg, which shares its device and its list of paths.
	primary *session
	// files is indexed by transfer ID minus 1, and paths by description.
	files []*sourceFile
	paths []*path
	// instances has the order of the history's instances.
	instances []*instance
	// roundTrips has the start and the RTT of each period between changes of the RTT.
	roundTrips []oracle.Connection
	// pictures is in the order of decoding.
	pictures []decodedPicture
	// requestedAt is when a peer last sent a registry request.
	requestedAt time.Duration
	// detail is the result of the last inspection, or nil if it failed.
	detail *nodewire.SessionDetail
}

// addSession returns a new session whose peers have not started.
func (sim *simulator) addSession(id string, config sessionConfig, fieldUplinks, expertUplinks []*uplink) *session {
	s := &session{simulator: sim, id: id, config: config, recorder: history.NewRecorder(sim.Now)}
	s.field, s.expert = newPeer(s, wire.Role_FIELD, fieldUplinks), newPeer(s, wire.Role_EXPERT, expertUplinks)
	s.roundTrips = []oracle.Connection{{RTT: 2 * (fieldUplinks[0].getDelay() + expertUplinks[0].getDelay())}}
	if config.needsRelay {
		s.field.impairLinks(uplinkOnly, impairment{Traffic: directTraffic, Loss: 1})
	}
	sim.sessions = append(sim.sessions, s)
	return s
}

func (s *session) startPeers() {
	for _, p := range s.listPeers() {
		if s.call == nil || p == s.device {
			s.simulator.Schedule(s.simulator.DrawDuration(s.config.maxJoinDelay), p.ensureInstance)
		}
	}
}

func (s *session) listPeers() []*peer { return []*peer{s.field, s.expert} }

// finishHistory completes the history with the digests and the last inspection.
func (s *session) finishHistory(timeZero time.Duration, description history.Description) *history.Session {
	sim := s.simulator
	for _, file := range s.files {
		s.recorder.RecordSourceDigest(file.id, file.info.Digest)
		if digest := file.hashReceivedFile(); digest != nil {
			s.recorder.RecordReceivedDigest(file.id, digest)
		}
	}
	description.ID = cmp.Or(description.ID, s.id)
	if state := s.detail.GetState(); state != nil {
		description.Registry = registrystate.Convert(state)
		for _, attempt := range state.Attempts {
			sim.result.Coverage[fmt.Sprintf("attempt %v %v", attempt.Step, attempt.Outcome)]++
		}
		for _, record := range state.Transfers {
			sim.result.Coverage[fmt.Sprintf("transfer from %v %v", record.Sender, record.State)]++
		}
	}
	finished := s.recorder.Finish(timeZero, description)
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
		return isPublished && operation.Kind != history.FilePublished &&
			s.instances[operation.Instance].diskNumber != diskNumber
	})
}

// arrival describes the datagrams that an instance has received.
type arrival struct {
	// roundTrip is the base RTT of the newest one's route.
	roundTrip time.Duration
	// controlSentAt is when the newest one with a control message was sent.
	controlSentAt time.Duration
	// controls lists the datagrams with a control message that no later one had overtaken.
	controls []scenario.Interval
}

func (a *arrival) recordDatagram(sentAt, now, roundTrip time.Duration, datagram wire.Datagram) {
	a.roundTrip = roundTrip
	if _, control, _, _ := wire.ParseDatagram(datagram.Bytes); len(control) > 0 && sentAt > a.controlSentAt {
		a.controlSentAt, a.controls = sentAt, append(a.controls, scenario.Interval{Start: sentAt, End: now})
	}
}

// recordRoundTrip records the RTT by which the checker judges a frame: that of the route that completed it.
func (s *session) recordRoundTrip(receiver *instance, completion arrival) {
	roundTrip := completion.roundTrip
	if receiver.stopsWallClock && completion.controlSentAt < receiver.wokeAt {
		// Only a later probe can show a peer that all its clocks have stopped.
		roundTrip += 2 * receiver.sleepDuration
	}
	if roundTrip != s.roundTrips[len(s.roundTrips)-1].RTT {
		// The history rounds the time of a decode down.
		start := s.simulator.Now().Truncate(time.Millisecond)
		s.roundTrips = append(s.roundTrips, oracle.Connection{Interval: scenario.Interval{Start: start}, RTT: roundTrip})
	}
}

// listConnections returns intervals that are empty before the end of the faults, when no connection is certain.
func (s *session) listConnections() []oracle.Connection {
	var connections []oracle.Connection
	for index, period := range s.roundTrips {
		period.End = period.Start
		connections = append(connections, period)
		period.Start, period.End = max(period.Start, s.simulator.faults.endAt), s.simulator.result.Duration
		if index+1 < len(s.roundTrips) {
			period.End = s.roundTrips[index+1].Start
		}
		if period.Start < period.End {
			connections = append(connections, period)
		}
	}
	return connections
}
