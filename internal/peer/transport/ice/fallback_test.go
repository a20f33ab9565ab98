package ice

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/peer/transport"
	"github.com/galewright/galewright/internal/peer/transport/turnclient"
	"github.com/galewright/galewright/internal/wire"
)

func TestExpertDialsNoStreamsWhileTheFieldPeerHasNotReachedTheRelay(t *testing.T) {
	f := newFixture(t, wire.PathKind_RELAY, 1, listBridgeCandidates(1)...)
	f.agent.config.Role = wire.Role_EXPERT
	f.agent.serversChanged(f.now)
	f.runFor(time.Minute)
	require.Greater(t, f.agent.getSetupDeadline(f.agent.uplinks[0]), time.Hour)

	f.setCandidates(relayedCandidate)
	f.runFor(5 * time.Second)
	require.InDelta(t, time.Minute+expertSetupTimeout, f.agent.getSetupDeadline(f.agent.uplinks[0]), float64(time.Second))
}

func TestSilentStreamCausesABindingRequestOverUDP(t *testing.T) {
	f := newFixture(t, wire.PathKind_RELAY, 1, relayedCandidate)
	f.answersCheck = answerAllChecks
	f.runFor(time.Minute)
	allocation := turnclient.New(f.now, turnclient.Config{Write: func([]byte) {}})
	client := &relayClient{protocol: transport.TLS, allocation: allocation}
	f.agent.findRoute(1).local = &endpoint{uplink: f.agent.uplinks[0], client: client}
	sentCount := len(f.sent)
	f.agent.CheckRoute(f.now, 1)
	f.runFor(100 * time.Millisecond)
	require.Len(t, f.sent, sentCount+1)
	require.Equal(t, serverAddress, f.sent[sentCount].destination)
}

func TestAllocationThatASlowStartCausedYieldsToThePlainRoute(t *testing.T) {
	f := newFixture(t, wire.PathKind_RELAY, 1, relayedCandidate)
	f.answersCheck = func(isRelayed bool) bool { return isRelayed }
	f.runFor(3 * time.Second)
	uplink := f.agent.uplinks[0]
	require.True(t, uplink.findClient(transport.UDP).isAllocated())
	require.Len(t, f.routes, 1)

	f.answersCheck = answerAllChecks
	f.runFor(5 * time.Second)
	require.Empty(t, uplink.clients)
	require.Len(t, f.routes, 1)
}
