package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/wire"
)

func TestLateReportsOfOnePeerAreOneComplaintOnAnyNumberOfSockets(t *testing.T) {
	f := newFixture(t, Config{})
	sendLateReport := func(sessionID string) {
		p := f.attachToSession(sessionID, true)
		f.advanceTime(maxTransitTime + TickInterval)
		p.sendMessage(&wire.ClientMessage{Report: &wire.Report{Status: wire.Status_HEALTHY}, SocketClockMs: 1})
	}
	for range 5 {
		sendLateReport("reconnecting")
	}
	require.Equal(t, 1, f.quality.unsentCount)
	sendLateReport("other")
	require.Equal(t, 2, f.quality.unsentCount)
}
