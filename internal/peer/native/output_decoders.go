package native

import (
	"sync/atomic"
	"time"

	"github.com/galewright/galewright/internal/wire"
)

// maxDecoderStartDelay is how long a frame that finds the decoder idle needs no second check of its epoch, because
// the next packet often brings a new one. A starved or paused process can start the decoder's goroutine much later.
const maxDecoderStartDelay = 20 * time.Millisecond

// Decoders holds the decoder of each wire.Encoding of a track. That of the thumbnails may be nil.
type Decoders [wire.EncodingCount]Decoder

// decoderQueue runs the decoders of one track. They share the queue, which keeps the order of their pictures.
type decoderQueue struct {
	taskQueue
	Decoders
	// needsKeyframe is true after a frame of the encoding was skipped or failed. Only the queue's goroutine uses it.
	needsKeyframe [wire.EncodingCount]bool
	isRemoved     atomic.Bool
}

// findDecoderQueue returns the queue of a track whose frames the engine delivers.
func (a *applicationOutput) findDecoderQueue(id wire.TrackID) *decoderQueue {
	if id == wire.CameraTrack {
		return &a.decoder
	}
	if a.trackDecoders[id] == nil {
		// An SFU subscribes through its engine.Leg, and takes the frames of every track with its one Decoder.
		a.setDecoders(id, a.decoder.Decoders)
	}
	return a.trackDecoders[id]
}

func (a *applicationOutput) setDecoders(id wire.TrackID, decoders Decoders) {
	if a.removeDecoders(id); a.trackDecoders == nil {
		a.trackDecoders = map[wire.TrackID]*decoderQueue{}
	}
	a.trackDecoders[id] = &decoderQueue{taskQueue: taskQueue{loop: a.session.config.Loop}, Decoders: decoders}
}

func (a *applicationOutput) removeDecoders(id wire.TrackID) {
	if queue := a.trackDecoders[id]; queue != nil {
		queue.isRemoved.Store(true)
		delete(a.trackDecoders, id)
	}
}

// postDecoderCall discards call if the session closes or the subscription ends first, because the application may then release its decoder.
func (a *applicationOutput) postDecoderCall(queue *decoderQueue, encoding wire.Encoding, call func(Decoder)) {
	queue.post(func() {
		if decoder := queue.Decoders[encoding]; decoder != nil && a.session.ctx.Err() == nil && !queue.isRemoved.Load() {
			call(decoder)
		}
	})
}

func (a *applicationOutput) ResetDecoder() {
	a.postDecoderCall(&a.decoder, wire.EncodingMain, Decoder.Reset)
	for _, queue := range a.trackDecoders {
		a.postDecoderCall(queue, wire.EncodingMain, Decoder.Reset)
	}
}

func (a *applicationOutput) DecodeFrame(path wire.PathID, frame wire.Frame) {
	a.session.media.updateResolution(frame)
	queue := a.findDecoderQueue(frame.Track)
	if queuedCount := queue.countTasks(); queuedCount < maxQueuedMedia {
		a.postDecoderCall(queue, frame.Encoding, a.buildDecodeCall(path, frame, queuedCount == 0))
	} else if queuedCount == maxQueuedMedia {
		stream := wire.StreamID{Track: frame.Track}
		a.postDecoderCall(queue, wire.EncodingMain, func(Decoder) {
			queue.needsKeyframe[wire.EncodingThumbnail] = true
			a.requestKeyframe(queue, stream)
		})
	}
}

func (a *applicationOutput) buildDecodeCall(path wire.PathID, frame wire.Frame, isDecoderIdle bool) func(Decoder) {
	queue := a.findDecoderQueue(frame.Track)
	isAccepted, postedAt := isDecoderIdle && uint64(frame.Epoch) == a.epoch.Load(), a.session.getTime()
	return func(decoder Decoder) {
		a.runDecoder(queue, decoder, path, frame, isAccepted && a.session.getTime()-postedAt <= maxDecoderStartDelay)
	}
}

func (a *applicationOutput) runDecoder(queue *decoderQueue, decoder Decoder, path wire.PathID, frame wire.Frame, isAccepted bool) {
	s := a.session
	needsKeyframe := &queue.needsKeyframe[frame.Encoding]
	if *needsKeyframe = *needsKeyframe && !frame.Keyframe; *needsKeyframe {
		return
	}
	// A newer epoch may have been adopted while the frame was queued.
	if !isAccepted && uint64(frame.Epoch) != a.epoch.Load() {
		a.requestKeyframe(queue, frame.StreamID)
	} else if err := decoder.Decode(frame); err != nil {
		s.config.Logger.Warn("decoding failed", "track", frame.Track, "frame", frame.Number, "error", err)
		a.requestKeyframe(queue, frame.StreamID)
	} else {
		s.handleMediaEvent(func(now time.Duration) { s.engine.HandleDecodedFrame(now, path, frame.FrameHeader) })
	}
}

func (a *applicationOutput) requestKeyframe(queue *decoderQueue, stream wire.StreamID) {
	queue.needsKeyframe[stream.Encoding] = true
	a.session.handleEvent(func(now time.Duration) { a.session.engine.HandleDecodeFailure(now, stream) })
}
