package engine_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/peer/engine"
	"github.com/galewright/galewright/internal/peer/engine/channel"
	"github.com/galewright/galewright/internal/wire"
)

// refusedDriver is a driver whose only URL refuses every token.
type refusedDriver struct {
	driver
	dialID channel.SocketID
	// fetchedAt is the time of the first FetchToken.
	fetchedAt     time.Duration
	refusalCounts map[string]int
}

func (d *refusedDriver) DialSocket(id channel.SocketID, _, _ string, _ int) { d.dialID = id }
func (*refusedDriver) EngineStopped()                                       {}

func (d *refusedDriver) FetchToken() {
	if d.fetchedAt == 0 {
		d.fetchedAt = d.now
	}
}

// countRefusals returns the refusals of each token until the instance ends. The token "new" takes tokenDelay to fetch.
func countRefusals(t *testing.T, tokenDelay time.Duration) map[string]int {
	d := &refusedDriver{driver: driver{now: time.Hour}, refusalCounts: map[string]int{}}
	var err error
	d.Engine, err = engine.New(d.now, engine.Config{Instance: &wire.Instance{Id: 1}, NodeURLs: []string{"wss://proxy"}, Token: "old"}, d)
	require.NoError(t, err)
	for d.status.Reason != wire.Reason_UNAUTHORIZED {
		require.Less(t, d.now, time.Hour+time.Minute, "the instance has not ended")
		if d.advanceBy(10 * time.Millisecond); d.fetchedAt != 0 && d.now == d.fetchedAt+tokenDelay {
			d.SetToken("new")
		}
		if id := d.dialID; id != 0 {
			d.dialID = 0
			d.HandleSocketOpen(d.now, id, "")
			d.refusalCounts[d.messages[len(d.messages)-1].Hello.Token]++
			d.HandleMessage(d.now, id, &wire.ServerMessage{Error: &wire.SocketError{Code: wire.ErrorCode_TOKEN_INVALID}})
		}
	}
	return d.refusalCounts
}

func TestInstanceTriesTheTokenThatItIsFetchingBeforeItEnds(t *testing.T) {
	for _, tokenDelay := range []time.Duration{0, 1500 * time.Millisecond, 20 * time.Second} {
		require.GreaterOrEqual(t, countRefusals(t, tokenDelay)["new"], 3, "token delay %v", tokenDelay)
	}
	require.NotContains(t, countRefusals(t, time.Hour), "new")
}

// If a proxy picks one of three nodes at random, it picks the only refusing one 12 times in a row twice in a million joins.
func TestSingleURLIsTriedOftenEnoughForALoadBalancer(t *testing.T) {
	require.GreaterOrEqual(t, countRefusals(t, 0)["new"], 12)
}
