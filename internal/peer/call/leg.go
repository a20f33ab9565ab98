package call

import (
	"errors"
	"time"

	"github.com/galewright/galewright/internal/peer/engine"
	"github.com/galewright/galewright/internal/peer/engine/track"
	"github.com/galewright/galewright/internal/peer/engine/transfer"
	"github.com/galewright/galewright/internal/wire"
)

var errNoStore = errors.New("a direct leg of a group call carries no files")

type legKind uint8

const (
	primaryLeg legKind = iota
	standbyLeg
	directLeg
)

// leg is one session of a device. It is the output of its engine.
type leg struct {
	device *Device
	engine *engine.Engine
	kind   legKind
	// tag tells its sockets and rendezvous links from those of other legs. It is 0 for the primary leg, as sessionID is "".
	tag       uint8
	sessionID string
	// peerID and peerSpeaker describe the participant at the other end of a direct leg.
	peerID      string
	peerSpeaker uint8

	// hasEvent is true if the engine needs an Advance before deadline.
	hasEvent bool
	deadline time.Duration
	// isClosed is true once the device no longer needs the leg, and stoppedAt is when its engine stopped, or 0.
	isClosed  bool
	stoppedAt time.Duration
	// use and isIdle are what the engine has been told.
	use    wire.LegUse
	isIdle bool
	// hasNewSFU is true from the rejoin of another SFU until the messenger has noticed it.
	hasNewSFU bool
	// refusedOperations and refusedStreams are outputs whose failure the engine has yet to be told.
	refusedOperations []transfer.Operation
	refusedStreams    []wire.StreamID
	// shownCaptureTimes has the capture time of each track's newest picture, on the clock of the leg's SFU.
	shownCaptureTimes map[wire.TrackID]time.Duration

	legState
	// status, settings, grant, tracks and roster are the newest of the engine's outputs.
	status   engine.Status
	settings engine.Settings
	grant    *wire.Grant
	tracks   []track.Status
	roster   []byte
	epochs   epochMap
}

// legState is the input of the selector.
type legState struct {
	engine.DeviceLegState
	// answeringSince is when packets began to arrive after the newest failure or gap of silenceTimeout.
	answeringSince time.Duration
	// hasFailed is true from a failover away from the leg until its next packet.
	hasFailed bool
}

func (l *leg) advance(now time.Duration) {
	for _, operation := range l.refusedOperations {
		l.engine.HandleOperationResult(now, transfer.Result{Operation: operation, Err: errNoStore})
	}
	for _, stream := range l.refusedStreams {
		l.engine.HandleDecodeFailure(now, stream)
	}
	l.hasEvent, l.refusedOperations, l.refusedStreams = false, nil, nil
	l.deadline = l.engine.Advance(now)
	state := l.engine.AsDeviceLeg().GetState()
	if state.ReceivedAt-l.ReceivedAt >= silenceTimeout || l.hasFailed && state.ReceivedAt != l.ReceivedAt {
		l.answeringSince, l.hasFailed = state.ReceivedAt, false
	}
	l.DeviceLegState = state
}

func (l *leg) close() {
	l.isClosed, l.hasEvent = true, true
	l.engine.Close(l.device.now)
}

func (l *leg) SaveState(state []byte) {
	if l.kind == primaryLeg {
		l.device.output.SaveState(state)
	}
}

func (l *leg) StartOperation(operation transfer.Operation) {
	if l.kind == primaryLeg {
		l.device.output.StartOperation(operation)
	} else {
		l.refusedOperations, l.hasEvent = append(l.refusedOperations, operation), true
	}
}

func (l *leg) TransferProgressed(progress transfer.Progress) {
	if l.kind == primaryLeg && !l.device.takeRecordingProgress(progress) {
		l.device.output.TransferProgressed(progress)
	}
}

func (l *leg) StatusChanged(status engine.Status) {
	if l.status = status; l.device.listed == nil {
		l.device.reportStatus(status)
	}
}

func (l *leg) SettingsChanged(settings engine.Settings) {
	if l.settings = settings; l.device.listed == nil {
		l.device.reported.settings = settings
		l.device.output.SettingsChanged(settings)
	}
}

func (l *leg) TracksChanged(statuses []track.Status) {
	if l.tracks = l.attributeTracks(statuses); l.device.listed == nil {
		l.device.reported.tracks = statuses
		l.device.tracksChanged(statuses)
	}
}

// attributeTracks sets the Publisher of each remote track of a direct leg in statuses, whatever the other device has claimed.
func (l *leg) attributeTracks(statuses []track.Status) []track.Status {
	for index := range statuses {
		if status := &statuses[index]; l.kind == directLeg && !status.IsLocal && status.ID != wire.CameraTrack {
			status.Publisher = l.peerID
		}
	}
	return statuses
}

func (l *leg) PlayAudio(packet wire.AudioPacket) {
	if l.kind == directLeg && l.device.video.features.Has(wire.FeatureSpeakers) {
		packet.Speaker = l.peerSpeaker
	}
	l.device.output.PlayAudio(packet)
}

func (l *leg) EngineStopped() {
	if buffer := l.device.recording.buffer; buffer != nil && l.kind == primaryLeg {
		buffer.CloseGroups()
	}
	if l.stoppedAt = l.device.now; l.device.listed == nil {
		l.device.output.EngineStopped()
	}
}
