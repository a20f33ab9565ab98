package client

import (
	"sync/atomic"
	"time"

	"github.com/galewright/galewright/internal/wire"
)

// maxQueuedMedia bounds the frames or audio packets that wait for a slow application.
const maxQueuedMedia = 64

// applicationOutput calls the application. The decoder has its own queue, so a
// blocked decoder cannot hold back the status that reports it.
type applicationOutput struct {
	session         *Session
	events, decoder taskQueue
	status          Status
	// epoch is the adopted epoch. The decoder's goroutine reads it without the session's mutex.
	epoch atomic.Uint64
}

func postEvent[T any](a *applicationOutput, callback func(T), value T) {
	if callback != nil {
		a.events.post(func() { callback(value) })
	}
}

// postDecoderCall discards call if the session closes first, because the application may then release its decoder.
func (a *applicationOutput) postDecoderCall(call func()) {
	a.decoder.post(func() {
		if a.session.ctx.Err() == nil {
			call()
		}
	})
}

func (a *applicationOutput) StatusChanged(status Status) {
	a.status = status
	postEvent(a, a.session.config.Events.StatusChanged, status)
}

func (a *applicationOutput) SettingsChanged(settings Settings) {
	postEvent(a, a.session.config.Events.SettingsChanged, settings)
}

func (a *applicationOutput) GrantAdopted(grant *Grant) {
	a.epoch.Store(grant.Epoch)
	postEvent(a, a.session.config.Events.GrantAdopted, grant)
}

func (a *applicationOutput) TransferProgressed(progress Progress) {
	postEvent(a, a.session.config.Events.TransferProgressed, progress)
}

func (a *applicationOutput) ResetDecoder() {
	if decoder := a.session.config.Decoder; decoder != nil {
		a.postDecoderCall(decoder.Reset)
	}
}

func (a *applicationOutput) EngineStopped() { go a.session.releaseResources() }

func (a *applicationOutput) playAudioLocked(packet []byte) {
	if a.events.countTasks() < maxQueuedMedia {
		postEvent(a, a.session.config.Events.AudioReceived, packet)
	}
}

func (a *applicationOutput) decodeFrameLocked(now time.Duration, path wire.PathID, frame Frame) {
	s := a.session
	if a.decoder.countTasks() >= maxQueuedMedia {
		s.engine.KeyframeNeeded(now, path)
		return
	}
	a.postDecoderCall(func() {
		// A newer epoch may have been adopted while the frame was queued.
		if uint64(frame.Epoch) != a.epoch.Load() {
			return
		}
		err := s.config.Decoder.Decode(frame)
		s.handleEvent(func(now time.Duration) {
			if err != nil {
				s.engine.KeyframeNeeded(now, path)
			} else {
				s.engine.FrameDecoded(now, path, frame.FrameHeader)
			}
		})
	})
}
