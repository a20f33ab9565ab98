package ice

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/pion/stun/v4"
	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/peer/transport"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/platform/network"
	"github.com/galewright/galewright/internal/wire"
	"github.com/galewright/galewright/internal/wire/turnwire"
)

var (
	remoteCredentials = Credentials{"remote", "secret"}
	serverAddress     = netip.MustParseAddrPort("192.0.2.1:3478")
	mappedAddress     = netip.MustParseAddrPort("192.0.2.3:1")
	relayIntegrity    = stun.NewLongTermIntegrity("user", "realm", "password")
)

func newRemoteAddress(port uint16) netip.AddrPort {
	return netip.AddrPortFrom(netip.MustParseAddr("192.0.2.2"), port)
}

type sentPacket struct {
	at          time.Duration
	socket      *fakeSocket
	packet      []byte
	destination netip.AddrPort
}

// fixture is the owner, the network and the server of an agent, on virtual time. It opens no real socket.
type fixture struct {
	network.Network
	now     time.Duration
	agent   *Agent
	uplinks []network.Uplink
	sockets []*fakeSocket
	sent    []sentPacket
	// answersCheck selects the checks that the other peer answers. isRelayed is set for those from an allocation.
	answersCheck  func(isRelayed bool) bool
	answeredCount int
	routes        map[transport.RouteID]transport.Route
	dataCount     int
}

type fakeSocket struct {
	fixture *fixture
	address netip.AddrPort
	receive network.Receiver
}

func (s *fakeSocket) LocalAddr() netip.AddrPort { return s.address }
func (*fakeSocket) Close() error                { return nil }

func (s *fakeSocket) WriteTo(packet []byte, destination netip.AddrPort) error {
	s.fixture.sent = append(s.fixture.sent, sentPacket{s.fixture.now, s, []byte(string(packet)), destination})
	return nil
}

func (f *fixture) ListUplinks() ([]network.Uplink, error) { return f.uplinks, nil }

func (f *fixture) ListenUDP(local netip.Addr, receive network.Receiver) (network.Socket, error) {
	f.sockets = append(f.sockets, &fakeSocket{f, netip.AddrPortFrom(local, 1), receive})
	return f.sockets[len(f.sockets)-1], nil
}

func (f *fixture) LockIfOpen() (time.Duration, bool)        { return f.now, true }
func (*fixture) UnlockAndDispatch()                         {}
func (*fixture) CandidatesChanged(time.Duration)            {}
func (*fixture) RouteFailed(transport.RouteFailure)         {}
func (f *fixture) RouteOpened(route transport.Route)        { f.routes[route.ID] = route }
func (f *fixture) RouteClosed(route transport.RouteID)      { delete(f.routes, route) }
func (f *fixture) PacketReceived(transport.RouteID, []byte) { f.dataCount++ }

// newFixture returns a field peer with uplinkCount uplinks that has received an offer of candidates.
func newFixture(t *testing.T, kind wire.PathKind, uplinkCount int, candidates ...Candidate) *fixture {
	f := &fixture{routes: map[transport.RouteID]transport.Route{}, answersCheck: func(bool) bool { return false }}
	for index := range uplinkCount {
		address := netip.AddrFrom4([4]byte{10, 0, byte(index), 1})
		f.uplinks = append(f.uplinks, network.Uplink{Name: fmt.Sprint(index), Addresses: []netip.Addr{address}})
	}
	path := &wire.PathConfig{
		Kind: kind, ServerUrls: []string{"turn:" + serverAddress.String()}, Username: "user", Password: "password",
	}
	var err error
	access := network.NewAccess(f, clock.NewSystem())
	f.agent, err = NewAgent(0, Config{Access: access, Role: wire.Role_FIELD, Path: path}, f)
	require.NoError(t, err)
	t.Cleanup(f.agent.Close)
	f.setCandidates(candidates...)
	return f
}

func (f *fixture) setCandidates(candidates ...Candidate) {
	f.agent.SetRemoteDescription(f.now, Description{remoteCredentials, true, candidates})
}

func (f *fixture) runFor(duration time.Duration) {
	end := f.now + duration
	for f.answerPackets(); f.agent.GetDeadline() <= end; f.answerPackets() {
		f.now = max(f.now, f.agent.GetDeadline())
		f.agent.Advance(f.now)
	}
	f.now = end
}

func (f *fixture) answerPackets() {
	for ; f.answeredCount < len(f.sent); f.answeredCount++ {
		sent := f.sent[f.answeredCount]
		if answer := f.buildAnswer(sent.packet, sent.destination, false); answer != nil {
			sent.socket.receive(answer, sent.destination)
		}
	}
}

func (f *fixture) buildAnswer(packet []byte, destination netip.AddrPort, isRelayed bool) []byte {
	request, mapped := new(stun.Message), turnwire.Address{Type: stun.AttrXORMappedAddress, Value: mappedAddress}
	switch {
	case turnwire.DecodeMessage(packet, request) != nil:
	case destination != serverAddress:
		if request.Type == stun.BindingRequest && f.answersCheck(isRelayed) {
			integrity := stun.NewShortTermIntegrity(remoteCredentials.Password)
			return stun.MustBuild(request, stun.BindingSuccess, mapped, integrity).Raw
		}
	case request.Type == stun.BindingRequest:
		return stun.MustBuild(request, stun.BindingSuccess, mapped).Raw
	case request.Type.Method == stun.MethodSend:
		peer, _ := turnwire.GetAddress(request, stun.AttrXORPeerAddress)
		payload, _ := request.Get(stun.AttrData)
		indication := new(stun.Message)
		turnwire.BuildIndication(indication, stun.MethodData, peer, f.buildAnswer(payload, peer, true))
		return indication.Raw
	case !request.Contains(stun.AttrNonce):
		return stun.MustBuild(request, stun.NewType(request.Type.Method, stun.ClassErrorResponse),
			stun.CodeUnauthorized, stun.NewRealm("realm"), stun.NewNonce("nonce")).Raw
	default:
		relayed := turnwire.Address{Type: stun.AttrXORRelayedAddress, Value: newRemoteAddress(1000)}
		success := stun.NewType(request.Type.Method, stun.ClassSuccessResponse)
		return stun.MustBuild(request, success, relayed, relayIntegrity).Raw
	}
	return nil
}

// getSentRate returns the bits per second sent from start until end, with IP headers.
func (f *fixture) getSentRate(start, end time.Duration) float64 {
	byteCount := 0
	for _, sent := range f.sent {
		if sent.at >= start && sent.at < end {
			byteCount += len(sent.packet) + ipv4HeaderSize + udpHeaderSize
		}
	}
	return float64(8*byteCount) / (end - start).Seconds()
}

func (f *fixture) receivePacket(packet []byte, port uint16) {
	f.sockets[0].receive(packet, newRemoteAddress(port))
}

func buildCheck(receiver Credentials, senderUfrag string) []byte {
	username, integrity := stun.NewUsername(receiver.Ufrag+":"+senderUfrag), stun.NewShortTermIntegrity(receiver.Password)
	return stun.MustBuild(stun.TransactionID, stun.BindingRequest, username, integrity).Raw
}

func (f *fixture) receiveValidCheck(port uint16) {
	f.receivePacket(buildCheck(f.agent.local, remoteCredentials.Ufrag), port)
}

// reportSilence calls CheckRoute ten times a second.
func (f *fixture) reportSilence(route transport.RouteID, duration time.Duration) {
	for end := f.now + duration; f.now < end; f.runFor(100 * time.Millisecond) {
		f.agent.CheckRoute(f.now, route)
	}
}
