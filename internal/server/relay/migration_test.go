package relay_test

import (
	"context"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/pion/ice/v4"
	"github.com/pion/stun/v4"
	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/relaytest"
	"github.com/galewright/galewright/internal/harness/testsupport"
	"github.com/galewright/galewright/internal/server/relay"
	"github.com/galewright/galewright/internal/server/relay/pool"
	"github.com/galewright/galewright/internal/wire/turnwire"
)

// startRelayedAgent returns a pion ICE agent whose only candidate is on the relay.
func startRelayedAgent(t *testing.T, r *relaytest.Relay, path pool.Path) (*ice.Agent, netip.AddrPort) {
	t.Helper()
	uri, err := stun.ParseURI(r.Server.ListTURNURLs()[0])
	require.NoError(t, err)
	uri.Username, uri.Password = path.Username, path.Password
	agent, err := ice.NewAgentWithOptions(
		ice.WithUrls([]*stun.URI{uri}),
		ice.WithCandidateTypes([]ice.CandidateType{ice.CandidateTypeRelay}),
		ice.WithNetworkTypes([]ice.NetworkType{ice.NetworkTypeUDP4}),
		ice.WithMulticastDNSMode(ice.MulticastDNSModeDisabled),
		ice.WithIncludeLoopback(),
		ice.WithLocalCredentials(path.ICEUfrag, path.ICEPassword),
	)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, agent.GracefulClose()) })
	candidates := make(chan ice.Candidate, 16)
	require.NoError(t, agent.OnCandidate(func(candidate ice.Candidate) { candidates <- candidate }))
	require.NoError(t, agent.GatherCandidates())
	candidate := <-candidates
	require.NotNil(t, candidate)
	return agent, netip.AddrPortFrom(netip.MustParseAddr(candidate.Address()), uint16(candidate.Port()))
}

// The expert is an unmodified pion agent that is never told a remote candidate.
func TestPionAgentFollowsMigratingPeer(t *testing.T) {
	t.Parallel()
	fieldSockets := []*net.UDPConn{listenUDP(t, "127.0.0.2"), listenUDP(t, "127.0.0.3")}
	r := relaytest.Start(t)
	path := r.Reserve(func(path *pool.Path) { path.ICEUfrag, path.ICEPassword = "expert", "password-of-the-expert" })
	agent, relayed := startRelayedAgent(t, r, path)
	const fieldPassword = "password-of-the-field-peer"
	ctx, cancel := context.WithTimeout(t.Context(), testsupport.Timeout)
	defer cancel()
	go func() {
		conn, err := agent.Accept(ctx, "field", fieldPassword)
		for ; err == nil && ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
			_, _ = conn.Write([]byte("acknowledgement"))
		}
	}()

	for _, socket := range fieldSockets {
		nomination := stun.MustBuild(stun.TransactionID, stun.BindingRequest, stun.NewUsername("expert:field"), ice.UseCandidate(),
			ice.AttrControlling(1), ice.PriorityAttr(1000), stun.NewShortTermIntegrity(path.ICEPassword), stun.Fingerprint)
		sendPacket(t, socket, relayed, string(nomination.Raw))
		for {
			packet, _, err := relaytest.ReadPacket(socket)
			require.NoError(t, err)
			require.NoError(t, ctx.Err())
			var message stun.Message
			if turnwire.DecodeMessage(packet, &message) != nil {
				require.Equal(t, "acknowledgement", string(packet))
				break
			}
			if message.Type == stun.BindingRequest {
				response := stun.MustBuild(&message, stun.BindingSuccess, turnwire.Address{Type: stun.AttrXORMappedAddress, Value: relayed},
					stun.NewShortTermIntegrity(fieldPassword), stun.Fingerprint)
				sendPacket(t, socket, relayed, string(response.Raw))
			}
		}
	}
	require.EqualValues(t, 2, r.Server.GetStats().Migrations)
}

func TestMigrationPermitsOnlyAuthenticatedChecks(t *testing.T) {
	t.Parallel()
	r := relaytest.Start(t)
	path := r.Reserve()
	c := newClient(t, r, path)
	relayed, peer := c.allocate(), listenUDP(t, "127.0.0.1")
	buildCheck := func(messageType stun.MessageType, username, password string) string {
		return string(stun.MustBuild(stun.TransactionID, messageType, stun.NewUsername(username), stun.NewShortTermIntegrity(password), stun.Fingerprint).Raw)
	}
	sendPacket(t, peer, relayed, buildCheck(stun.BindingRequest, ":field", ""))
	waitForStats(t, r, "a check is dropped without ICE credentials", func(s relay.Stats) bool { return s.DroppedNotPermitted == 1 })

	path.ICEUfrag, path.ICEPassword = "first expert surplus", "incorrect secret"
	r.Update(path)
	newClient(t, r, r.Reserve()).allocate() // Updates arrive in order.
	sendPacket(t, peer, relayed, "frame")
	sendPacket(t, peer, relayed, buildCheck(stun.BindingRequest, "expert:field", "incorrect"))
	sendPacket(t, peer, relayed, buildCheck(stun.BindingRequest, "expert2:field", "secret"))
	sendPacket(t, peer, relayed, buildCheck(stun.BindingSuccess, "expert:field", "secret"))
	sendPacket(t, peer, relayed, buildCheck(stun.BindingRequest, "surplus:field", ""))
	check := buildCheck(stun.BindingRequest, "expert:field", "secret")
	sendPacket(t, peer, relayed, check)
	sendPacket(t, peer, relayed, "keyframe")
	c.requireIndication(getAddress(peer), check)
	c.requireIndication(getAddress(peer), "keyframe")
	c.sendIndication(getAddress(peer), "response")
	requirePacket(t, peer, "response")
	require.EqualValues(t, 1, r.Server.GetStats().Migrations)
}
