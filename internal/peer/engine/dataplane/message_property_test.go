package dataplane_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/peer/engine/dataplane"
	"github.com/galewright/galewright/internal/peer/transport"
	"github.com/galewright/galewright/internal/wire"
)

func TestReliableMessagesSurviveRandomFaults(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runMessageFaults(newSimulation(t, seed))
		})
	}
}

func runMessageFaults(s *simulation) {
	session := s.newSession(s.drawUplink(), s.drawUplink())
	expected, received := map[*peer][]string{}, map[*peer][]string{}
	for _, peer := range session.listPeers() {
		peer.datagramSent = peer.scheduleLateDuplicate
		peer.messageReceived = func(message wire.Message) {
			received[peer] = append(received[peer], string(message.Payload))
		}
	}
	for index := range 200 {
		sender := session.listPeers()[s.Random.IntN(2)]
		payload := fmt.Sprint(index, strings.Repeat(".", s.Random.IntN(1500)))
		expected[sender.other] = append(expected[sender.other], payload)
		s.requireNoError(sender.plane.SendMessage(sender.getTime(), wire.Message{Topic: "a", Payload: []byte(payload)}))
		sender.pollPlane()
		session.injectMessageFault(session.listPeers()[s.Random.IntN(2)])
		s.RunFor(s.DrawDuration(2 * time.Second >> s.Random.IntN(8)))
	}
	// Nothing resends the packets in flight from here on, so a message that is stuck stays missing.
	session.clearFaults()
	s.RunFor(2 * time.Minute)
	for _, peer := range session.listPeers() {
		require.Equal(s, expected[peer], received[peer], "messages at the %v peer", peer.role)
	}
}

// scheduleLateDuplicate repeats one datagram in five, up to 20 s later, on any route of the same path.
func (p *peer) scheduleLateDuplicate(key dataplane.RouteKey, datagram wire.Datagram) {
	if s := p.session; s.Random.IntN(5) == 0 {
		key.Route = transport.RouteID(1 + s.Random.IntN(len(s.uplinks)))
		s.Schedule(s.DrawDuration(20*time.Second>>s.Random.IntN(8)), func() { p.sendDatagram(key, datagram) })
	}
}

func (s *session) injectMessageFault(peer *peer) {
	uplink := s.uplinks[s.Random.IntN(len(s.uplinks))]
	switch s.Random.IntN(12) {
	case 0:
		s.restartPaths()
	case 1, 2:
		s.epoch++
		peer.adoptEpoch(s.epoch)
	case 3:
		// Route 1 stays open, so that the peers remain connected.
		path := s.paths[s.Random.IntN(len(s.paths))]
		peer.plane.HandleRouteClose(peer.getTime(), dataplane.RouteKey{Path: wire.PathID(path.Id), Route: 2})
		peer.pollPlane()
	case 4:
		uplink.up.SetDown(peer == s.field)
		uplink.down.SetDown(peer == s.expert)
	case 5:
		uplink.setBlocked(directTraffic)
	case 6:
		uplink.changeBoth(func(p *properties) { p.MTU = 576 + s.Random.IntN(700) })
	case 7, 8:
		s.clearFaults()
	}
}
