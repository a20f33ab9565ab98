package native

import (
	"cmp"
	"sync/atomic"
	"time"

	"github.com/galewright/galewright/internal/peer/engine"
	"github.com/galewright/galewright/internal/peer/engine/transfer"
	"github.com/galewright/galewright/internal/wire"
	"github.com/galewright/galewright/internal/wire/roster"
)

// These bound the frames and the audio packets that wait for a slow application. A backlog of speech arrives at once.
const (
	maxQueuedMedia = 64
	maxQueuedAudio = 1500
)

// applicationOutput calls the application. Each kind of payload has its own queue,
// so a blocked callback or decoder cannot hold back the status.
type applicationOutput struct {
	session                  *Session
	events, transfers, audio taskQueue
	// decoder is that of the camera, and trackDecoders holds those of the other tracks.
	decoder       decoderQueue
	trackDecoders map[wire.TrackID]*decoderQueue
	messages      messageQueue
	// engineStatus is the engine's newest status, and status what the application was told.
	engineStatus, status engine.Status
	// epoch is the adopted epoch. The decoder's goroutine reads it without the session's mutex.
	epoch atomic.Uint64
	// participants is the newest list of a group call.
	participants []roster.Participant
}

func postEvent[Event any](queue *taskQueue, callback func(Event), event Event) {
	if callback != nil {
		queue.post(func() { callback(event) })
	}
}

// waitForCallbacks does not wait for the decoder, which may be blocked for good.
func (a *applicationOutput) waitForCallbacks() {
	for _, queue := range []*taskQueue{&a.events, &a.transfers, &a.audio, &a.messages.tasks} {
		queue.waitForTasks()
	}
}

func (a *applicationOutput) StatusChanged(status engine.Status) {
	a.engineStatus = status
	a.publishStatusLocked()
}

// getDetailLocked adds the causes that only the driver knows.
func (a *applicationOutput) getDetailLocked() string {
	switch status := a.engineStatus; {
	case status.Status == wire.Status_ENDED:
		return status.Detail
	case status.Reason == wire.Reason_STORAGE_BACKPRESSURE:
		return cmp.Or(a.session.storage.failure, status.Detail)
	default:
		return cmp.Or(a.session.refusal, status.Detail)
	}
}

func (a *applicationOutput) updateDetailLocked() {
	if a.getDetailLocked() != a.status.Detail {
		a.publishStatusLocked()
	}
}

func (a *applicationOutput) publishStatusLocked() {
	status, config := a.engineStatus, &a.session.config
	status.Detail = a.getDetailLocked()
	a.status = status
	a.events.post(func() {
		config.Logger.Info("status changed",
			"status", status.Status, "reason", status.Reason, "uplink", status.Uplink, "detail", status.Detail)
	})
	postEvent(&a.events, config.Events.StatusChanged, status)
}

func (a *applicationOutput) SettingsChanged(settings engine.Settings) {
	postEvent(&a.events, a.session.config.Events.SettingsChanged, settings)
}

func (a *applicationOutput) GrantAdopted(grant *wire.Grant) {
	a.epoch.Store(grant.Epoch)
	postEvent(&a.events, a.session.config.Events.GrantAdopted, grant)
}

func (a *applicationOutput) TransferProgressed(progress transfer.Progress) {
	// The state precedes the report, so that no later instance omits or contradicts
	// it after a restore. A full disk must not hold back the report.
	storage := &a.session.storage
	sequence := storage.stateSequence.Load()
	a.transfers.post(func() { _ = storage.waitForSequence(sequence) })
	postEvent(&a.transfers, a.session.config.Events.TransferProgressed, progress)
}

func (a *applicationOutput) PlayAudio(packet wire.AudioPacket) {
	s := a.session
	if a.audio.countTasks() >= maxQueuedAudio {
		s.engine.HandleAudioOverflow()
	} else if callback := a.selectAudioCallbackLocked(packet); callback != nil {
		postedAt := s.getTime()
		a.audio.post(func() {
			if s.getTime()-postedAt > maxAudioLag {
				s.handleEvent(func(now time.Duration) { s.engine.HandleAudioCallbackDelay(now, now-postedAt) })
			}
			callback(packet)
		})
	}
}

func (a *applicationOutput) EngineStopped() { go a.session.releaseResources() }
