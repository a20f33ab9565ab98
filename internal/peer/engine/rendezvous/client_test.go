package rendezvous

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/peer/engine/paths"
	"github.com/galewright/galewright/internal/wire"
	"github.com/galewright/galewright/internal/wire/ticket"
)

type pathRecorder struct{ opened []*wire.PathConfig }

func (r *pathRecorder) OpenPath(config *wire.PathConfig)       { r.opened = append(r.opened, config) }
func (*pathRecorder) ClosePath(wire.PathID)                    {}
func (*pathRecorder) SetRemoteDescription(wire.PathID, []byte) {}

func TestFieldPeerDialsOnlyTheRelaysOfItsOwnTicket(t *testing.T) {
	recorder, grant := new(pathRecorder), &wire.Grant{FieldGeneration: 1, ExpertGeneration: 1}
	set := paths.NewSet(recorder)
	set.Synchronize(1, grant, grant)
	client := NewClient(Config{
		Output: new(packetRecorder), Role: wire.Role_FIELD, Secret: []byte("field"), Paths: set, Exchange: paths.NewExchange(set),
		Random: rand.New(rand.NewPCG(1, 1)), PathsChanged: func() {},
	})
	client.SetInstances(1, grant, &wire.Instance{RendezvousSecret: []byte("expert")})
	listedURLs, key := []string{"turn:relay.example"}, ticket.Key{1}
	client.HandleTicket(1, &wire.RelayTicket{
		Claims: ticket.Encode(&wire.TicketClaims{FieldGeneration: 1, ExpertGeneration: 1}),
		Relays: []*wire.TicketRelay{{RelayId: "listed", Urls: listedURLs, Key: key[:]}},
	})
	for index, relayID := range []string{"unlisted", "listed"} {
		client.ApplyDescriptions(2, []*wire.Description{{
			Path:       uint32(wire.FirstTicketPathID) + uint32(index),
			TicketPath: &wire.PathConfig{RelayId: relayID, ServerUrls: []string{"turn:printer.example"}, Username: "user"},
		}})
	}
	require.Len(t, recorder.opened, 1)
	assert.Equal(t, listedURLs, recorder.opened[0].ServerUrls)
	assert.Equal(t, "user", recorder.opened[0].Username)
}
