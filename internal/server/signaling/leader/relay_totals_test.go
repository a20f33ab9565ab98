package leader

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/server/relay/control"
)

func TestSweepCommitsOnlyLargeRelayTotals(t *testing.T) {
	f := newFixture(t, Policy{RecordEvents: true})
	busy, _ := f.joinSession()
	quiet, _ := f.joinSession()
	const relayPathID = 2
	f.leaders[1].RecordRelayTotals([]*control.PathTotal{
		{SessionId: busy.sessionID, PathId: relayPathID, TotalBytes: minSweptBytes},
		{SessionId: quiet.sessionID, PathId: relayPathID, TotalBytes: 1000},
		{SessionId: f.newSessionID(), PathId: relayPathID, TotalBytes: 1000},
	})
	f.leaders[1].replicas[sessionShard].led.proposeSweep(f.now)
	f.advanceTime(10 * TickInterval)
	require.EqualValues(t, minSweptBytes, f.inspectSession(busy.sessionID).State.GetRelayedTotal(relayPathID))
	require.Zero(t, f.inspectSession(quiet.sessionID).State.GetRelayedTotal(relayPathID))

	quiet.offerFile(1)
	require.EqualValues(t, 1000, f.inspectSession(quiet.sessionID).State.GetRelayedTotal(relayPathID))
}
