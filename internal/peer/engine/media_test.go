package engine_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/peer/engine/dataplane/packet"
	"github.com/galewright/galewright/internal/peer/engine/dataplane/video"
	"github.com/galewright/galewright/internal/peer/transport"
	"github.com/galewright/galewright/internal/wire"
)

func (*driver) SendDatagrams(wire.PathID, transport.RouteID, []wire.Datagram) {}

func (d *driver) DecodeFrame(_ wire.PathID, frame wire.Frame) {
	d.decodedNumbers = append(d.decodedNumbers, frame.Number)
}

func TestKeyframeThatOvertakesResumeLeavesNoFrameWithoutItsReference(t *testing.T) {
	d := newDriver(t)
	d.joinSession()
	d.RouteOpened(d.now, 1, transport.Route{ID: 1})
	var sender video.Sender
	receiveFrame := func(number uint32, keyframe bool) {
		sender.AddFrame(0, wire.Frame{FrameHeader: wire.FrameHeader{Number: number, Keyframe: keyframe}}, 1000)
		header := packet.Header{Mode: packet.ReportLater, Route: 1, Sequence: uint64(number)}
		bytes := packet.StartLastRecord(header.AppendTo(wire.AppendDatagramHeader(nil, 1, nil)), packet.KindFragment)
		bytes, _, _ = sender.AppendFragment(bytes, video.Protection{})
		d.DatagramReceived(d.now, 1, 1, wire.Datagram{Bytes: bytes})
		d.advanceBy(time.Millisecond)
	}
	receiveIntent := func(intent *wire.Intent) {
		peers := []*wire.Peer{{Role: wire.Role_FIELD, Generation: 1, Intent: intent}}
		d.MessageReceived(d.now, 1, &wire.ServerMessage{Update: &wire.Update{Peers: peers}})
	}

	receiveFrame(0, true)
	receiveIntent(&wire.Intent{Sequence: 1, VideoPaused: true})
	receiveFrame(1, true)
	receiveIntent(&wire.Intent{Sequence: 2})
	receiveFrame(2, false)
	receiveFrame(3, true)
	require.Equal(t, []uint32{0, 3}, d.decodedNumbers)
}
