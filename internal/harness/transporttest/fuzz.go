package transporttest

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/peer/transport/driver"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/platform/network"
	"github.com/galewright/galewright/internal/wire"
)

// Loopback is the host's network, restricted to IPv4 loopback.
var Loopback = network.Host{Interfaces: []netip.Addr{netip.MustParseAddr("127.0.0.1")}}

// CheckInputIsHarmless opens an expert's path without a peer, and calls deliverInput
// with its locked protocol. The input must neither panic nor fail the path.
func CheckInputIsHarmless(t *testing.T, newProtocol func(*driver.Core, wire.Role) driver.Protocol, deliverInput func(driver.Protocol)) {
	var core *driver.Core
	var tested driver.Protocol
	expert := newPeer(wire.Role_EXPERT, nil, 0)
	expert.remote = newPeer(wire.Role_FIELD, nil, 0)
	path, err := driver.NewTransport(Loopback, clock.NewSystem(), func(created *driver.Core, role wire.Role) driver.Protocol {
		core, tested = created, newProtocol(created, role)
		return tested
	}).OpenPath(expert.role, &wire.PathConfig{Kind: wire.PathKind_DIRECT}, expert)
	require.NoError(t, err)
	_, open := core.Enter()
	require.True(t, open)
	deliverInput(tested)
	core.Leave()
	path.Close()
	require.Empty(t, expert.getObservations().failures)
}
