package engine_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/peer/engine"
	"github.com/galewright/galewright/internal/peer/engine/channel"
	"github.com/galewright/galewright/internal/peer/transport"
	"github.com/galewright/galewright/internal/wire"
)

// driver records what an expert's engine commands. A command that no test expects panics.
type driver struct {
	engine.Output
	*engine.Engine
	now      time.Duration
	status   engine.Status
	messages []*wire.ClientMessage
	open     map[wire.PathID]bool
	// decodedNumbers lists the frames that went to the decoder.
	decodedNumbers []uint32
}

func (*driver) DialSocket(channel.SocketID, string, string, int) {}
func (*driver) CloseSocket(channel.SocketID)                     {}
func (*driver) SaveState([]byte)                                 {}
func (*driver) SettingsChanged(engine.Settings)                  {}
func (*driver) GrantAdopted(*wire.Grant)                         {}
func (*driver) ResetDecoder()                                    {}
func (d *driver) StatusChanged(status engine.Status)             { d.status = status }
func (d *driver) OpenPath(config *wire.PathConfig)               { d.open[wire.PathID(config.Id)] = true }
func (d *driver) ClosePath(id wire.PathID)                       { delete(d.open, id) }
func (d *driver) SendMessage(_ channel.SocketID, message *wire.ClientMessage) {
	d.messages = append(d.messages, message)
}

func newDriver(t *testing.T) *driver {
	d := &driver{now: time.Hour, open: map[wire.PathID]bool{}}
	config := engine.Config{Role: wire.Role_EXPERT, Instance: &wire.Instance{Id: 1}, NodeURLs: []string{"wss://node"}}
	var err error
	d.Engine, err = engine.New(d.now, config, d)
	require.NoError(t, err)
	d.Advance(d.now)
	return d
}

func (d *driver) advanceBy(duration time.Duration) {
	d.now += duration
	d.Advance(d.now)
}

// joinSession opens a socket and grants epoch 1 with the direct path 1.
func (d *driver) joinSession() {
	d.HandleSocketOpen(d.now, 1, "")
	d.HandleMessage(d.now, 1, &wire.ServerMessage{Update: &wire.Update{
		Version: 3, PathConfigs: []*wire.PathConfig{{Id: 1}},
		Peers: []*wire.Peer{
			{Role: wire.Role_EXPERT, Instance: &wire.Instance{Id: 1}, Generation: 1}, {Role: wire.Role_FIELD, Generation: 1},
		},
		Grant: &wire.Grant{
			Version: 3, Epoch: 1, Step: wire.Step_REJOIN, Outcome: wire.Outcome_OPEN, FieldGeneration: 1, ExpertGeneration: 1,
			Paths: []*wire.Path{{Id: 1, Kind: wire.PathKind_DIRECT, InUse: true}},
		},
	}})
	d.Advance(d.now)
}

func TestHelloCarriesRejoin(t *testing.T) {
	d := newDriver(t)
	d.joinSession()
	require.NotNil(t, d.messages[0].Hello)
	require.Equal(t, wire.Step_REJOIN, d.messages[0].Requests[0].GetBeginAttempt().GetStep())
}

func TestStatusNamesSignalingFailure(t *testing.T) {
	d := newDriver(t)
	d.HandleSocketClose(d.now, 1, "untrusted certificate")
	d.advanceBy(500 * time.Millisecond)
	require.Equal(t, wire.Reason_SIGNALING_UNREACHABLE, d.status.Reason)
	require.Contains(t, d.status.Detail, "untrusted certificate")
}

func TestPathOutlivesSilenceAndStatusNamesRouteFailures(t *testing.T) {
	d := newDriver(t)
	d.joinSession()
	d.HandleRouteFailure(d.now, 1, transport.RouteFailure{
		Uplink: "eth0", Protocol: transport.TLS, Remote: "relay", Cause: "reset",
	})
	d.HandleRouteFailure(d.now, 9, transport.RouteFailure{Cause: "a closed path's callback"})
	d.advanceBy(time.Hour)
	require.True(t, d.open[1])
	require.Equal(t, wire.Status_DEGRADED, d.status.Status)
	require.Contains(t, d.status.Detail, "tls from eth0 to relay: reset")
	require.NotContains(t, d.status.Detail, "closed path")
}

func TestFailedPathIsClosedAndDropped(t *testing.T) {
	d := newDriver(t)
	d.joinSession()
	d.HandlePathFailure(d.now, 1, "invalid description")
	d.advanceBy(time.Millisecond)
	require.Empty(t, d.open)
	require.EqualValues(t, 1, d.messages[len(d.messages)-1].Requests[0].GetDropPath().GetPath())
}
