package channel_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/peer/engine/channel"
	"github.com/galewright/galewright/internal/wire"
)

func TestDialsOutlastARoundTripOfThreeSeconds(t *testing.T) {
	const roundTrip = 3 * time.Second
	f := newUnconnectedFixture("ws://a")
	f.advanceBy(5 * roundTrip)
	require.NotContains(t, f.closed, channel.SocketID(1))
	f.HandleSocketOpen(f.now, 1, "")
	dialCount := len(f.dialedURLs)
	f.advanceBy(roundTrip)
	f.HandleMessage(f.now, 1, &wire.ServerMessage{Pong: f.sent[0].Ping})
	require.Len(t, f.dialedURLs, dialCount)

	f.HandleSocketClose(f.now, 1, "")
	f.advanceUntilDial()
	redial := f.getLastDialID()
	f.advanceBy(5 * roundTrip)
	require.NotContains(t, f.closed, redial)
}

func TestOneDialOutlastsAMoveToAMuchSlowerLink(t *testing.T) {
	f := newFixture()
	f.HandleSocketClose(f.now, 1, "")
	f.advanceBy(20 * time.Second)
	require.NotContains(t, f.closed, channel.SocketID(2))
	require.Less(t, len(f.dialedURLs)-len(f.closed), 20, "the other dials end")
}

func TestWelcomeReplacesLearnedNodesAndKeepsConfiguredOnes(t *testing.T) {
	f := newFixture()
	for _, nodeURLs := range [][]string{{"ws://old-1", "ws://old-2"}, {"ws://old-2", "ws://new"}, {"ws://new"}, {}} {
		f.HandleMessage(f.now, 1, &wire.ServerMessage{Welcome: &wire.Welcome{NodeUrls: nodeURLs}})
	}
	f.HandleSocketClose(f.now, 1, "")
	f.advanceBy(10 * time.Second)
	expected := []string{"ws://a", "ws://b", "ws://new"}
	require.ElementsMatch(t, expected, f.dialedURLs[1:4])
	require.Subset(t, expected, f.dialedURLs)
}

func TestRefusalIsFinalOnlyAfterEveryNodeRefused(t *testing.T) {
	nodeURLs := []string{"ws://a", "ws://b", "ws://c", "ws://d"}
	for _, dialDuration := range []time.Duration{0, 700 * time.Millisecond, 2 * time.Second} {
		f := newUnconnectedFixture(nodeURLs[0])
		var refusingURLs []string
		for !f.IsRefusalFinal() {
			refusingURLs = append(refusingURLs, f.advanceUntilDial())
			id := f.getLastDialID()
			f.advanceBy(dialDuration)
			f.HandleSocketOpen(f.now, id, "")
			f.HandleMessage(f.now, id, &wire.ServerMessage{
				Welcome: &wire.Welcome{NodeUrls: nodeURLs},
				Error:   &wire.SocketError{Code: wire.ErrorCode_TOKEN_INVALID, Message: "unknown key"},
			})
		}
		require.Subset(t, refusingURLs, nodeURLs)
		require.Len(t, refusingURLs, 6)
		require.Equal(t, "signaling node ws://a: unknown key", f.GetFailure())
	}
}

func TestFailureNamesEachCauseOnceUntilANodeAnswers(t *testing.T) {
	f := newUnconnectedFixture("ws://a", "ws://b")
	texts := map[string]bool{}
	for range 80 {
		if f.advanceUntilDial() == "ws://a" {
			f.HandleSocketClose(f.now, f.getLastDialID(), "untrusted certificate")
		}
		texts[f.GetFailure()] = true
	}
	expected := "signaling node ws://a: untrusted certificate; signaling node ws://b: connection timed out"
	require.Equal(t, expected, f.GetFailure())
	require.LessOrEqual(t, len(texts), 3)

	f.advanceUntilDial()
	f.HandleSocketOpen(f.now, f.getLastDialID(), "")
	f.HandleMessage(f.now, f.getLastDialID(), &wire.ServerMessage{Welcome: &wire.Welcome{}})
	require.Empty(t, f.GetFailure())
}

// newShedFixture returns a channel with flowing media whose node has just closed the socket for overload.
func newShedFixture() *fixture {
	f := newFixture()
	f.SetMedia(f.now, channel.MediaFlowing, "wifi")
	f.HandleMessage(f.now, 1, &wire.ServerMessage{Error: &wire.SocketError{Code: wire.ErrorCode_NODE_OVERLOADED, RetryAfterMs: 500}})
	return f
}

func TestShedPeerDialsRarelyWhileItNeedsNoNode(t *testing.T) {
	f := newShedFixture()
	f.advanceBy(80 * time.Second)
	require.InDelta(t, 11, len(f.dialedURLs), 3)
}

func TestShedPeerDialsAsUsualOnceItNeedsANode(t *testing.T) {
	for name, createNeed := range map[string]func(*fixture){
		"request": func(f *fixture) { f.Submit(0, &wire.Request{}) },
		"stall":   func(f *fixture) { f.SetMedia(f.now, channel.MediaSilent, "wifi") },
	} {
		t.Run(name, func(t *testing.T) {
			f := newShedFixture()
			f.advanceUntilDial()
			dialCount := len(f.dialedURLs)
			createNeed(f)
			f.advanceBy(3 * time.Second)
			require.Greater(t, len(f.dialedURLs), dialCount)
		})
	}
}
