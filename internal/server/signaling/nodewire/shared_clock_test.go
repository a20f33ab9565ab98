package nodewire_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/knownissue"
	"github.com/galewright/galewright/internal/server/signaling/nodewire"
	"github.com/galewright/galewright/internal/wire"
)

// offsetClock has a wall clock that is wrong by offset.
type offsetClock struct {
	now    *time.Time
	offset time.Duration
}

func (c *offsetClock) Now() time.Time         { return *c.now }
func (c *offsetClock) GetWallTime() time.Time { return c.now.Add(c.offset) }

func TestSharedClocksAgreeWhateverTheirStartsAndWallClocks(t *testing.T) {
	const delay = 200 * time.Millisecond
	for startGap := time.Duration(0); startGap < 6*time.Second; startGap += 100 * time.Millisecond {
		for _, offset := range []time.Duration{-time.Hour, -2 * time.Second, 2 * time.Second, time.Hour} {
			now := time.Unix(1_800_000_000, 0)
			clocks := [...]*nodewire.SharedClock{
				nodewire.NewSharedClock(&offsetClock{&now, 0}), nodewire.NewSharedClock(&offsetClock{&now, offset}),
			}
			clocks[0].BuildReading()
			now = now.Add(startGap)
			_, isCompared := clocks[1].GetOffsetMs()
			require.False(t, isCompared)
			for index := range 4 {
				reading := clocks[index%2].BuildReading()
				now = now.Add(delay)
				clocks[1-index%2].HandleReading(reading)
			}
			firstMs, _ := clocks[0].GetOffsetMs()
			secondMs, isCompared := clocks[1].GetOffsetMs()
			require.True(t, isCompared)
			require.InDelta(t, firstMs, secondMs-offset.Milliseconds(), 250, "starts %v apart with the offset %v", startGap, offset)
			if startGap > 3*time.Second {
				require.Zero(t, firstMs, "a node that starts later changes nothing")
			}
		}
	}
}

func TestSharedClockIgnoresAStepOfTheWallClock(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	source := &offsetClock{now: &now}
	shared := nodewire.NewSharedClock(source)
	shared.BuildReading()
	now, source.offset = now.Add(time.Minute), -time.Hour
	offsetMs, isCompared := shared.GetOffsetMs()
	require.True(t, isCompared)
	require.Equal(t, -time.Hour.Milliseconds(), offsetMs)
}

func TestExchangesDoNotAdvanceTheSharedClock(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	clocks := [...]*nodewire.SharedClock{
		nodewire.NewSharedClock(&offsetClock{now: &now}), nodewire.NewSharedClock(&offsetClock{now: &now}),
	}
	clocks[0].BuildReading()
	now = now.Add(5*time.Second + 500*time.Microsecond)
	for index := range 100_000 {
		now = now.Add(time.Second + 370*time.Microsecond)
		clocks[1-index%2].HandleReading(clocks[index%2].BuildReading())
	}
	offsetMs, _ := clocks[0].GetOffsetMs()
	require.Zero(t, offsetMs)
}

func TestNodeStatesItsStepToAnOlderClockOnlyIfItHasUsedItsOwn(t *testing.T) {
	for isolation, expectedCount := range map[time.Duration]int{time.Second: 0, 5 * time.Second: 1} {
		now := time.Unix(1_800_000_000, 0)
		older, younger := nodewire.NewSharedClock(&offsetClock{&now, 0}), nodewire.NewSharedClock(&offsetClock{&now, time.Hour})
		olderID := older.GetID()
		now = now.Add(time.Minute)
		youngerID := younger.GetID()
		now = now.Add(isolation)
		younger.HandleReading(older.BuildReading())
		require.Equal(t, olderID, younger.GetID())
		require.Len(t, younger.ListRecentChanges(), expectedCount)
		for _, change := range younger.ListRecentChanges() {
			require.Equal(t, &wire.ClockChange{PreviousId: youngerID, Id: olderID, StepMs: -time.Hour.Milliseconds()}, change)
		}
	}
}

func TestDelayedLastReadingOfAStoppedNodeDoesNotSetItsClockBack(t *testing.T) {
	knownissue.ExpectFailure(t, "the clock keeps its ID but has lost time")
	now := time.Unix(1_800_000_000, 0)
	stopped, restarted := nodewire.NewSharedClock(&offsetClock{&now, 0}), nodewire.NewSharedClock(&offsetClock{&now, 0})
	id := stopped.GetID()
	now = now.Add(time.Minute)
	reading := stopped.BuildReading()
	now = now.Add(3 * time.Second)
	restarted.HandleReading(reading)
	lostMs, _ := restarted.GetOffsetMs()
	require.True(t, restarted.GetID() != id || lostMs < 1000, "the clock keeps its ID but has lost time")
}
