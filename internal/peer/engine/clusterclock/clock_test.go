package clusterclock_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/peer/engine/clusterclock"
	"github.com/galewright/galewright/internal/wire"
)

// originMs is the time of the first shared clock, and of the device, at which the instance's clock read 0.
const originMs = 1_800_000_000_000

type fixture struct {
	*clusterclock.Clock
	possibleSleep time.Duration
}

func newFixture(wallError time.Duration, state *wire.PeerState) *fixture {
	f := new(fixture)
	f.Clock = clusterclock.New(0, originMs+wallError.Milliseconds(), state, func() time.Duration { return f.possibleSleep })
	return f
}

// answerPing delivers an immediate pong of the clock id, which leads the first by lead.
func (f *fixture) answerPing(now time.Duration, id uint32, lead time.Duration) []clusterclock.Sleep {
	return f.HandlePong(now, &wire.ServerMessage{
		Pong: uint64(now), PongTimeMs: originMs + (now + lead).Milliseconds(), PongClockOffsetMs: new(int64(0)), PongClockId: id,
	})
}

func TestSlowOrUncomparedPongDoesNotMoveTheClock(t *testing.T) {
	f := newFixture(time.Hour, new(wire.PeerState))
	require.Zero(t, f.ConvertToMs(time.Second))
	f.answerPing(time.Second, 1, 0)
	for _, answeredAt := range []time.Duration{2 * time.Second, 9 * time.Second} {
		f.HandlePong(9*time.Second, &wire.ServerMessage{
			Pong: uint64(2 * time.Second), PongTimeMs: originMs + answeredAt.Milliseconds(), PongClockOffsetMs: new(int64(0)),
		})
	}
	f.HandlePong(10*time.Second, &wire.ServerMessage{Pong: uint64(10 * time.Second), PongTimeMs: 1})
	require.EqualValues(t, originMs, f.GetOriginMs())
}

func TestPongTellsASleepFromAStepOfTheWallClock(t *testing.T) {
	for missed, expected := range map[time.Duration][]clusterclock.Sleep{0: nil, time.Minute: {{5 * time.Second, time.Minute}}} {
		f := newFixture(0, new(wire.PeerState))
		f.answerPing(time.Second, 1, 0)
		f.possibleSleep = time.Minute
		f.DetectSleep(5 * time.Second)
		require.False(t, f.IsSettled())
		require.Equal(t, expected, f.answerPing(6*time.Second, 0, missed))
		require.True(t, f.IsSettled())
	}
}

func TestStepBetweenSharedClocksIsStatedOnlyIfItIsKnown(t *testing.T) {
	for name, test := range map[string]struct {
		restarts            bool
		sleep, step         time.Duration
		expectedChangeCount int
	}{
		"the instance runs throughout":                {step: -time.Hour, expectedChangeCount: 1},
		"it restarts, and its wall clock agrees":      {restarts: true, expectedChangeCount: 1},
		"it restarts, and its wall clock disagrees":   {restarts: true, step: -6 * time.Second},
		"it sleeps, and its wall clock agrees":        {sleep: time.Minute, expectedChangeCount: 1},
		"it sleeps, and the clock steps at that time": {sleep: time.Minute, step: 6 * time.Second},
	} {
		f := newFixture(time.Hour, new(wire.PeerState))
		if f.answerPing(time.Second, 1, 0); test.restarts {
			state := new(wire.PeerState)
			f.CopyTo(state)
			f = newFixture(time.Hour, state)
		}
		f.possibleSleep = test.sleep
		f.answerPing(9*time.Second, 2, test.sleep+test.step)
		require.Len(t, f.ListChanges(0), test.expectedChangeCount, name)
		for _, change := range f.ListChanges(0) {
			require.Equal(t, &wire.ClockChange{PreviousId: 1, Id: 2, StepMs: test.step.Milliseconds()}, change, name)
		}
	}
}

func TestSlowPongConfirmsTheWholeSleep(t *testing.T) {
	f := newFixture(0, new(wire.PeerState))
	f.answerPing(time.Second, 1, 0)
	f.possibleSleep = 12 * time.Second
	f.DetectSleep(5 * time.Second)
	confirmed := f.HandlePong(9*time.Second, &wire.ServerMessage{
		Pong: uint64(6 * time.Second), PongTimeMs: originMs + 18_100, PongClockOffsetMs: new(int64(0)),
	})
	require.Equal(t, []clusterclock.Sleep{{5 * time.Second, 12 * time.Second}}, confirmed)
}
