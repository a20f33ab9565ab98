package ice

import (
	"net/netip"
	"testing"
	"time"

	"github.com/pion/stun/v4"
	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/platform/network"
	"github.com/galewright/galewright/internal/wire"
)

// fixture is the owner, the network and the only socket of an agent. It sends nothing.
type fixture struct {
	network.Network
	agent        *Agent
	destinations []netip.AddrPort
	dataCount    int
}

func (*fixture) ListInterfaces() ([]netip.Addr, error) {
	return []netip.Addr{newAddress(1).Addr()}, nil
}
func (f *fixture) ListenUDP(netip.Addr, network.Receiver) (network.Socket, error) { return f, nil }
func (*fixture) LocalAddr() netip.AddrPort                                        { return newAddress(1) }
func (*fixture) Close() error                                                     { return nil }
func (*fixture) Enter() (time.Duration, bool)                                     { return 0, true }
func (*fixture) Leave()                                                           {}
func (*fixture) CandidatesChanged(time.Duration)                                  {}
func (*fixture) RouteSelected(time.Duration)                                      {}
func (*fixture) Fail(err error)                                                   { panic(err) }

func (f *fixture) WriteTo(_ []byte, destination netip.AddrPort) error {
	f.destinations = append(f.destinations, destination)
	return nil
}

func (f *fixture) PacketReceived(_ time.Duration, packet []byte) {
	if !stun.IsMessage(packet) {
		f.dataCount++
	}
}

func newAddress(port uint16) netip.AddrPort {
	return netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), port)
}

func newFixture(t *testing.T, role wire.Role) *fixture {
	f := &fixture{}
	var err error
	f.agent, err = NewAgent(0, Config{Network: f, Role: role, Path: &wire.PathConfig{Kind: wire.PathKind_DIRECT}}, f)
	require.NoError(t, err)
	require.NoError(t, f.agent.SetRemoteDescription(0, Description{Ufrag: "field", Password: "secret", Candidates: []Candidate{{Type: Host, Address: newAddress(2)}}}))
	f.destinations = nil
	return f
}

func (f *fixture) receivePacket(now time.Duration, packet []byte, port uint16) {
	f.agent.handleDatagram(now, f.agent.endpoints[0], packet, newAddress(port))
}

func buildCheck(ufrag, password string) []byte {
	return stun.MustBuild(stun.TransactionID, stun.BindingRequest, stun.NewUsername(ufrag+":field"), stun.NewShortTermIntegrity(password)).Raw
}

func (f *fixture) receiveValidCheck(now time.Duration, port uint16) {
	f.receivePacket(now, buildCheck(f.agent.local.Ufrag, f.agent.local.Password), port)
}

func TestOnlyAValidCheckAdmitsAnAddress(t *testing.T) {
	f := newFixture(t, wire.Role_EXPERT)
	f.receivePacket(0, buildCheck(f.agent.local.Ufrag, "wrong"), 2)
	f.receivePacket(0, buildCheck("wrong", f.agent.local.Password), 2)
	f.receivePacket(0, []byte("data"), 2)
	require.Empty(t, f.destinations)
	require.Zero(t, f.dataCount)

	f.receiveValidCheck(0, 2)
	f.receivePacket(0, []byte("data"), 2)
	require.Equal(t, 1, f.dataCount)
}

func TestEachNewAddressIsUsedAtOnceAndPairsStayBounded(t *testing.T) {
	f := newFixture(t, wire.Role_EXPERT)
	f.receiveValidCheck(0, 2)
	f.receivePacket(0, []byte("data"), 2)
	for port := uint16(3); port < 3*maxPairCount; port++ {
		now := time.Duration(port) * time.Second
		f.receiveValidCheck(now, port)
		f.destinations = nil
		f.agent.Send(now, []byte("data"))
		require.Equal(t, []netip.AddrPort{newAddress(port)}, f.destinations)
		require.LessOrEqual(t, len(f.agent.pairs), maxPairCount)
	}
}

func TestNoChecksAreSentWhileDataIsAnswered(t *testing.T) {
	f := newFixture(t, wire.Role_EXPERT)
	f.receiveValidCheck(0, 2)
	f.destinations = nil
	for now := time.Duration(0); now < time.Minute; now += time.Second {
		f.receivePacket(now, []byte("data"), 2)
		f.agent.Send(now, []byte("data"))
		f.agent.Advance(now)
	}
	require.Len(t, f.destinations, 60)
}

func TestCheckMovesOnlyTheExpertOffASilentPair(t *testing.T) {
	for role, expectedPort := range map[wire.Role]uint16{wire.Role_EXPERT: 3, wire.Role_FIELD: 2} {
		f := newFixture(t, role)
		f.receiveValidCheck(0, 2)
		f.receiveValidCheck(0, 3)
		f.receivePacket(0, []byte("data"), 2)
		f.agent.Send(0, []byte("data"))
		f.receiveValidCheck(time.Second, 3)
		require.Equal(t, newAddress(expectedPort), f.agent.selected.remote.Address, role)
	}
}

func TestChangedCredentialsAreRefused(t *testing.T) {
	require.ErrorIs(t, newFixture(t, wire.Role_EXPERT).agent.SetRemoteDescription(0, Description{Ufrag: "other", Password: "secret"}), ErrInvalidDescription)
}

func FuzzUnauthenticatedPacketsHaveNoEffect(f *testing.F) {
	f.Add(buildCheck("expert", "wrong"))
	f.Add(stun.MustBuild(stun.TransactionID, stun.BindingSuccess, stun.NewShortTermIntegrity("wrong")).Raw)
	f.Add(stun.MustBuild(stun.TransactionID, stun.BindingSuccess, stun.RawAttribute{Type: stun.AttrMessageIntegrity}).Raw)
	f.Fuzz(func(t *testing.T, packet []byte) {
		expert := newFixture(t, wire.Role_EXPERT)
		expert.receivePacket(0, packet, 2)
		require.Empty(t, expert.destinations)
		require.Zero(t, expert.dataCount)
		require.Nil(t, expert.agent.selected)
	})
}
