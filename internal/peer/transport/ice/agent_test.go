package ice

import (
	"net/netip"
	"testing"
	"time"

	"github.com/pion/stun/v4"
	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/peer/transport"
	"github.com/galewright/galewright/internal/wire"
)

var (
	reflexiveCandidate = Candidate{Type: ServerReflexive, Address: newRemoteAddress(2)}
	relayedCandidate   = Candidate{Type: Relayed, Address: newRemoteAddress(2)}
)

func answerAllChecks(bool) bool { return true }

func listBridgeCandidates(count int) (candidates []Candidate) {
	for index := range count {
		address := netip.AddrPortFrom(netip.AddrFrom4([4]byte{172, 17, byte(index), 1}), 1)
		candidates = append(candidates, Candidate{Host, address, computePriority(Host, uint16(index+1))})
	}
	return candidates
}

func TestOnlyAValidCheckOpensARoute(t *testing.T) {
	f := newFixture(t, wire.PathKind_DIRECT, 1, reflexiveCandidate)
	f.receivePacket(buildCheck(Credentials{f.agent.local.Ufrag, "wrong"}, remoteCredentials.Ufrag), 2)
	f.receivePacket(buildCheck(Credentials{"wrong", f.agent.local.Password}, remoteCredentials.Ufrag), 2)
	f.receivePacket([]byte("data"), 2)
	require.Empty(t, f.sent)
	require.Zero(t, f.dataCount)

	f.receiveValidCheck(2)
	f.receivePacket([]byte("data"), 2)
	require.Len(t, f.routes, 1)
	require.Equal(t, 1, f.dataCount)
}

func TestEachNewAddressOpensARouteAtOnceAndRoutesStayBounded(t *testing.T) {
	f := newFixture(t, wire.PathKind_DIRECT, 1)
	for port := uint16(1); port < 3*maxPairCount; port++ {
		f.now += time.Second
		f.receiveValidCheck(port)
		f.agent.Send(f.now, transport.RouteID(f.agent.config.RouteCounter.Load()), []byte("data"))
		require.Equal(t, sentPacket{f.now, f.sockets[0], []byte("data"), newRemoteAddress(port)}, f.sent[len(f.sent)-1])
		require.LessOrEqual(t, len(f.agent.pairs), maxEndpointRouteCount)
	}
}

func TestCopiesOfACheckFromOtherAddressesDoNotEvictAnAnsweringRoute(t *testing.T) {
	f := newFixture(t, wire.PathKind_DIRECT, 1, reflexiveCandidate)
	f.answersCheck = answerAllChecks
	f.runFor(time.Second)
	for port := range uint16(2 * maxEndpointRouteCount) {
		f.receiveValidCheck(100 + port)
	}
	require.Contains(t, f.routes, transport.RouteID(1))
}

func TestRelayPathUsesOnlyTheRelay(t *testing.T) {
	f := newFixture(t, wire.PathKind_RELAY, 1, reflexiveCandidate)
	f.answersCheck = answerAllChecks
	f.receiveValidCheck(2)
	f.runFor(time.Minute)
	require.Empty(t, f.routes)
}

func TestWorkingPathSendsAlmostNothing(t *testing.T) {
	for kind, candidates := range map[wire.PathKind][]Candidate{
		wire.PathKind_RELAY:  {relayedCandidate},
		wire.PathKind_DIRECT: {reflexiveCandidate},
	} {
		f := newFixture(t, kind, 1, candidates...)
		f.answersCheck = answerAllChecks
		f.runFor(time.Hour)
		require.Len(t, f.routes, 1)
		require.Zero(t, f.getSentRate(time.Second, time.Hour))
	}
}

func TestChecksArePacedAndABlockedPathOpensSoonAfterItWorks(t *testing.T) {
	// All six local interfaces claim a default route, which is the worst case.
	f := newFixture(t, wire.PathKind_DIRECT, 6, append(listBridgeCandidates(6), reflexiveCandidate)...)
	f.runFor(time.Hour)
	t.Log("bit/s in the first second, in 45 s and later:",
		f.getSentRate(0, time.Second), f.getSentRate(0, 45*time.Second), f.getSentRate(time.Minute, time.Hour))
	require.Less(t, f.getSentRate(0, time.Second), 0.05*400_000)
	require.Less(t, f.getSentRate(10*time.Second, time.Hour), 2000.0)

	f.answersCheck = answerAllChecks
	f.runFor(20 * time.Second)
	require.True(t, f.agent.findPair(&f.agent.uplinks[0].sockets[0].endpoint, reflexiveCandidate.Address).isOpen())
}

