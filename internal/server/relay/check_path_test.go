package relay_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/galewright/galewright/internal/harness/relaytest"
	"github.com/galewright/galewright/internal/server/relay"
	"github.com/galewright/galewright/internal/server/relay/pool"
	"github.com/galewright/galewright/internal/wire/turnwire"
	"github.com/pion/stun/v4"
)

func newCheckClient(t *testing.T, r *relaytest.Relay, suffix string) *testClient {
	return newClient(t, r, pool.Path{Username: turnwire.CheckUsernamePrefix + suffix, Password: turnwire.CheckPassword})
}

func TestAllocationsOfACheckReachOnlyEachOther(t *testing.T) {
	t.Parallel()
	r := relaytest.Start(t)
	check, sameCheck := newCheckClient(t, r, "a"), newCheckClient(t, r, "a")
	peer, checkAddress := check.connectPeer()
	sameAddress := sameCheck.allocate()
	sameCheck.requireCode(codeSuccess, stun.MethodCreatePermission, relaytest.EncodePeer(checkAddress))

	for _, other := range []*testClient{newCheckClient(t, r, "b"), newClient(t, r, r.Reserve())} {
		otherAddress := other.allocate()
		other.requireCode(codeSuccess, stun.MethodCreatePermission, relaytest.EncodePeer(checkAddress))
		other.sendIndication(checkAddress, "from another path")
		check.sendIndication(otherAddress, "to another path")
		check.synchronize()
		other.synchronize()
	}
	sendPacket(t, peer, checkAddress, "from outside")
	check.sendChannelData("to outside")
	check.synchronize()
	sendPacket(t, listenUDP(t, "127.0.0.1"), getAddress(peer), "marker")
	requirePacket(t, peer, "marker")

	check.sendIndication(sameAddress, "request")
	sameCheck.requireIndication(checkAddress, "request")
	sameCheck.sendIndication(checkAddress, "response")
	check.requireIndication(sameAddress, "response")
}

func TestChecksOfOneSourceAreLimitedAndExpire(t *testing.T) {
	t.Parallel()
	clock := new(manualClock)
	r := relaytest.Start(t, clock.install)
	for index := range 12 {
		newCheckClient(t, r, fmt.Sprint(index)).allocate()
	}
	late := newCheckClient(t, r, "late")
	late.requireCode(stun.CodeAllocQuotaReached, stun.MethodAllocate, relaytest.UDPTransport)
	clock.advance(time.Minute)
	waitForStats(t, r, "the checks have expired", func(s relay.Stats) bool { return s.AllocationCount == 0 })
	late.allocate()
}

func TestChecksLeaveCapacityForCalls(t *testing.T) {
	t.Parallel()
	r := relaytest.Start(t, func(config *relay.Config) { config.MaxAllocations = 4 })
	for range 3 {
		newCheckClient(t, r, "a").allocate()
	}
	newCheckClient(t, r, "a").requireCode(stun.CodeAllocQuotaReached, stun.MethodAllocate, relaytest.UDPTransport)
	newClient(t, r, r.Reserve()).allocate()
}
