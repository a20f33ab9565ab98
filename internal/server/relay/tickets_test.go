package relay_test

import (
	"crypto/tls"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pion/stun/v4"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/relaytest"
	"github.com/galewright/galewright/internal/harness/testsupport"
	"github.com/galewright/galewright/internal/peer/transport/relaylink"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/platform/network"
	"github.com/galewright/galewright/internal/server/relay"
	"github.com/galewright/galewright/internal/server/relay/pool"
	"github.com/galewright/galewright/internal/wire"
	"github.com/galewright/galewright/internal/wire/ticket"
	"github.com/galewright/galewright/internal/wire/turnwire"
)

// ticketHolder sends the requests of one role through the Go transport's link.
type ticketHolder struct {
	ticket    *wire.RelayTicket
	key       ticket.Key
	link      *relaylink.Link
	sequence  uint64
	responses chan *wire.RendezvousResponse
}

// newTicketHolder uses those of the relay's URLs that contain urlPart.
func newTicketHolder(t *testing.T, r *relaytest.Relay, role wire.Role, urlPart string) *ticketHolder {
	h := &ticketHolder{responses: make(chan *wire.RendezvousResponse, 1000)}
	h.ticket = r.Pool.IssueTicket(&wire.TicketClaims{SessionId: "call", Role: role, ExpiresAt: time.Now().Add(time.Hour).Unix()})
	h.key, _ = ticket.ParseKey(h.ticket.Relays[0].Key)
	timeSource := clock.NewSystem()
	h.link = relaylink.Open(relaylink.Config{
		Access: network.NewAccess(&network.Host{}, timeSource), Clock: timeSource, TLS: func() *tls.Config { return r.ClientTLS },
		URLs: slices.DeleteFunc(slices.Clone(h.ticket.Relays[0].Urls), func(url string) bool { return !strings.Contains(url, urlPart) }),
		Receive: func(encoded []byte) {
			var packet wire.RendezvousPacket
			assert.NoError(t, packet.UnmarshalVT(encoded))
			response := &wire.RendezvousResponse{Refusal: packet.Refusal}
			h.key.Open(ticket.Response, packet.Sealed, response)
			h.responses <- response
		},
	})
	t.Cleanup(h.link.Close)
	return h
}

func (h *ticketHolder) buildPacket(request *wire.RendezvousRequest) []byte {
	h.sequence++
	request.Sequence = h.sequence
	return ticket.Encode(&wire.RendezvousPacket{Claims: h.ticket.Claims, Sealed: h.key.Seal(ticket.Request, request)})
}

// repeatUntil sends request until recipient gets a response that matches.
func (h *ticketHolder) repeatUntil(
	t *testing.T, request *wire.RendezvousRequest, recipient *ticketHolder, matches func(*wire.RendezvousResponse) bool,
) (response *wire.RendezvousResponse) {
	t.Helper()
	var sentAt time.Time
	testsupport.WaitUntil(t, "the expected response arrives", func() bool {
		for len(recipient.responses) > 0 {
			if response = <-recipient.responses; matches(response) {
				return true
			}
		}
		if time.Since(sentAt) > 100*time.Millisecond {
			h.link.SendPacket(h.buildPacket(request))
			sentAt = time.Now()
		}
		return false
	})
	return response
}

func isAccepted(response *wire.RendezvousResponse) bool {
	return response.Sequence != 0 && response.Refusal == wire.TicketRefusal_NO_TICKET_REFUSAL
}

func TestRendezvousForwardsOverEveryProtocol(t *testing.T) {
	for name, urlPart := range map[string]string{"UDP": "udp", "TCP": "turn:", "TLS": "turn"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := relaytest.Start(t, func(config *relay.Config) {
				config.Simulation.DropPacket = func(netip.AddrPort) bool { return name != "UDP" }
			})
			field, expert := newTicketHolder(t, r, wire.Role_FIELD, urlPart), newTicketHolder(t, r, wire.Role_EXPERT, urlPart)
			expert.repeatUntil(t, &wire.RendezvousRequest{}, expert, isAccepted)
			part := &wire.SignalPart{Count: 1, Data: make([]byte, ticket.MaxPartSize)}
			field.repeatUntil(t, &wire.RendezvousRequest{Part: part}, expert, func(response *wire.RendezvousResponse) bool {
				return response.Part.EqualVT(part)
			})
		})
	}
}

