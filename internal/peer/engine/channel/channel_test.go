package channel_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/peer/engine/channel"
	"github.com/galewright/galewright/internal/wire"
)

// fixture records the output of a channel.
type fixture struct {
	*channel.Channel
	now          time.Duration
	dialedURLs   []string
	dialedUplink string
	closed       []channel.SocketID
	sent         []*wire.ClientMessage
	fetchCount   int
}

func (f *fixture) DialSocket(_ channel.SocketID, nodeURL, uplink string, _ int) {
	f.dialedUplink = uplink
	f.dialedURLs = append(f.dialedURLs, nodeURL)
}
func (f *fixture) CloseSocket(id channel.SocketID) { f.closed = append(f.closed, id) }
func (f *fixture) FetchToken()                     { f.fetchCount++ }
func (f *fixture) SendMessage(_ channel.SocketID, message *wire.ClientMessage) {
	f.sent = append(f.sent, message)
}

func newUnconnectedFixture(nodeURLs ...string) *fixture {
	f := &fixture{now: time.Hour}
	f.Channel = channel.New(f, rand.New(rand.NewPCG(1, 1)), nodeURLs, &wire.Hello{Token: "first"})
	return f
}

// newFixture returns a channel whose first socket is open and has answered.
func newFixture() *fixture {
	f := newUnconnectedFixture("ws://a", "ws://b")
	f.advanceBy(100 * time.Millisecond)
	f.HandleSocketOpen(f.now, 1, "wifi")
	f.advanceBy(50 * time.Millisecond)
	f.HandleMessage(f.now, 1, &wire.ServerMessage{Pong: f.sent[0].Ping})
	f.KnownVersion = 1
	f.advanceBy(time.Second)
	return f
}

func (f *fixture) advanceBy(duration time.Duration) {
	for end := f.now + duration; f.now < end; {
		f.now = min(f.Advance(f.now, nil), end)
	}
}

func (f *fixture) getLastSent() *wire.ClientMessage { return f.sent[len(f.sent)-1] }

func (f *fixture) getLastDialID() channel.SocketID { return channel.SocketID(len(f.dialedURLs)) }

// advanceUntilDial returns the URL of the next dial.
func (f *fixture) advanceUntilDial() string {
	for previous := f.getLastDialID(); f.getLastDialID() == previous; {
		f.advanceBy(10 * time.Millisecond)
	}
	return f.dialedURLs[len(f.dialedURLs)-1]
}

// answerPingsFor advances while the node answers each ping on the socket id within 50 ms.
func (f *fixture) answerPingsFor(duration time.Duration, id channel.SocketID) {
	for end := f.now + duration; f.now < end; f.sent = nil {
		f.advanceBy(50 * time.Millisecond)
		for _, message := range f.sent {
			f.HandleMessage(f.now, id, &wire.ServerMessage{Pong: message.Ping})
		}
	}
}

func TestSilentSocketIsReplacedAndRequestResent(t *testing.T) {
	f, request := newFixture(), &wire.Request{}
	f.Submit(0, request)
	f.advanceBy(500 * time.Millisecond)
	require.ElementsMatch(t, []string{"ws://a", "ws://b"}, f.dialedURLs)
	require.Empty(t, f.closed, "the old socket stays until another opens")

	f.HandleSocketOpen(f.now, 2, "wifi")
	require.Empty(t, f.closed, "and until a node accepts that")
	f.HandleMessage(f.now, 2, &wire.ServerMessage{Welcome: &wire.Welcome{}})
	require.Equal(t, []channel.SocketID{1}, f.closed)
	require.EqualValues(t, 2, f.getLastSent().Hello.SocketSequence)
	require.Equal(t, []*wire.Request{request}, f.getLastSent().Requests)
	require.False(t, f.HandleMessage(f.now, 1, &wire.ServerMessage{}))
}

func TestAnswerOnOldSocketCancelsDials(t *testing.T) {
	f := newFixture()
	f.Submit(0, &wire.Request{})
	f.advanceBy(500 * time.Millisecond)
	f.HandleMessage(f.now, 1, &wire.ServerMessage{Pong: f.getLastSent().Ping})
	f.advanceBy(time.Millisecond)
	require.Equal(t, []channel.SocketID{2}, f.closed)
}

func TestRetryAfterHoldsAcrossSockets(t *testing.T) {
	f, request := newFixture(), &wire.Request{}
	f.Submit(0, request)
	f.advanceBy(time.Millisecond)
	reply := &wire.Reply{RequestId: request.Id, Result: wire.Result_RETRY_LATER, DelayMs: 1000}
	require.Nil(t, f.HandleReply(f.now, reply))
	f.HandleSocketClose(f.now, 1, "")
	f.advanceBy(999 * time.Millisecond)
	f.HandleSocketOpen(f.now, 2, "wifi")
	require.Empty(t, f.getLastSent().Requests)
	f.advanceBy(2 * time.Millisecond)
	require.Equal(t, []*wire.Request{request}, f.getLastSent().Requests)
}

func TestExpiredTokenIsRefreshed(t *testing.T) {
	f := newFixture()
	f.HandleMessage(f.now, 1, &wire.ServerMessage{Error: &wire.SocketError{Code: wire.ErrorCode_TOKEN_EXPIRED}})
	f.advanceBy(time.Millisecond)
	require.Equal(t, 1, f.fetchCount)
	f.SetToken("second")
	f.advanceBy(700 * time.Millisecond)
	f.HandleSocketOpen(f.now, 2, "wifi")
	require.Equal(t, "second", f.getLastSent().Hello.Token)
}

func TestSocketThatOnlyDeliversIsReplaced(t *testing.T) {
	f := newFixture()
	f.Submit(0, &wire.Request{})
	for range 5 {
		f.advanceBy(100 * time.Millisecond)
		f.HandleMessage(f.now, 1, &wire.ServerMessage{Signal: &wire.Signal{}})
	}
	require.Len(t, f.dialedURLs, 2)
}

func TestSlowNodeIsKeptUntilMediaStalls(t *testing.T) {
	f := newFixture()
	f.SetMedia(f.now, channel.MediaFlowing, "wifi")
	f.Submit(0, &wire.Request{})
	f.advanceBy(2 * time.Second)
	require.Len(t, f.dialedURLs, 1)
	f.SetMedia(f.now, channel.MediaAbsent, "wifi")
	f.advanceBy(time.Millisecond)
	require.Len(t, f.dialedURLs, 2)
}

func TestSilenceDuringATransferShortensTheWaitForAPong(t *testing.T) {
	findDialTime := func(state channel.MediaState) time.Duration {
		f := newFixture()
		f.SetMedia(f.now, state, "wifi")
		for len(f.dialedURLs) == 1 {
			f.advanceBy(100 * time.Millisecond)
		}
		return f.now
	}
	require.Equal(t, 2*time.Second, findDialTime(channel.MediaFlowing)-findDialTime(channel.MediaTransferring))
}

func TestJoinIsRefusedFromOverloadUntilFirstUpdate(t *testing.T) {
	f := newFixture()
	f.KnownVersion = 0
	require.False(t, f.IsJoinRefused())
	f.HandleMessage(f.now, 1, &wire.ServerMessage{Error: &wire.SocketError{Code: wire.ErrorCode_NODE_OVERLOADED}})
	require.True(t, f.IsJoinRefused())
	f.KnownVersion = 1
	require.False(t, f.IsJoinRefused())
}
