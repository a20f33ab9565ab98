package simulation

import (
	"time"

	"github.com/galewright/galewright/internal/peer/transport"
	"github.com/galewright/galewright/internal/wire"
)

func (i *instance) OpenPath(config *wire.PathConfig) {
	id := wire.PathID(config.Id)
	opened, err := i.record.TapTransport(modelTransport{i}).OpenPath(i.peer.role, config, pathHandler{i, id})
	checkError(err)
	i.paths[id] = opened
}

func (i *instance) ClosePath(id wire.PathID) {
	i.paths[id].Close()
	delete(i.paths, id)
}

func (i *instance) SetRemoteDescription(id wire.PathID, payload []byte) {
	i.paths[id].SetRemoteDescription(payload)
}

func (i *instance) SendDatagrams(id wire.PathID, datagrams []wire.Datagram) {
	i.paths[id].SendDatagrams(datagrams)
}

// SelectMediaPath needs no action, because each frame plan names its path.
func (i *instance) SelectMediaPath(wire.PathID) {}

func (i *instance) SetConditions(id wire.PathID, conditions transport.Conditions) {
	i.paths[id].SetConditions(conditions)
}

// pathHandler implements transport.Handler. Paths call it inside an event of the instance.
type pathHandler struct {
	*instance
	id wire.PathID
}

func (h pathHandler) PathConnected()       { h.engine.PathConnected(h.getTime(), h.id) }
func (h pathHandler) RouteChanged()        { h.engine.RouteChanged(h.getTime(), h.id) }
func (h pathHandler) PathFailed(error)     { h.engine.PathFailed(h.getTime(), h.id) }
func (h pathHandler) KeyframeNeeded()      { h.engine.KeyframeNeeded(h.getTime(), h.id) }
func (h pathHandler) AudioReceived([]byte) {}

func (h pathHandler) DescriptionChanged(description transport.LocalDescription) {
	h.engine.DescriptionChanged(h.id, description)
}

func (h pathHandler) DatagramsReceived(datagrams []wire.Datagram) {
	for _, datagram := range datagrams {
		h.engine.DatagramReceived(h.getTime(), h.id, datagram.Bytes)
	}
}

func (h pathHandler) FrameReceived(frame wire.Frame) {
	if h.engine.FrameReceived(h.getTime(), h.id, frame.FrameHeader) {
		h.scheduleEvent(decodeDelay, func(now time.Duration) { h.decodeFrame(now, h.id, frame) })
	}
}

func (h pathHandler) VideoPacketsReceived(arrival transport.VideoArrival) {
	h.engine.VideoPacketsReceived(h.getTime(), h.id, arrival)
}
