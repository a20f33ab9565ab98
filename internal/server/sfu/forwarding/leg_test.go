package forwarding

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/peer/engine"
	"github.com/galewright/galewright/internal/peer/engine/channel"
	"github.com/galewright/galewright/internal/peer/transport"
	"github.com/galewright/galewright/internal/wire"
)

// viewerLeg is the SFU's end of a viewer's session, which has a path but no route yet. A command that no test expects panics.
type viewerLeg struct {
	engine.Output
	engine *engine.Engine
	leg    *engine.Leg
	now    time.Duration
	// sent is the concatenation of all datagrams.
	sent []byte
}

func (*viewerLeg) DialSocket(channel.SocketID, string, string, int)  {}
func (*viewerLeg) CloseSocket(channel.SocketID)                      {}
func (*viewerLeg) SendMessage(channel.SocketID, *wire.ClientMessage) {}
func (*viewerLeg) SaveState([]byte)                                  {}
func (*viewerLeg) SettingsChanged(engine.Settings)                   {}
func (*viewerLeg) StatusChanged(engine.Status)                       {}
func (*viewerLeg) GrantAdopted(*wire.Grant)                          {}
func (*viewerLeg) ResetDecoder()                                     {}
func (*viewerLeg) OpenPath(*wire.PathConfig)                         {}
func (*viewerLeg) CheckRoute(wire.PathID, transport.RouteID)         {}
func (*viewerLeg) RequestStreams(wire.PathID, string)                {}

func (v *viewerLeg) SendDatagrams(_ wire.PathID, _ transport.RouteID, datagrams []wire.Datagram) {
	for _, datagram := range datagrams {
		v.sent = append(v.sent, datagram.Bytes...)
	}
}

func newViewerLeg(t *testing.T) *viewerLeg {
	v := &viewerLeg{now: time.Hour}
	var err error
	v.engine, err = engine.New(v.now, engine.Config{Role: wire.Role_FIELD, Instance: &wire.Instance{Id: 1}, NodeURLs: []string{"wss://node"}}, v)
	require.NoError(t, err)
	v.leg = engine.NewLeg(v.engine)
	v.engine.Advance(v.now)
	v.engine.HandleSocketOpen(v.now, 1, "")
	v.engine.HandleMessage(v.now, 1, &wire.ServerMessage{Update: &wire.Update{
		Version: 3, PathConfigs: []*wire.PathConfig{{Id: 1}},
		Peers: []*wire.Peer{
			{Role: wire.Role_FIELD, Instance: &wire.Instance{Id: 1}, Generation: 1},
			{Role: wire.Role_EXPERT, Instance: &wire.Instance{Id: 2}, Generation: 1},
		},
		Grant: &wire.Grant{
			Version: 3, Epoch: 1, Step: wire.Step_REJOIN, Outcome: wire.Outcome_OPEN, FieldGeneration: 1, ExpertGeneration: 1,
			Paths: []*wire.Path{{Id: 1, Kind: wire.PathKind_DIRECT, InUse: true}},
		},
	}})
	v.engine.Advance(v.now)
	return v
}

// runOnRoute opens a route, on which the viewer announces its features but answers nothing, and returns what is sent in 500 ms.
func (v *viewerLeg) runOnRoute(t *testing.T) string {
	control, err := (&wire.Control{Probe: &wire.Probe{SentAtUs: 1}, Features: uint32(wire.SupportedFeatures)}).MarshalVT()
	require.NoError(t, err)
	v.engine.HandleRouteOpen(v.now, 1, transport.Route{ID: 1})
	v.engine.HandleDatagram(v.now, 1, 1, wire.Datagram{Bytes: wire.AppendDatagramHeader(nil, 1, control)})
	for end := v.now + 500*time.Millisecond; v.now < end; v.now += step {
		v.engine.Advance(v.now)
	}
	require.NotEmpty(t, v.sent)
	return string(v.sent)
}

func TestDetailIsWithheldForAsLongAsItsFault(t *testing.T) {
	v := newViewerLeg(t)
	v.leg.SetInput(v.now, engine.LegInput{Source: engine.VideoSource{Fault: wire.Reason_PUBLISHER_STALLED, Detail: "cause of the stall"}})
	require.NotContains(t, v.runOnRoute(t), "cause of the stall", "only the end of a fault ends its detail at the viewer")
}

func TestMuteDiscardsSpeechThatWaitsForAListener(t *testing.T) {
	v := newViewerLeg(t)
	members := []Member{{Role: wire.Role_EXPERT}, {Role: wire.Role_FIELD, Speaker: wire.PublisherSpeaker}, {Role: wire.Role_EXPERT, Speaker: 2}}
	v.leg.SendAudio(v.now, wire.AudioPacket{CapturedAt: v.now, Speaker: 2, Payload: []byte("another speaker")})
	v.leg.SendAudio(v.now, wire.AudioPacket{CapturedAt: v.now, Speaker: wire.PublisherSpeaker, Payload: []byte("waiting speech")})
	members[1].IsMuted = true
	v.leg.SetInput(v.now, DeriveInput(v.now, members, 0, new(Source)))
	sent := v.runOnRoute(t)
	require.NotContains(t, sent, "waiting speech")
	require.Contains(t, sent, "another speaker")
}
