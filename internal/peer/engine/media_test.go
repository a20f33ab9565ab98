package engine_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/peer/engine"
	"github.com/galewright/galewright/internal/peer/engine/dataplane/packet"
	"github.com/galewright/galewright/internal/peer/engine/dataplane/video"
	"github.com/galewright/galewright/internal/peer/engine/track"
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
	d.HandleRouteOpen(d.now, 1, transport.Route{ID: 1})
	var sender video.Sender
	receiveFrame := func(number uint32, keyframe bool) {
		sender.AddFrame(0, wire.Frame{FrameHeader: wire.FrameHeader{Number: number, Keyframe: keyframe}}, 1000)
		header := packet.Header{Mode: packet.ReportLater, Route: 1, Sequence: uint64(number)}
		bytes := packet.StartLastRecord(header.AppendTo(wire.AppendDatagramHeader(nil, 1, nil)), packet.KindFragment)
		bytes, _, _ = sender.AppendFragment(bytes, video.Protection{})
		d.HandleDatagram(d.now, 1, 1, wire.Datagram{Bytes: bytes})
		d.advanceBy(time.Millisecond)
	}
	receiveIntent := func(intent *wire.Intent) {
		peers := []*wire.Peer{{Role: wire.Role_FIELD, Generation: 1, Intent: intent}}
		d.HandleMessage(d.now, 1, &wire.ServerMessage{Update: &wire.Update{Peers: peers}})
	}

	receiveFrame(0, true)
	receiveIntent(&wire.Intent{Sequence: 1, VideoPaused: true})
	receiveFrame(1, true)
	receiveIntent(&wire.Intent{Sequence: 2})
	receiveFrame(2, false)
	receiveFrame(3, true)
	require.Equal(t, []uint32{0, 3}, d.decodedNumbers)
}

func TestTracksOfTwoDevicesWithoutAStoreHaveDifferentIDs(t *testing.T) {
	var trackIDs [2]wire.TrackID
	for index := range trackIDs {
		instance := &wire.Instance{Id: uint64(index + 1), IsStoreUnknown: true}
		publisher, err := engine.New(time.Hour, engine.Config{Role: wire.Role_EXPERT, Instance: instance, NodeURLs: []string{"wss://node"}}, &driver{})
		require.NoError(t, err)
		trackIDs[index], err = publisher.PublishTrack(time.Hour, track.Description{Label: "Screen"}, engine.VideoConfig{})
		require.NoError(t, err)
	}
	require.NotEqual(t, trackIDs[0], trackIDs[1])
}

func (*driver) CheckRoute(wire.PathID, transport.RouteID) {}
func (*driver) RequestStreams(wire.PathID, string)        {}

func FuzzControl(f *testing.F) {
	for _, control := range []*wire.Control{
		{Probe: &wire.Probe{SentAtUs: 1 << 63, EchoUs: 1}, Heartbeat: &wire.Heartbeat{PictureAgeMs: new(uint32(1 << 31))}},
		{Probe: &wire.Probe{SentAtUs: 1}, Heartbeat: &wire.Heartbeat{Intent: &wire.Intent{Generation: 1, Left: true}}},
		{Probe: &wire.Probe{SentAtUs: 1}, Heartbeat: &wire.Heartbeat{Tracks: &wire.TrackReport{
			Published: []*wire.TrackState{{Index: 4}, {Index: 260}}, Received: []*wire.TrackState{{}}, MainIndex: 9, PriorityMask: 1<<32 - 1,
			Description: &wire.TrackDescription{Index: 4, Id: 1, Label: "a\nb"},
		}}},
		{Grant: &wire.Grant{Epoch: 2, Step: wire.Step_WAIT, Outcome: wire.Outcome_OPEN, FieldGeneration: 1, ExpertGeneration: 1}},
	} {
		encoded, _ := control.MarshalVT()
		f.Add(encoded)
	}
	f.Fuzz(func(t *testing.T, control []byte) {
		d := newDriver(t)
		d.joinSession()
		d.HandleRouteOpen(d.now, 1, transport.Route{ID: 1})
		d.HandleDatagram(d.now, 1, 1, wire.Datagram{Bytes: wire.AppendDatagramHeader(nil, 1, control)})
		for range 10 {
			d.advanceBy(300 * time.Millisecond)
		}
		require.True(t, d.open[1], "only the registry closes a path")
		require.NotEqual(t, wire.Status_ENDED, d.status.Status)
		for _, message := range d.messages {
			require.LessOrEqual(t, message.Report.GetEpoch(), uint64(1), "a node takes a higher epoch for a rollback")
		}
	})
}
