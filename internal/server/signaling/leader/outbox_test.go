package leader

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/registrytest"
	"github.com/galewright/galewright/internal/server/registry"
	"github.com/galewright/galewright/internal/wire"
	"github.com/galewright/galewright/internal/wire/token"
)

// fillOutbox adds status events of the session id until the outbox has load.
func (f *fixture) fillOutbox(id string, load float64) {
	for _, node := range f.leaders {
		replica := node.replicas[sessionShard].registry
		for index := len(replica.CopyOutbox().Events); index < int(load*registry.MaxOutboxLength); index += 2 {
			for _, isDegraded := range []bool{true, false} {
				replica.Apply((&registry.Command{SessionId: id, SetDegraded: new(isDegraded), RecordEvents: true}).Encode())
			}
		}
	}
}

func (f *fixture) listEvents() []*registry.Event {
	return f.leaders[1].CopyOutboxes()[sessionShard].Events
}

func (p *fakePeer) offerFile(id uint64) *wire.Reply {
	p.submitRequest(registrytest.NewChanges(registrytest.NewOffer(id)))
	return p.replies[p.lastRequestID][0]
}

func TestFillingOutboxHoldsUpNewWorkButNoRecoveryAndLosesNoEvent(t *testing.T) {
	f := newFixture(t, Policy{RecordEvents: true})
	busy, _ := f.joinSession()
	field, expert := f.joinSession()

	f.fillOutbox(busy.sessionID, largeSessionOutboxLoad)
	require.Equal(t, outboxFullMessage, busy.offerFile(1).Message)
	require.Equal(t, wire.Result_APPLIED, field.offerFile(1).Result)
	require.Nil(t, f.connectPeer(f.newSessionID(), token.RoleField).socketError)

	f.fillOutbox(busy.sessionID, newSessionOutboxLoad)
	refusal := f.connectPeer(f.newSessionID(), token.RoleField).socketError
	require.Equal(t, outboxFullMessage, refusal.GetMessage())
	require.Positive(t, refusal.RetryAfterMs)

	f.fillOutbox(busy.sessionID, maxOutboxLoad)
	eventCount := len(f.listEvents())
	require.Equal(t, wire.Result_RETRY_LATER, field.offerFile(2).Result)
	field.sendReport(wire.Status_DEGRADED)
	f.advanceTime(time.Second)
	require.Equal(t, wire.Status_DEGRADED, field.getServerStatus())
	require.Len(t, f.listEvents(), eventCount)

	expert = expert.restart()
	f.waitForEpoch(expert, 2)
	expert.submitRequest(registrytest.NewIntent(&wire.Intent{Generation: 2, Sequence: 1, Left: true}))
	events := f.listEvents()
	require.EqualValues(t, 1, events[0].Sequence)
	require.Equal(t, registry.EventKind_SESSION_ENDED, events[len(events)-1].Kind)

	var sequences []uint64
	for _, event := range events {
		sequences = append(sequences, event.Sequence)
	}
	f.leaders[1].AcknowledgeEvents(sessionShard, sequences)
	f.advanceTime(time.Second)
	require.Equal(t, wire.Result_APPLIED, busy.offerFile(1).Result)
	require.Nil(t, f.connectPeer(f.newSessionID(), token.RoleField).socketError)
}
