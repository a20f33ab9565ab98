package acceptance

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/galewright/galewright/client"
	"github.com/galewright/galewright/internal/wire"
)

type arrivalKind string

const (
	frameArrival    arrivalKind = "frame"
	packetsArrival  arrivalKind = "video packets"
	segmentArrival  arrivalKind = "segment"
	feedbackArrival arrivalKind = "feedback"
	controlArrival  arrivalKind = "control"
)

var arrivalKinds = map[wire.DatagramKind]arrivalKind{
	wire.KindSegment: segmentArrival, wire.KindFeedback: feedbackArrival, wire.KindControl: controlArrival,
}

// arrival is one message from the other peer, between the transport and the client.
type arrival struct {
	kind     arrivalKind
	path     *pathTap
	epoch    wire.Epoch
	keyframe bool
	control  *wire.Control
	// deliver passes the message to a handler, which may belong to another path.
	deliver func(client.PathHandler)
}

func isVideo(a arrival) bool   { return a.kind == frameArrival || a.kind == packetsArrival }
func isPayload(a arrival) bool { return a.kind != controlArrival }

// transportTap records, and can drop, what a real transport delivers.
type transportTap struct {
	transport client.Transport

	arrivalFilter dropFilter[arrival]
	// arrivals includes the dropped ones.
	arrivals   eventLog[arrival]
	paths      eventLog[*pathTap]
	sentFrames eventLog[client.FrameHeader]
	sentAudio  eventLog[[]byte]
	sentChunks eventLog[chunkID]
	violations eventLog[string]
}

func (t *transportTap) OpenPath(role client.Role, config *client.PathConfig, handler client.PathHandler) (client.Path, error) {
	if t.paths.contains(time.Time{}, func(earlier *pathTap) bool { return earlier.config.Id == config.Id }) {
		t.violations.record(fmt.Sprintf("path %d was opened twice", config.Id))
	}
	path := &pathTap{PathHandler: handler, owner: t, config: config}
	t.paths.record(path)
	var err error
	path.Path, err = t.transport.OpenPath(role, config, path)
	return path, err
}

// pathTap is both the client's Path and the transport's PathHandler.
type pathTap struct {
	client.Path
	client.PathHandler
	owner  *transportTap
	config *client.PathConfig
	closed atomic.Bool
	// newestProbe is the last one received, or nil.
	newestProbe atomic.Pointer[wire.Probe]
}

func (p *pathTap) Close() {
	p.closed.Store(true)
	p.Path.Close()
}

func (p *pathTap) checkOpen(method string) {
	if p.closed.Load() {
		p.owner.violations.record(fmt.Sprintf("%s on closed path %d", method, p.config.Id))
	}
}

func (p *pathTap) SendFrame(frame client.Frame) {
	p.checkOpen("SendFrame")
	p.owner.sentFrames.record(frame.FrameHeader)
	p.Path.SendFrame(frame)
}

func (p *pathTap) SendAudio(packet []byte, duration time.Duration) {
	p.checkOpen("SendAudio")
	p.owner.sentAudio.record(packet)
	p.Path.SendAudio(packet, duration)
}

func (p *pathTap) SendDatagrams(datagrams []client.Datagram) {
	p.checkOpen("SendDatagrams")
	for _, datagram := range datagrams {
		if kind, _, body, _ := wire.ParseDatagram(datagram.Bytes); kind == wire.KindSegment {
			p.owner.sentChunks.record(parseChunkID(body))
		}
	}
	p.Path.SendDatagrams(datagrams)
}

func (p *pathTap) handleArrival(arrived arrival) {
	arrived.path = p
	p.owner.arrivals.record(arrived)
	if !p.owner.arrivalFilter.shouldDrop(arrived) {
		arrived.deliver(p.PathHandler)
	}
}

func (p *pathTap) FrameReceived(frame client.Frame) {
	p.handleArrival(arrival{
		kind: frameArrival, epoch: frame.Epoch, keyframe: frame.Keyframe,
		deliver: func(handler client.PathHandler) { handler.FrameReceived(frame) },
	})
}

func (p *pathTap) VideoPacketsReceived(packets client.VideoArrival) {
	p.handleArrival(arrival{
		kind: packetsArrival, epoch: packets.Epoch,
		deliver: func(handler client.PathHandler) { handler.VideoPacketsReceived(packets) },
	})
}

func (p *pathTap) DatagramsReceived(datagrams []client.Datagram) {
	for _, datagram := range datagrams {
		kind, epoch, body, err := wire.ParseDatagram(datagram.Bytes)
		arrived := arrival{
			kind: arrivalKinds[kind], epoch: epoch,
			deliver: func(handler client.PathHandler) { handler.DatagramsReceived([]client.Datagram{datagram}) },
		}
		if kind == wire.KindControl {
			arrived.control = new(wire.Control)
			err = arrived.control.UnmarshalVT(body)
			p.newestProbe.Store(arrived.control.Probe)
		}
		if err != nil {
			p.owner.violations.record(fmt.Sprint("received datagram: ", err))
		}
		p.handleArrival(arrived)
	}
}
