package simulation

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/harness/conversation"
	"github.com/galewright/galewright/internal/harness/loadtest/analysis"
	"github.com/galewright/galewright/internal/harness/loadtest/history"
	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
	"github.com/galewright/galewright/internal/peer/backfill"
	"github.com/galewright/galewright/internal/peer/call"
	"github.com/galewright/galewright/internal/peer/engine"
	"github.com/galewright/galewright/internal/peer/engine/channel"
	"github.com/galewright/galewright/internal/peer/engine/rendezvous"
	"github.com/galewright/galewright/internal/peer/engine/transfer"
	"github.com/galewright/galewright/internal/peer/storage/store"
	"github.com/galewright/galewright/internal/peer/transport"
	"github.com/galewright/galewright/internal/wire"
	"github.com/galewright/galewright/internal/wire/token"
)

const (
	tokenLifetime = time.Hour
	// maxTokenDelay bounds the time that the application's backend takes to issue a token.
	maxTokenDelay = time.Second
)

// instance is one run of a peer's program: the real engine, and a driver for it
// that implements engine.Output as package client does.
type instance struct {
	process
	peer *peer
	name string
	// number and diskNumber count the peer's instances and disks from 1.
	number, diskNumber int
	record             *history.Instance
	engine             *call.Device
	timer              timer
	loops              loopDetector

	sockets map[channel.SocketID]*socket
	// isSignalingBlocked drops what the nodes send to this instance, but not to another on the same uplinks.
	isSignalingBlocked bool
	// isUploadBlocked drops what this instance sends to the nodes.
	isUploadBlocked bool
	// receivedVersion is that of the newest update from the registry.
	receivedVersion uint64
	// nodeHeardAt is when a node last sent anything.
	nodeHeardAt     time.Duration
	paths           map[wire.PathID]transport.Path
	rendezvousLinks map[rendezvous.LinkID]*rendezvousLink
	storage
	messages messageState
	tracks   trackState
	// referenceFrame is the capture time of the last frame that was encoded or decoded, or 0.
	referenceFrame time.Duration
	// referenceThumbnail is the same for the thumbnails, and referenceRecordingFrame for the recording's encoder.
	referenceThumbnail, referenceRecordingFrame time.Duration
	// pictureAt is when the camera last took a new picture, and encodedAt when the encoder becomes idle.
	pictureAt, encodedAt time.Duration
	// decodedAt is when the decoder becomes idle.
	decodedAt time.Duration
	arrival   arrival
	// endedAt is when the engine stopped or the process was killed, or 0.
	startedAt, endedAt time.Duration
	// clockStepTimes lists the steps of the wall clock against the monotonic one.
	clockStepTimes []time.Duration

	speech speechState
	call   callState
	// expectedAudioCount is the number of a script's audio packets that may still be played in a session without speech.
	expectedAudioCount int

	// The newest values that the engine has reported.
	status    engine.Status
	settings  engine.Settings
	grant     *wire.Grant
	transfers map[wire.TransferID]transfer.Progress
	isStopped bool
}

func newInstance(p *peer) *instance {
	sim := p.session.simulator
	i := &instance{
		process: process{simulator: sim, clockOffset: time.Hour + sim.DrawDuration(1000*time.Hour)},
		peer:    p, name: fmt.Sprintf("%s#%d", p.name, len(p.instances)+1), record: p.session.recorder.StartInstance(p.role),
		number: len(p.instances) + 1, diskNumber: len(p.disks), loops: newLoopDetector(), startedAt: sim.Now(),
		sockets: map[channel.SocketID]*socket{}, paths: map[wire.PathID]transport.Path{},
		messages:  messageState{deliveredNumbers: map[string]uint32{}},
		transfers: map[wire.TransferID]transfer.Progress{}, rendezvousLinks: map[rendezvous.LinkID]*rendezvousLink{},
	}
	p.session.instances = append(p.session.instances, i)
	i.timer = newTimer(&i.process, func() {
		i.loops.wakeups.countEvent(i)
		i.advanceEngine()
	})
	return i
}

// startEngine fails if the disk does.
func (i *instance) startEngine() error {
	state, err := i.openStore()
	if err != nil {
		return err
	}
	config, video := i.peer.session.config, i.simulator.config.video
	// The chunk store's own ID is not seeded, so the disk's name replaces it.
	_, startCount := i.stored.GetIdentity()
	storeID := fmt.Sprint("disk-", slices.Index(i.peer.disks, i.peer.getDisk())+1)
	var secret []byte
	if !config.lacksTickets {
		secret = []byte(i.name)
	}
	i.engine, err = call.New(i.getTime(), engine.Config{
		Role: i.peer.role, NodeURLs: i.simulator.cluster.listURLs(), Token: i.issueToken(), State: state,
		UnattendedChoices: i.peer.getUnattendedChoices(), MayLackChoices: store.IsStateStale(i.stored),
		Instance: &wire.Instance{Id: i.simulator.Random.Uint64() | 1, StoreId: storeID, StartCount: startCount, RendezvousSecret: secret,
			SwitchesLegs: i.peer.session.call != nil && !config.lacksSecondaryLegs},
		Rendezvous: i, TracksChanged: i.handleTracksChanged,
		ClockOriginMs: i.simulator.getWallTime().Add(i.wallClockOffset - i.getTime()).UnixMilli(),
		Video: engine.VideoConfig{
			Disabled: config.isVideoDisabled, FrameRate: int(math.Ceil(video.FPS)),
			MinBitrate: wire.Bitrate(video.MinKbps * 1000), MaxBitrate: wire.Bitrate(video.MaxKbps * 1000),
			CameraLatency: config.cameraLatency,
		},
		MaxAudioDelay: config.speech.MaxDelay,
		Tuning:        engine.Tuning{DisableStandby: config.isStandbyDisabled}, GetPossibleSleep: i.sleepCounter.GetPossibleSleep,
	}, i)
	checkError(err)
	i.engine.AnnounceFeatures(wire.FeatureThumbnail)
	if i.peer.session.call != nil {
		i.call.players = map[scenario.Side]*conversation.Player{}
		i.engine.AnnounceFeatures(wire.FeatureSpeakers)
	}
	if config.isRecorded {
		i.engine.OpenRecordingBuffer(i.getTime(), slices.Sorted(maps.Keys(i.peer.recordingChunks)), recordingBufferSize, i)
	}
	i.advanceEngine()
	if i.peer.role == wire.Role_FIELD && !config.isVideoDisabled {
		i.scheduleEvent(0, i.captureFrame)
	}
	if config.speech.IsEnabled() {
		i.startMicrophone(config.speech.Format)
	}
	return nil
}

