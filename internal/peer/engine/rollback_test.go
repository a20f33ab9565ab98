package engine_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/peer/engine"
	"github.com/galewright/galewright/internal/wire"
)

// outcomeRecorder is a driver that keeps the outcomes of the adopted grants.
type outcomeRecorder struct {
	driver
	outcomes []wire.Outcome
}

func (r *outcomeRecorder) GrantAdopted(grant *wire.Grant) {
	r.outcomes = append(r.outcomes, grant.Outcome)
}
func (*outcomeRecorder) EngineStopped() {}

func TestRestoredRegistryGivesAnAttemptNoSecondOutcome(t *testing.T) {
	r := &outcomeRecorder{driver: driver{now: time.Hour, open: map[wire.PathID]bool{}}}
	var err error
	r.Engine, err = engine.New(r.now, engine.Config{Role: wire.Role_EXPERT, Instance: &wire.Instance{Id: 1}, NodeURLs: []string{"wss://node"}}, r)
	require.NoError(t, err)
	r.Advance(r.now)
	r.joinSession()
	sendOutcome := func(version uint64, outcome wire.Outcome, endReason wire.Reason) {
		grant := &wire.Grant{Version: version, Epoch: 1, Step: wire.Step_REJOIN, Outcome: outcome, FieldGeneration: 1, ExpertGeneration: 1}
		r.HandleMessage(r.now, 1, &wire.ServerMessage{Update: &wire.Update{Version: version, Grant: grant, EndReason: endReason}})
		r.advanceBy(time.Millisecond)
	}
	sendOutcome(4, wire.Outcome_RECOVERED, wire.Reason_NO_REASON)
	sendOutcome(1_000_000, wire.Outcome_TIMED_OUT, wire.Reason_REGISTRY_ROLLED_BACK)
	require.Equal(t, []wire.Outcome{wire.Outcome_OPEN, wire.Outcome_RECOVERED}, r.outcomes)
	require.Equal(t, wire.Reason_REGISTRY_ROLLED_BACK, r.status.Reason)
}
