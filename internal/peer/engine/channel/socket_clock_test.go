package channel_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/wire"
)

func TestReportIsDatedByTheSocketClock(t *testing.T) {
	for name, test := range map[string]struct{ pongDelay, suspension time.Duration }{
		"slow pong": {pongDelay: 8 * time.Second}, "suspended peer": {suspension: 20 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			f := newUnconnectedFixture("ws://a")
			f.SetReport(&wire.Report{Status: wire.Status_HEALTHY})
			f.advanceBy(100 * time.Millisecond)
			f.HandleSocketOpen(f.now, 1, "wifi")
			f.now += test.pongDelay + 50*time.Millisecond
			f.HandleMessage(f.now, 1, &wire.ServerMessage{Pong: f.sent[0].Ping, SocketClockMs: test.suspension.Milliseconds() + 50})
			f.Advance(f.now, nil)
			require.Len(t, f.sent, 2)
			require.NotNil(t, f.getLastSent().Report)
			require.InDelta(t, (test.pongDelay + test.suspension).Milliseconds(), f.getLastSent().SocketClockMs, 100)
		})
	}
}
