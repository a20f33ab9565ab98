package engine_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/peer/engine"
	"github.com/galewright/galewright/internal/peer/engine/channel"
	"github.com/galewright/galewright/internal/wire"
)

// discoveryDriver also records dials, the state and requests for URLs.
type discoveryDriver struct {
	driver
	state      []byte
	dialedURLs []string
	fetchCount int
}

func (d *discoveryDriver) SaveState(state []byte) { d.state = state }

func (d *discoveryDriver) DialSocket(_ channel.SocketID, nodeURL, _ string, _ int) {
	d.dialedURLs = append(d.dialedURLs, nodeURL)
}

func newDiscoveryDriver(t *testing.T, state []byte) *discoveryDriver {
	d := &discoveryDriver{driver: driver{now: time.Hour}}
	var err error
	d.Engine, err = engine.New(d.now, engine.Config{
		Role: wire.Role_EXPERT, Instance: &wire.Instance{Id: 1}, NodeURLs: []string{"wss://removed"}, State: state,
		FetchNodeURLs: func() { d.fetchCount++ },
	}, d)
	require.NoError(t, err)
	d.Advance(d.now)
	return d
}

func (d *discoveryDriver) waitFor(duration time.Duration) {
	for end := d.now + duration; d.now < end; {
		d.advanceBy(50 * time.Millisecond)
	}
}

func TestRestartedPeerDialsTheNodesThatItsStoreKnows(t *testing.T) {
	first := newDiscoveryDriver(t, nil)
	first.HandleSocketOpen(first.now, 1, "")
	for _, nodeURL := range []string{"wss://removed", "wss://added"} {
		first.HandleMessage(first.now, 1, &wire.ServerMessage{Welcome: &wire.Welcome{NodeUrls: []string{nodeURL}}})
	}
	first.advanceBy(time.Millisecond)
	restarted := newDiscoveryDriver(t, first.state)
	restarted.waitFor(time.Second)
	require.Equal(t, []string{"wss://removed", "wss://added"}, restarted.dialedURLs[:2])
}

func TestApplicationIsAskedForNodesWhileNoneAnswers(t *testing.T) {
	d := newDiscoveryDriver(t, nil)
	d.waitFor(5 * time.Second)
	require.Zero(t, d.fetchCount)
	d.waitFor(25 * time.Second)
	require.Equal(t, 2, d.fetchCount)
	require.Equal(t, wire.Reason_SIGNALING_UNREACHABLE, d.status.Reason)
	require.Contains(t, d.status.Detail, "wss://removed: connection timed out")
	d.AddNodeURLs([]string{"wss://added"})
	d.waitFor(2 * time.Second)
	require.Contains(t, d.dialedURLs, "wss://added")
}

func TestStatusNamesRegistryThatCannotAdmit(t *testing.T) {
	d := newDiscoveryDriver(t, nil)
	d.HandleSocketOpen(d.now, 1, "")
	d.HandleMessage(d.now, 1, &wire.ServerMessage{Reply: &wire.Reply{RequestId: 1, Result: wire.Result_UNAVAILABLE}})
	d.waitFor(time.Second)
	require.Equal(t, wire.Reason_REGISTRY_UNAVAILABLE, d.status.Reason)
}
