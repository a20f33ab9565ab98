package channel_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/peer/engine/channel"
	"github.com/galewright/galewright/internal/wire"
)

// fixture is a channel whose first socket is open and has answered.
type fixture struct {
	*channel.Channel
	now        time.Duration
	dialedURLs []string
	closed     []channel.SocketID
	sent       []*wire.ClientMessage
	fetchCount int
}

func (f *fixture) DialSocket(_ channel.SocketID, nodeURL string, _ int) {
	f.dialedURLs = append(f.dialedURLs, nodeURL)
}
func (f *fixture) CloseSocket(id channel.SocketID) { f.closed = append(f.closed, id) }
func (f *fixture) FetchToken()                     { f.fetchCount++ }
func (f *fixture) SendMessage(_ channel.SocketID, message *wire.ClientMessage) {
	f.sent = append(f.sent, message)
}

func newFixture() *fixture {
	f := &fixture{now: time.Hour}
	f.Channel = channel.New(f, rand.New(rand.NewPCG(1, 1)), []string{"ws://a", "ws://b"}, &wire.Hello{Token: "first"})
	f.advanceBy(100 * time.Millisecond)
	f.SocketOpened(f.now, 1)
	f.advanceBy(50 * time.Millisecond)
	f.MessageReceived(f.now, 1, &wire.ServerMessage{Pong: f.sent[0].Ping})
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

func TestSilentSocketIsReplacedAndRequestResent(t *testing.T) {
	f, request := newFixture(), &wire.Request{}
	f.Submit(0, request)
	f.advanceBy(500 * time.Millisecond)
	require.ElementsMatch(t, []string{"ws://a", "ws://b"}, f.dialedURLs)
	require.Empty(t, f.closed, "the old socket stays until another opens")

	f.SocketOpened(f.now, 2)
	require.Equal(t, []channel.SocketID{1}, f.closed)
	require.EqualValues(t, 2, f.getLastSent().Hello.SocketSequence)
	require.Equal(t, []*wire.Request{request}, f.getLastSent().Requests)
	require.False(t, f.MessageReceived(f.now, 1, &wire.ServerMessage{}))
}

func TestAnswerOnOldSocketCancelsDials(t *testing.T) {
	f := newFixture()
	f.Submit(0, &wire.Request{})
	f.advanceBy(500 * time.Millisecond)
	f.MessageReceived(f.now, 1, &wire.ServerMessage{Pong: f.getLastSent().Ping})
	f.advanceBy(time.Millisecond)
	require.Equal(t, []channel.SocketID{2}, f.closed)
}

func TestRetryAfterHoldsAcrossSockets(t *testing.T) {
	f, request := newFixture(), &wire.Request{}
	f.Submit(0, request)
	f.advanceBy(time.Millisecond)
	require.Nil(t, f.ReplyReceived(f.now, &wire.Reply{RequestId: request.Id, Result: wire.Result_RETRY_LATER, DelayMs: 1000}))
	f.SocketClosed(f.now, 1)
	f.advanceBy(999 * time.Millisecond)
	f.SocketOpened(f.now, 2)
	require.Empty(t, f.getLastSent().Requests)
	f.advanceBy(2 * time.Millisecond)
	require.Equal(t, []*wire.Request{request}, f.getLastSent().Requests)
}

func TestExpiredTokenIsRefreshed(t *testing.T) {
	f := newFixture()
	f.MessageReceived(f.now, 1, &wire.ServerMessage{Error: &wire.SocketError{Code: wire.ErrorCode_TOKEN_EXPIRED}})
	f.advanceBy(time.Millisecond)
	require.Equal(t, 1, f.fetchCount)
	f.TokenFetched("second")
	f.advanceBy(700 * time.Millisecond)
	f.SocketOpened(f.now, 2)
	require.Equal(t, "second", f.getLastSent().Hello.Token)
}

func TestSocketThatOnlyDeliversIsReplaced(t *testing.T) {
	f := newFixture()
	f.Submit(0, &wire.Request{})
	for range 5 {
		f.advanceBy(100 * time.Millisecond)
		f.MessageReceived(f.now, 1, &wire.ServerMessage{Signal: &wire.Signal{}})
	}
	require.Len(t, f.dialedURLs, 2)
}

func TestSlowNodeIsKeptUntilMediaStalls(t *testing.T) {
	f := newFixture()
	f.MediaFlowing = true
	f.Submit(0, &wire.Request{})
	f.advanceBy(2 * time.Second)
	require.Len(t, f.dialedURLs, 1)
	f.MediaFlowing = false
	f.advanceBy(time.Millisecond)
	require.Len(t, f.dialedURLs, 2)
}

func TestSilenceDuringATransferShortensTheWaitForAPong(t *testing.T) {
	findDialTime := func(transferActive bool) time.Duration {
		f := newFixture()
		f.MediaFlowing, f.TransferActive = true, transferActive
		for len(f.dialedURLs) == 1 {
			f.advanceBy(100 * time.Millisecond)
		}
		return f.now
	}
	require.Equal(t, 2*time.Second, findDialTime(false)-findDialTime(true))
}

func TestJoinIsRefusedFromOverloadUntilFirstUpdate(t *testing.T) {
	f := newFixture()
	f.KnownVersion = 0
	require.False(t, f.IsJoinRefused())
	f.MessageReceived(f.now, 1, &wire.ServerMessage{Error: &wire.SocketError{Code: wire.ErrorCode_NODE_OVERLOADED}})
	require.True(t, f.IsJoinRefused())
	f.KnownVersion = 1
	require.False(t, f.IsJoinRefused())
}
