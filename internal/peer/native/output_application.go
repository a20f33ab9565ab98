package native

import (
	"cmp"
	"sync/atomic"
	"time"

	"github.com/galewright/galewright/internal/peer/engine"
	"github.com/galewright/galewright/internal/peer/engine/transfer"
	"github.com/galewright/galewright/internal/wire"
)

// These bound the frames and the audio packets that wait for a slow application. A backlog of speech arrives at once.
const (
	maxQueuedMedia = 64
	maxQueuedAudio = 1500
)

// maxDecoderStartDelay is how long a frame that finds the decoder idle needs no second check of its epoch, because
// the next packet often brings a new one. A starved or paused process can start the decoder's goroutine much later.
const maxDecoderStartDelay = 20 * time.Millisecond

// applicationOutput calls the application. Each kind of payload has its own queue,
// so a blocked callback or decoder cannot hold back the status.
type applicationOutput struct {
	session                           *Session
	events, transfers, audio, decoder taskQueue
	messages                          messageQueue
	// engineStatus is the engine's newest status, and status what the application was told.
	engineStatus, status engine.Status
	// needsKeyframe is true after a frame was skipped or failed. Only the decoder's goroutine uses it.
	needsKeyframe bool
	// epoch is the adopted epoch. The decoder's goroutine reads it without the session's mutex.
	epoch atomic.Uint64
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
		return cmp.Or(a.session.media.refusal, status.Detail)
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
	} else if callback := s.config.Events.AudioReceived; callback != nil {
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

// postDecoderCall discards call if the session closes first, because the application may then release its decoder.
func (a *applicationOutput) postDecoderCall(call func(Decoder)) {
	a.decoder.post(func() {
		if decoder := a.session.config.Decoder; decoder != nil && a.session.ctx.Err() == nil {
			call(decoder)
		}
	})
}

func (a *applicationOutput) ResetDecoder() { a.postDecoderCall(Decoder.Reset) }

func (a *applicationOutput) DecodeFrame(path wire.PathID, frame wire.Frame) {
	a.session.media.updateResolution(frame)
	if queuedCount := a.decoder.countTasks(); queuedCount < maxQueuedMedia {
		a.postDecoderCall(a.buildDecodeCall(path, frame, queuedCount == 0))
	} else if queuedCount == maxQueuedMedia {
		a.postDecoderCall(func(Decoder) { a.requestKeyframe() })
	}
}

func (a *applicationOutput) buildDecodeCall(path wire.PathID, frame wire.Frame, isDecoderIdle bool) func(Decoder) {
	isAccepted, postedAt := isDecoderIdle && uint64(frame.Epoch) == a.epoch.Load(), a.session.getTime()
	return func(decoder Decoder) {
		a.runDecoder(decoder, path, frame, isAccepted && a.session.getTime()-postedAt <= maxDecoderStartDelay)
	}
}

func (a *applicationOutput) runDecoder(decoder Decoder, path wire.PathID, frame wire.Frame, isAccepted bool) {
	s := a.session
	if a.needsKeyframe = a.needsKeyframe && !frame.Keyframe; a.needsKeyframe {
		return
	}
	// A newer epoch may have been adopted while the frame was queued.
	if !isAccepted && uint64(frame.Epoch) != a.epoch.Load() {
		a.requestKeyframe()
	} else if err := decoder.Decode(frame); err != nil {
		s.config.Logger.Warn("decoding failed", "frame", frame.Number, "error", err)
		a.requestKeyframe()
	} else {
		s.handleEvent(func(now time.Duration) { s.engine.HandleDecodedFrame(now, path, frame.FrameHeader) })
	}
}

func (a *applicationOutput) requestKeyframe() {
	a.needsKeyframe = true
	a.session.handleEvent(a.session.engine.HandleDecodeFailure)
}
