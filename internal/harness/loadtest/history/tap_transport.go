package history

import (
	"slices"

	"github.com/galewright/galewright/internal/peer/transport"
	"github.com/galewright/galewright/internal/wire"
)

// TapTransport returns a transport that records the paths and the traffic of inner.
func (i *Instance) TapTransport(inner transport.Transport) transport.Transport {
	return transportTap{inner, i}
}

type transportTap struct {
	inner    transport.Transport
	instance *Instance
}

func (t transportTap) OpenPath(role wire.Role, config *wire.PathConfig, handler transport.Handler) (transport.Path, error) {
	recorder := pathRecorder{t.instance, wire.PathID(config.GetId())}
	recorder.recordEvent(PathOpened, config.GetKind().String())
	path, err := t.inner.OpenPath(role, config, &handlerTap{handler, recorder})
	if err != nil {
		recorder.recordEvent(PathFailed, err.Error())
		return nil, err
	}
	return &pathTap{path, recorder}, nil
}

type pathTap struct {
	transport.Path
	recorder pathRecorder
}

func (p *pathTap) SendDatagrams(datagrams []wire.Datagram) {
	p.recorder.recordDatagrams(true, datagrams)
	p.Path.SendDatagrams(datagrams)
}

func (p *pathTap) SendFrame(frame wire.Frame) {
	p.recorder.recordFrame(true, frame.Epoch)
	p.Path.SendFrame(frame)
}

func (p *pathTap) Close() {
	p.recorder.recordEvent(PathClosed, "")
	p.Path.Close()
}

type handlerTap struct {
	transport.Handler
	recorder pathRecorder
}

func (h *handlerTap) PathConnected() {
	h.recorder.recordEvent(PathConnected, "")
	h.Handler.PathConnected()
}

func (h *handlerTap) PathFailed(err error) {
	h.recorder.recordEvent(PathFailed, err.Error())
	h.Handler.PathFailed(err)
}

func (h *handlerTap) DatagramsReceived(datagrams []wire.Datagram) {
	h.recorder.recordDatagrams(false, datagrams)
	h.Handler.DatagramsReceived(datagrams)
}

func (h *handlerTap) FrameReceived(frame wire.Frame) {
	h.recorder.recordFrame(false, frame.Epoch)
	h.Handler.FrameReceived(frame)
}

type pathRecorder struct {
	instance *Instance
	path     wire.PathID
}

func (p pathRecorder) recordEvent(kind EventKind, detail string) {
	p.instance.recordPathEvent(kind, p.path, detail)
}

func (p pathRecorder) recordFrame(sent bool, epoch wire.Epoch) {
	p.instance.updateSession(func(_ *Session, stamp Stamp) {
		p.instance.recorder.countPacketLocked(stamp, Flow{Sent: sent, Path: p.path, Epoch: epoch, Kind: Frames})
	})
}

func (p pathRecorder) recordDatagrams(sent bool, datagrams []wire.Datagram) {
	p.instance.updateSession(func(_ *Session, stamp Stamp) {
		for _, datagram := range datagrams {
			p.recordDatagramLocked(stamp, sent, datagram)
		}
	})
}

func (p pathRecorder) recordDatagramLocked(stamp Stamp, sent bool, datagram wire.Datagram) {
	kind, epoch, body, _ := wire.ParseDatagram(datagram.Bytes) // The kind is 0 on error.
	flow := Flow{Sent: sent, Path: p.path, Epoch: epoch}
	switch {
	case kind == wire.KindSegment:
		parsed, isValid := parseSegment(body, datagram.ElidedSize)
		flow.Kind, flow.Transfer = Segments, parsed.transfer
		if isValid && !sent {
			p.instance.recorder.fileData.countSegment(p.instance.role, parsed)
		}
	case kind == wire.KindFeedback:
		flow.Kind = Feedback
	case kind == wire.KindControl && hasHeartbeat(body):
		flow.Kind = Heartbeats
	default:
		return
	}
	p.instance.recorder.countPacketLocked(stamp, flow)
}

func hasHeartbeat(body []byte) bool {
	var control wire.Control
	return control.UnmarshalVT(body) == nil && control.Heartbeat != nil
}

func (r *Recorder) countPacketLocked(stamp Stamp, flow Flow) {
	traffic := r.session.Traffic
	isExpired := func(index int) bool { return stamp.At-traffic[index].At-traffic[index].Length > MaxTrafficGap }
	for _, index := range r.openTraffic {
		if open := &traffic[index]; open.Instance == stamp.Instance && open.Flow == flow && !isExpired(index) {
			open.Length = stamp.At - open.At
			open.Count++
			return
		}
	}
	r.openTraffic = append(slices.DeleteFunc(r.openTraffic, isExpired), len(traffic))
	r.session.Traffic = append(r.session.Traffic, Traffic{Stamp: stamp, Flow: flow, Count: 1})
}
