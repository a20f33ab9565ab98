package transporttest

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/peer/transport"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/platform/network"
	"github.com/galewright/galewright/internal/wire"
)

func newPayload(size int) wire.Datagram {
	return wire.Datagram{Bytes: bytes.Repeat([]byte{kindPayload}, size)}
}

// transferPayloads sends the call's first payloads on a route of the field peer, and returns the first count to arrive.
func (c *call) transferPayloads(route transport.RouteID, payloads []wire.Datagram, count int) []wire.Datagram {
	c.t.Helper()
	return removeAges(c.transferWithAges(route, payloads, count))
}

func removeAges(datagrams []wire.Datagram) []wire.Datagram {
	datagrams = slices.Clone(datagrams)
	for index := range datagrams {
		datagrams[index].Age = 0
	}
	return datagrams
}

func (c *call) transferWithAges(route transport.RouteID, payloads []wire.Datagram, count int) []wire.Datagram {
	c.t.Helper()
	c.field.actions <- func(path transport.Path) { path.SendDatagrams(route, payloads) }
	var arrived []wire.Datagram
	c.expert.waitUntil(c.t, "the payloads arrive on one route", func(observed observations) bool {
		return slices.ContainsFunc(observed.routes, func(route routeState) bool {
			arrived = route.payloads
			return len(arrived) >= count
		})
	})
	return arrived
}

func testCarriesDatagramsOfEverySize(t *testing.T, factory Factory, kind wire.PathKind) {
	c := startCall(t, factory, callOptions{kind: kind})
	valid := []wire.Datagram{newPayload(1), newPayload(2), newPayload(399), newPayload(wire.MaxDatagramSize)}
	sent := append([]wire.Datagram{newPayload(0), newPayload(wire.MaxDatagramSize + 1)}, valid...)
	require.ElementsMatch(t, valid, c.transferPayloads(c.field.waitForRoute(t).ID, sent, len(valid)))
	require.Equal(t, kind == wire.PathKind_DIRECT, c.expert.host.GetCounters().ReceivedDirectBytes > 0)
	require.Equal(t, kind == wire.PathKind_DIRECT, c.field.host.GetCounters().ReceivedDirectBytes > 0)
}

func testReportsExactOverheadAtSmallestMTU(t *testing.T, factory Factory, kind wire.PathKind) {
	const mtu = 576
	c := startCall(t, factory, callOptions{kind: kind, link: cleanLink + ", mtu_bytes: 576"})
	route := c.field.waitForRoute(t, usesUDP)
	sent := []wire.Datagram{newPayload(mtu - route.Overhead + 1), newPayload(mtu - route.Overhead)}
	require.Equal(t, sent[1:], c.transferPayloads(route.ID, sent, 1))
}

func testRejectsInvalidInput(t *testing.T, factory Factory) {
	c := newCall(t, callOptions{kind: wire.PathKind_RELAY})
	const invalidURL = "ftp:127.0.0.1"
	config := &wire.PathConfig{Kind: wire.PathKind_RELAY, ServerUrls: []string{invalidURL}}
	_, err := factory(network.NewAccess(c.field.site, clock.NewSystem()), nil).OpenPath(wire.Role_FIELD, config, c.field)
	require.ErrorContains(t, err, invalidURL)

	c.config.ServerUrls = slices.Insert(c.config.ServerUrls, 0, invalidURL)
	c.openPaths(factory)
	c.waitForRoutes()
	c.field.actions <- func(path transport.Path) { path.SetRemoteDescription([]byte("not a description")) }
	c.field.waitUntil(t, "the path fails", func(observed observations) bool { return observed.pathErr != nil })
	require.ErrorContains(t, c.field.getObservations().pathErr, "description")
}

// CheckElidedBytes tests a transport that supports byte-scaled payloads: their
// sizes must arrive unchanged, and the link must be charged for all of them and space them apart.
func CheckElidedBytes(t *testing.T, factory Factory) {
	const count, elidedSize = 20, 1000
	c := startCall(t, factory, callOptions{kind: wire.PathKind_RELAY})
	sent := slices.Repeat([]wire.Datagram{{Bytes: newPayload(100).Bytes, ElidedSize: elidedSize}}, count)
	arrived := c.transferWithAges(c.field.waitForRoute(t, usesUDP).ID, sent, count)
	require.Equal(t, sent, removeAges(arrived))
	require.Greater(t, arrived[0].Age, arrived[1].Age)
	require.Zero(t, arrived[count-1].Age)
	require.Greater(t, c.expert.host.GetCounters().ReceivedRelayBytes, int64(count*elidedSize))
}
