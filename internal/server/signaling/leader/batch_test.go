package leader

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/registrytest"
	"github.com/galewright/galewright/internal/server/signaling/nodewire"
	"github.com/galewright/galewright/internal/wire"
)

func TestUrgentProposalFlushesDeferredOnesInOrder(t *testing.T) {
	batch := newProposalBatch(newFixture(t, Policy{}))
	var order []string
	batch.addProposal(func() { order = append(order, "save") }, true, false)
	require.Empty(t, order)
	batch.addProposal(func() { order = append(order, "attempt") }, false, false)
	require.Equal(t, []string{"save", "attempt"}, order)
}

func TestProposalsBeyondBurstShareOneRound(t *testing.T) {
	f := newFixture(t, Policy{})
	batch, proposedCount := newProposalBatch(f), 0
	for range 3 * batchBurst {
		batch.addProposal(func() { proposedCount++ }, false, false)
	}
	require.Equal(t, batchBurst, proposedCount)
	batch.flushIfDue(f.now.Add(time.Second / batchRate))
	require.Equal(t, 3*batchBurst, proposedCount)
}

func TestDeferredSaveSurvivesClockStepAndFailover(t *testing.T) {
	for name, injectFault := range map[string]func(*fixture){
		"clock step": func(f *fixture) { f.wallOffset = -time.Hour },
		"failover":   func(f *fixture) { f.electLeader(sessionShard, 2) },
	} {
		f := newFixture(t, Policy{})
		field, expert := f.joinSession()
		field.submitRequest(registrytest.NewChanges(registrytest.NewOffer(1)))
		id := expert.submitRequest(registrytest.NewChanges(registrytest.NewSave(1, 0, 1)))
		f.gateway.Tick()
		f.runTasks()
		require.Nil(t, expert.getReply(id), name)
		injectFault(f)
		f.advanceTime(nodewire.BatchInterval)
		require.Equal(t, wire.Result_APPLIED, expert.getReply(id).GetResult(), name)
	}
}

func TestBusyShardStartsOneRoundAnIntervalWhateverTheArrivals(t *testing.T) {
	f := newFixture(t, Policy{})
	batch, roundTimes := newProposalBatch(f), map[time.Time]bool{}
	for range time.Second / TickInterval {
		proposedAt := f.now
		batch.addProposal(func() {
			roundTimes[f.now] = true
			require.LessOrEqual(t, f.now.Sub(proposedAt), nodewire.BatchInterval)
		}, true, true)
		f.now = f.now.Add(TickInterval)
		batch.flushIfDue(f.now)
	}
	require.Len(t, roundTimes, int(time.Second/nodewire.BatchInterval))
}

func TestSaturatedShardStartsOneRoundInEachSaturatedInterval(t *testing.T) {
	f := newFixture(t, Policy{})
	batch, roundTimes := newProposalBatch(f), map[time.Time]bool{}
	batch.isSaturated = func() bool { return true }
	for range time.Second / TickInterval {
		proposedAt := f.now
		batch.addProposal(func() {
			roundTimes[f.now] = true
			require.LessOrEqual(t, f.now.Sub(proposedAt), nodewire.SaturatedInterval)
		}, false, true)
		f.now = f.now.Add(TickInterval)
		batch.flushIfDue(f.now)
	}
	require.Len(t, roundTimes, int(time.Second/nodewire.SaturatedInterval))
}
