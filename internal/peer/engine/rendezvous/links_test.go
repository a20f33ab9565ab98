package rendezvous

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/wire"
	"github.com/galewright/galewright/internal/wire/ticket"
	"github.com/galewright/galewright/internal/wire/token"
)

type packetRecorder struct{ packets [][]byte }

func (*packetRecorder) OpenRendezvous(LinkID, []string) {}
func (*packetRecorder) CloseRendezvous(LinkID)          {}
func (r *packetRecorder) SendRendezvous(_ LinkID, packet []byte) {
	r.packets = append(r.packets, packet)
}

func buildLargestSignal() *wire.Signal {
	return &wire.Signal{Descriptions: []*wire.Description{{Path: 1, Payload: bytes.Repeat([]byte("a"), wire.MaxDescriptionSize)}}}
}

func TestLargestSignalSurvivesReorderingAndAPresenceSignal(t *testing.T) {
	sender, receiver, received := &linkSet{role: wire.Role_EXPERT}, &linkSet{role: wire.Role_FIELD}, new(link)
	parts := sender.splitSignal(buildLargestSignal())
	slices.Reverse(parts)
	for _, part := range parts[1:] {
		require.Nil(t, receiver.openSignal(1, received, part))
	}
	require.NotNil(t, receiver.openSignal(1, received, sender.splitSignal(&wire.Signal{})[0]))
	assert.True(t, buildLargestSignal().EqualVT(receiver.openSignal(1, received, parts[0])))
}

func TestRelayCannotReflectRenumberAlterOrReplayASignal(t *testing.T) {
	sender, receiver, received := &linkSet{role: wire.Role_EXPERT}, &linkSet{role: wire.Role_FIELD}, new(link)
	part := sender.splitSignal(&wire.Signal{ReplyRequested: true})[0]
	renumbered, altered := part.CloneVT(), part.CloneVT()
	renumbered.Sequence++
	altered.Data[len(altered.Data)/2] ^= 1
	assert.Nil(t, sender.openSignal(1, new(link), part))
	assert.Nil(t, receiver.openSignal(1, received, renumbered))
	assert.Nil(t, receiver.openSignal(1, received, altered))
	assert.Nil(t, (&linkSet{role: wire.Role_FIELD, signalKey: ticket.Key{1}}).openSignal(1, new(link), part))

	require.NotNil(t, receiver.openSignal(1, received, part))
	assert.Nil(t, receiver.openSignal(1, received, part))
	for range maxReorderingCount {
		require.NotNil(t, receiver.openSignal(1, received, sender.splitSignal(&wire.Signal{})[0]))
	}
	assert.Nil(t, receiver.openSignal(1, received, part))
}

func TestRequestsFitAPacket(t *testing.T) {
	output := new(packetRecorder)
	claims := &wire.TicketClaims{
		SessionId: strings.Repeat("a", token.MaxSessionIDBytes), SessionCreatedAtMs: 1 << 42, FieldGeneration: 1 << 20,
		ExpertGeneration: 1 << 20, Role: wire.Role_EXPERT, ExpiresAt: 1 << 32, RelayShare: 1 << 18,
	}
	credential := strings.Repeat("c", 256)
	l := &link{id: 1, claims: ticket.Encode(claims), iceUfrag: credential, icePassword: credential, peerHeardAt: time.Second}
	links := &linkSet{output: output, links: []*link{l}}
	for size := 0; size < 2*ticket.MaxPartSize; size += 10 {
		links.sendSignal(time.Second, 0, &wire.Signal{Descriptions: []*wire.Description{{Payload: make([]byte, size)}}})
	}
	require.NotEmpty(t, output.packets)
	for _, packet := range output.packets {
		require.LessOrEqual(t, len(packet), ticket.MaxPacketSize)
	}
}

func TestPeerWithoutANetworkSendsTwoRequestsASecond(t *testing.T) {
	output := new(packetRecorder)
	links := &linkSet{output: output}
	for range ticket.MaxRelayCount {
		links.links = append(links.links, &link{relay: &wire.TicketRelay{}})
		links.setOpen(time.Second, links.links[len(links.links)-1], true)
	}
	links.setMeeting(time.Second, true)
	now := time.Second
	for now < 5*time.Second {
		now = links.sendDueRequests(now, 100*time.Millisecond)
	}
	for output.packets = nil; now < 15*time.Second; {
		now = links.sendDueRequests(now, 100*time.Millisecond)
	}
	assert.InDelta(t, 20, len(output.packets), 2)
}