func (i *instance) advanceEngine() { i.timer.setDeadline(i.engine.Advance(i.getTime())) }

func (i *instance) handleEvent(event func(now time.Duration)) {
	i.executeTask(func() {
		event(i.getTime())
		i.advanceEngine()
	})
}

func (i *instance) scheduleEvent(delay time.Duration, event func(now time.Duration)) {
	i.simulator.Schedule(delay, func() { i.handleEvent(event) })
}

// killProcess ends the instance. Without resetSockets, as in a power loss, its sockets stay silent.
func (i *instance) killProcess(resetSockets bool) {
	if i.isKilled {
		return
	}
	i.isKilled, i.endedAt = true, cmp.Or(i.endedAt, i.simulator.Now())
	i.record.RecordEvent(history.Stopped)
	if resetSockets {
		for _, id := range slices.Sorted(maps.Keys(i.sockets)) {
			i.CloseSocket(id)
		}
	}
}

func (i *instance) logf(format string, arguments ...any) {
	i.simulator.logf(i.name, format, arguments...)
}

func (i *instance) issueToken() string {
	issuedAt := i.simulator.getWallTime().Add(-i.peer.tokenAge)
	issued, err := i.simulator.cluster.keys.SignClaims(token.Claims{
		SessionID: i.peer.session.id, Role: token.Role(formatRole(i.peer.role)),
		IssuedAt: issuedAt, ExpiresAt: issuedAt.Add(tokenLifetime), IsFromCluster: true,
	})
	checkError(err)
	return issued
}

func (i *instance) FetchToken() {
	i.scheduleEvent(i.simulator.DrawDuration(maxTokenDelay), func(time.Duration) { i.engine.SetToken(i.issueToken()) })
}

func (i *instance) StatusChanged(status engine.Status) {
	i.status = status
	i.logf("status %v (%v) on %v %s", status.Status, status.Reason, status.Path, status.Detail)
	i.record.RecordStatus(history.Status{
		Status: status.Status, Reason: status.Reason, Epoch: wire.Epoch(i.grant.GetEpoch()),
	})
}

func (i *instance) SettingsChanged(settings engine.Settings) {
	if i.settings.Local.GetMuted() {
		i.speech.mutedUntil = i.simulator.Now()
	}
	i.settings = settings
	i.logf("settings: local %s, remote %s", formatIntent(settings.Local), formatIntent(settings.Remote))
	i.scheduleResume()
	// A new device can learn its user's choices only from the registry.
	if i.diskNumber > 1 && settings.Local.Generation == 0 {
		return
	}
	i.record.RecordSettings(history.NewSettings(settings.Local, settings.Remote))
	for _, file := range i.peer.session.files {
		i.recordProgress(file)
	}
}

func (i *instance) GrantAdopted(grant *wire.Grant) {
	if !haveSameInstances(grant, i.grant) {
		i.loops.attempts.count, i.loops.paths.count = 0, 0
	}
	if grant.Epoch != i.grant.GetEpoch() {
		i.loops.attempts.countEvent(i)
	}
	i.grant = grant
	i.record.RecordGrant(grant)
	i.logf("adopted %s", analysis.FormatGrant(grant))
	i.simulator.triggerFault(i.peer.session)
}

func (i *instance) TransferProgressed(progress transfer.Progress) {
	i.logf("transfer %d is %v with %d of %d bytes saved %s",
		progress.ID, progress.State, progress.SavedBytes, progress.File.GetSize(), progress.Failure)
	if progress.State != i.transfers[progress.ID].State {
		i.simulator.triggerFault(i.peer.session)
	}
	if progress.State == wire.TransferState_TRANSFER_FINALIZING {
		i.considerLeaving()
	}
	i.transfers[progress.ID] = progress
	switch {
	case backfill.IsUpload(progress.File):
		// The recording's content shows whether it has arrived.
	case i.peer.session.isDelivery(progress.ID):
		i.checkDelivery(progress)
	default:
		i.recordProgress(i.peer.session.getFile(progress.ID))
	}
}

func (i *instance) recordProgress(file *sourceFile) {
	progress, pause := i.transfers[file.id], choiceKey{wire.Setting_PAUSE_TRANSFER, file.id}
	if progress.ID == 0 || progress.State == wire.TransferState_NO_TRANSFER_STATE && !file.isPromised {
		return
	}
	file.recordOffer()
	i.record.RecordProgress(history.Progress{
		Transfer: file.id, State: progress.State, SavedBytes: int64(progress.SavedBytes), Failure: progress.Failure,
		Paused: pause.getValue(i.settings.Local) || pause.getValue(i.settings.Remote),
	})
}

func (i *instance) EngineStopped() { i.isStopped, i.endedAt = true, i.simulator.Now() }