func TestRestartedRelayOpensATicketPathWithoutANode(t *testing.T) {
	t.Parallel()
	r := relaytest.Start(t, func(config *relay.Config) { config.TicketSeed = []byte("node key") })
	expert := newTicketHolder(t, r, wire.Role_EXPERT, "udp")
	r.Pool.Close()
	r.Config.SignalingAddresses = nil
	r.RestartWithoutWaiting(t)
	granted := expert.repeatUntil(t, &wire.RendezvousRequest{PathNeed: wire.PathNeed_RECOVERY_PATH}, expert,
		func(response *wire.RendezvousResponse) bool { return response.Path != nil }).Path
	client := newClient(t, r, pool.Path{Username: granted.Username, Password: granted.Password})
	peer, relayed := client.connectPeer()
	client.sendChannelData("picture")
	requirePacket(t, peer, "picture")
	assert.True(t, relayed.IsValid())

	expert.repeatUntil(t, &wire.RendezvousRequest{}, expert, func(response *wire.RendezvousResponse) bool { return response.Path == nil })
	waitForStats(t, r, "the path is closed", func(stats relay.Stats) bool { return stats.AllocationCount == 0 })
	newClient(t, r, pool.Path{Username: granted.Username, Password: granted.Password}).
		requireCode(stun.CodeUnauthorized, stun.MethodAllocate, relaytest.UDPTransport)
}

func TestRelayWithAnotherKeyRefusesEarlierTickets(t *testing.T) {
	t.Parallel()
	r := relaytest.Start(t, func(config *relay.Config) { config.TicketSeed = []byte("old key") })
	earlier := newTicketHolder(t, r, wire.Role_EXPERT, "udp")
	r.Config.TicketSeed = []byte("new key")
	r.Restart(t)
	earlier.repeatUntil(t, &wire.RendezvousRequest{}, earlier, func(response *wire.RendezvousResponse) bool {
		return response.Refusal == wire.TicketRefusal_TICKET_INVALID
	})
	testsupport.WaitUntil(t, "the node has the new secret", func() bool {
		claims := new(wire.TicketClaims)
		require.NoError(t, claims.UnmarshalVT(earlier.ticket.Claims))
		return !r.Pool.IssueTicket(claims).Relays[0].EqualVT(earlier.ticket.Relays[0])
	})
	renewed := newTicketHolder(t, r, wire.Role_EXPERT, "udp")
	renewed.repeatUntil(t, &wire.RendezvousRequest{}, renewed, isAccepted)
}

func TestUnverifiedSourceGetsNoMoreThanItSent(t *testing.T) {
	t.Parallel()
	r := relaytest.Start(t)
	expert, socket := newTicketHolder(t, r, wire.Role_EXPERT, "udp"), listenUDP(t, "127.0.0.1")
	packet, placeholder := expert.buildPacket(&wire.RendezvousRequest{}), make([]byte, turnwire.NonceSize)
	smallest := turnwire.BuildRendezvousIndication(placeholder, nil)
	for _, sent := range [][]byte{
		turnwire.BuildRendezvousIndication(nil, nil), turnwire.BuildRendezvousIndication(nil, packet),
		turnwire.BuildRendezvousIndication(placeholder, packet), smallest, stun.MustBuild(stun.TransactionID, stun.BindingRequest).Raw,
	} {
		sendPacket(t, socket, r.Server.ListUDPAddresses()[0], string(sent))
	}
	for range 2 {
		challenge, _, err := relaytest.ReadPacket(socket)
		require.NoError(t, err)
		assert.Len(t, challenge, len(smallest))
	}
	last, _, err := relaytest.ReadPacket(socket)
	require.NoError(t, err)
	assert.True(t, turnwire.IsResponse(last), "the indications without a nonce have no answer")
	assert.Zero(t, r.Server.GetStats().Tickets.MeetingCount)
}
