package history

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/galewright/galewright/internal/peer/call"
	"github.com/galewright/galewright/internal/peer/engine/dataplane/packet"
	"github.com/galewright/galewright/internal/peer/engine/transfer"

	"github.com/galewright/galewright/internal/peer/transport"
	"github.com/galewright/galewright/internal/wire"
)

// TapTransport returns a transport that records the paths and the traffic of inner, except those of secondary legs.
func (i *Instance) TapTransport(inner transport.Transport) transport.Transport {
	if opener, isOpener := inner.(transport.RendezvousOpener); isOpener {
		return struct {
			transportTap
			transport.RendezvousOpener
		}{transportTap{inner, i}, opener}
	}
	return transportTap{inner, i}
}

type transportTap struct {
	inner    transport.Transport
	instance *Instance
}

func (t transportTap) OpenPath(role wire.Role, config *wire.PathConfig,
	handler transport.Handler) (transport.Path, error) {
	if call.IsSecondaryPath(wire.PathID(config.GetId())) {
		return t.inner.OpenPath(role, config, handler)
	}
	recorder := &pathRecorder{instance: t.instance, path: wire.PathID(config.GetId())}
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
	recorder *pathRecorder
}

func (p *pathTap) SendDatagrams(route transport.RouteID, datagrams []wire.Datagram) {
	p.recorder.recordDatagrams(true, datagrams)
	p.Path.SendDatagrams(route, datagrams)
}

func (p *pathTap) Close() {
	p.recorder.recordEvent(PathClosed, "")
	p.Path.Close()
}

type handlerTap struct {
	transport.Handler
	recorder *pathRecorder
}

func (h *handlerTap) RouteOpened(route transport.Route) {
	h.recorder.recordEvent(PathConnected, fmt.Sprintf("route %d, %s on %s", route.ID, route.Protocol, route.Uplink))
	h.Handler.RouteOpened(route)
}

func (h *handlerTap) PathFailed(err error) {
	h.recorder.recordEvent(PathFailed, err.Error())
	h.Handler.PathFailed(err)
}

func (h *handlerTap) DatagramsReceived(route transport.RouteID, datagrams []wire.Datagram) {
	h.recorder.recordDatagrams(false, datagrams)
	h.Handler.DatagramsReceived(route, datagrams)
}

type pathRecorder struct {
	instance *Instance
	path     wire.PathID
	// joiners restore the records that a small MTU has split. The recorder's mutex protects them.
	joiners map[joinerKey]*packet.Joiner
}

type joinerKey struct {
	sent  bool
	route uint32
}

func (p *pathRecorder) recordEvent(kind EventKind, detail string) {
	p.instance.recordPathEvent(kind, p.path, detail)
}

func (p *pathRecorder) recordDatagrams(sent bool, datagrams []wire.Datagram) {
	p.instance.updateSession(func(_ *Session, stamp Stamp) {
		run := packetRun{recorder: p.instance.recorder, stamp: stamp}
		for _, datagram := range datagrams {
			p.recordDatagramLocked(&run, sent, datagram)
		}
		run.flushLocked()
	})
}

// packetRun counts consecutive packets of one flow, such as the fragments of a frame, with one lookup.
type packetRun struct {
	recorder *Recorder
	stamp    Stamp
	flow     Flow
	count    int
}

func (r *packetRun) addPacketLocked(flow Flow) {
	if flow != r.flow {
		r.flushLocked()
	}
	r.flow = flow
	r.count++
}

func (r *packetRun) flushLocked() {
	if r.count > 0 {
		r.recorder.countPacketsLocked(r.stamp, r.flow, r.count)
		r.count = 0
	}
}

// recordDatagramLocked ignores parse errors, after which the remaining parts are empty.
func (p *pathRecorder) recordDatagramLocked(run *packetRun, sent bool, datagram wire.Datagram) {
	epoch, control, encoded, _ := wire.ParseDatagram(datagram.Bytes)
	if hasHeartbeat(control) {
		run.addPacketLocked(Flow{Sent: sent, Path: p.path, Epoch: epoch, Kind: Heartbeats})
	}
	header, records, _ := packet.ParseHeader(encoded)
	for elidedSize := datagram.ElidedSize; len(records) > 0; {
		kind, body, rest, _ := packet.ParseRecord(records)
		records = rest
		flow := Flow{Sent: sent, Path: p.path, Epoch: epoch}
		switch kind {
		case packet.KindPiece:
			records, elidedSize, _ = p.getJoinerLocked(joinerKey{sent, header.Route}).AddPiece(header.Sequence, body, elidedSize)
			continue
		case packet.KindSegment:
			flow.Kind = Segments
			flow.Transfer, _, _, _, _ = transfer.LocateSegment(body, elidedSize)
			if !sent {
				p.instance.recorder.fileData.countSegment(p.instance.role, body, elidedSize)
			}
		case packet.KindFragment, packet.KindParity, packet.KindStreamFragment, packet.KindStreamParity:
			flow.Kind = Frames
		case packet.KindStatus, packet.KindInventories:
			flow.Kind = Feedback
		default:
			continue
		}
		run.addPacketLocked(flow)
	}
}

func (p *pathRecorder) getJoinerLocked(key joinerKey) *packet.Joiner {
	if p.joiners == nil {
		p.joiners = map[joinerKey]*packet.Joiner{}
	}
	if p.joiners[key] == nil {
		p.joiners[key] = new(packet.Joiner)
	}
	return p.joiners[key]
}

// heartbeatField is the field number of wire.Control.Heartbeat.
const heartbeatField = 4

// hasHeartbeat scans an encoded wire.Control, because decoding it would allocate.
func hasHeartbeat(control []byte) bool {
	for {
		number, _, length := protowire.ConsumeField(control)
		if length < 0 || number == heartbeatField {
			return length > 0
		}
		control = control[length:]
	}
}

func (r *Recorder) countPacketsLocked(stamp Stamp, flow Flow, count int) {
	traffic := r.session.Traffic
	isExpired := func(index int) bool { return stamp.At-traffic[index].At-traffic[index].Length > MaxTrafficGap }
	for _, index := range r.openTraffic {
		if open := &traffic[index]; open.Instance == stamp.Instance && open.Flow == flow && !isExpired(index) {
			open.Length = stamp.At - open.At
			open.Count += count
			return
		}
	}
	r.openTraffic = append(slices.DeleteFunc(r.openTraffic, isExpired), len(traffic))
	r.session.Traffic = append(r.session.Traffic, Traffic{Stamp: stamp, Flow: flow, Count: count})
}