func TestBlockedPathUsesASmallPartOfAnUplinksIdleBudget(t *testing.T) {
	f := newFixture(t, wire.PathKind_DIRECT, 1, append(listBridgeCandidates(6), reflexiveCandidate)...)
	f.runFor(time.Hour)
	byteCount := f.getSentRate(0, time.Hour) / 8 * time.Hour.Seconds()
	t.Log("bytes in an hour:", byteCount)
	require.Less(t, byteCount, 100_000.0)
}

func TestCheckRoutePrecedesEveryProbeToARelayWithACheck(t *testing.T) {
	f := newFixture(t, wire.PathKind_RELAY, 1, relayedCandidate)
	f.receiveValidCheck(2)
	f.reportSilence(1, 10*time.Minute)
	for range 3 {
		sentCount := len(f.sent)
		f.agent.CheckRoute(f.now, 1)
		require.Equal(t, relayedCandidate.Address, f.sent[sentCount].destination)
		require.True(t, stun.IsMessage(f.sent[sentCount].packet))
	}
}

func TestFallbackStartsAfterPersistentSilenceAndClosesWhenIdle(t *testing.T) {
	f := newFixture(t, wire.PathKind_RELAY, 1, relayedCandidate)
	f.answersCheck = answerAllChecks
	f.runFor(time.Second)
	f.answersCheck = func(isRelayed bool) bool { return isRelayed }
	f.reportSilence(1, 300*time.Millisecond)
	require.Len(t, f.routes, 1)
	f.reportSilence(1, 2*time.Minute)
	require.Len(t, f.routes, 2)

	f.answersCheck = answerAllChecks
	for range 2 * idleInterval / time.Second {
		f.receivePacket([]byte("data"), 2)
		f.runFor(time.Second)
	}
	require.Len(t, f.routes, 1)
	require.Empty(t, f.agent.uplinks[0].clients)
}

func TestQueueIsNotMistakenForAFilteringFirewall(t *testing.T) {
	for isLate, expected := range map[bool]bool{false: true, true: false} {
		p, now := &pair{route: 1}, time.Duration(0)
		for ; now < 10*time.Second; now += 200 * time.Millisecond {
			p.outage.addCall(now, p.getResponseTimeout())
			p.outage.responseReceived(now, isLate)
		}
		require.Equal(t, expected, p.passesOnlyChecks(now))
	}
}

func TestBrowserRestartKeepsOldRoutesAndOpensNewOnesBeforeItsDescription(t *testing.T) {
	f := newFixture(t, wire.PathKind_DIRECT, 1, reflexiveCandidate)
	f.receiveValidCheck(2)
	restarted := Credentials{"restarted", "other secret"}
	f.receivePacket(buildCheck(f.agent.local, restarted.Ufrag), 3)
	require.Len(t, f.routes, 2)
	f.agent.SetRemoteDescription(f.now, Description{Credentials: restarted})
	require.Equal(t, remoteCredentials, f.agent.findRoute(1).credentials)
	require.Equal(t, restarted, f.agent.findRoute(2).credentials)
}

func FuzzUnauthenticatedPacketsHaveNoEffect(f *testing.F) {
	f.Add(buildCheck(remoteCredentials, "other"))
	f.Add(stun.MustBuild(stun.TransactionID, stun.BindingSuccess, stun.NewShortTermIntegrity("wrong")).Raw)
	f.Add(stun.MustBuild(stun.TransactionID, stun.BindingSuccess, stun.RawAttribute{Type: stun.AttrMessageIntegrity}).Raw)
	f.Fuzz(func(t *testing.T, packet []byte) {
		field := newFixture(t, wire.PathKind_DIRECT, 1, reflexiveCandidate)
		field.receivePacket(packet, 2)
		require.Empty(t, field.sent)
		require.Zero(t, field.dataCount)
		require.Empty(t, field.routes)
	})
}
