package client

import (
	"time"

	"github.com/galewright/galewright/internal/wire"
)

// pathHandler passes the events of one path to the engine, which discards those of a closed path.
type pathHandler struct {
	session *Session
	id      wire.PathID
	config  *PathConfig
	// path is nil if it failed to open. Only the flushing goroutine uses it.
	path Path
}

func (h *pathHandler) perform(call func(Path)) {
	if call != nil {
		if h.path != nil {
			call(h.path)
		}
		return
	}
	path, err := h.session.config.Transport.OpenPath(h.session.role, h.config, h)
	if err != nil {
		h.PathFailed(err)
		return
	}
	h.path = path
}

func (h *pathHandler) DescriptionChanged(description PathDescription) {
	h.session.handleEvent(func(time.Duration) { h.session.engine.DescriptionChanged(h.id, description) })
}

func (h *pathHandler) PathConnected() {
	h.session.handleEvent(func(now time.Duration) { h.session.engine.PathConnected(now, h.id) })
}

func (h *pathHandler) RouteChanged() {
	h.session.handleEvent(func(now time.Duration) { h.session.engine.RouteChanged(now, h.id) })
}

func (h *pathHandler) PathFailed(error) {
	h.session.handleEvent(func(now time.Duration) { h.session.engine.PathFailed(now, h.id) })
}

func (h *pathHandler) DatagramsReceived(datagrams []Datagram) {
	h.session.handleEvent(func(now time.Duration) {
		for _, datagram := range datagrams {
			h.session.engine.DatagramReceived(now, h.id, datagram.Bytes)
		}
	})
}

func (h *pathHandler) FrameReceived(frame Frame) {
	h.session.handleEvent(func(now time.Duration) {
		if h.session.engine.FrameReceived(now, h.id, frame.FrameHeader) {
			h.session.application.decodeFrameLocked(now, h.id, frame)
		}
	})
}

func (h *pathHandler) VideoPacketsReceived(arrival VideoArrival) {
	h.session.handleEvent(func(now time.Duration) { h.session.engine.VideoPacketsReceived(now, h.id, arrival) })
}

func (h *pathHandler) AudioReceived(packet []byte) {
	h.session.handleEvent(func(time.Duration) {
		if h.session.engine.AcceptsAudio(h.id) {
			h.session.application.playAudioLocked(packet)
		}
	})
}

func (h *pathHandler) KeyframeNeeded() {
	h.session.handleEvent(func(now time.Duration) { h.session.engine.KeyframeNeeded(now, h.id) })
}
