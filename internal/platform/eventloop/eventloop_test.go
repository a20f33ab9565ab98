package eventloop

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/platform/clock"
)

// fixture logs events with their virtual times.
type fixture struct {
	*Loop
	mutex   sync.Mutex
	entries []string
}

func runWithLoop(t *testing.T, readSockets func(*fixture) bool, test func(*testing.T, *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{Loop: New(clock.NewSystem())}
		ctx, cancel := context.WithCancel(t.Context())
		var running sync.WaitGroup
		running.Go(func() { f.Run(ctx, func() bool { return readSockets(f) }) })
		defer running.Wait()
		defer cancel()
		synctest.Wait()
		f.takeEntries()
		test(t, f)
	})
}

func readNothing(*fixture) bool { return false }

func (f *fixture) buildLogger(name string) func() {
	return func() {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.entries = append(f.entries, fmt.Sprint(name, " ", f.Now()))
	}
}

func (f *fixture) takeEntries() (entries []string) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	entries, f.entries = f.entries, nil
	return entries
}

func TestTimersFireInOrderAtTheFirstTickAfterTheirTime(t *testing.T) {
	runWithLoop(t, readNothing, func(t *testing.T, f *fixture) {
		f.AfterFunc(7*time.Millisecond, f.buildLogger("second"))
		fired := f.AfterFunc(5*time.Millisecond, f.buildLogger("first"))
		require.True(t, f.AfterFunc(time.Millisecond, f.buildLogger("moved")).Reset(9*time.Millisecond))
		require.True(t, f.AfterFunc(time.Millisecond, f.buildLogger("stopped")).Stop())
		f.AfterFunc(clock.Never, f.buildLogger("never"))
		time.Sleep(time.Second)
		require.Equal(t, []string{"first 8ms", "second 8ms", "moved 12ms"}, f.takeEntries())

		require.False(t, fired.Reset(0))
		time.Sleep(time.Second)
		require.Equal(t, []string{"first 1s"}, f.takeEntries())
	})
}

func TestRoundReadsSocketsBeforeTimersAndRunsTheTasksThatTheyPost(t *testing.T) {
	readSockets := func(f *fixture) bool {
		if f.Now() == TickInterval {
			f.buildLogger("read")()
			f.Post(f.buildLogger("task of the read"))
		}
		return false
	}
	runWithLoop(t, readSockets, func(t *testing.T, f *fixture) {
		f.AfterFunc(time.Millisecond, func() {
			f.Post(f.buildLogger("task of the timer"))
			f.buildLogger("timer")()
		})
		time.Sleep(time.Second)
		require.Equal(t, []string{"read 4ms", "task of the read 4ms", "timer 4ms", "task of the timer 4ms"}, f.takeEntries())
	})
}

func TestUnreadInputStartsTheNextRoundAtOnce(t *testing.T) {
	unreadCount := 3
	readSockets := func(f *fixture) bool {
		if f.Now() == 0 || unreadCount == 0 {
			return false
		}
		f.Post(f.buildLogger(fmt.Sprint("input ", unreadCount)))
		unreadCount--
		return unreadCount > 0
	}
	runWithLoop(t, readSockets, func(t *testing.T, f *fixture) {
		f.AfterFunc(time.Minute, func() {})
		time.Sleep(time.Second)
		require.Equal(t, []string{"input 3 4ms", "input 2 4ms", "input 1 4ms"}, f.takeEntries())
	})
}

func TestLoopWithoutTimersWakesOnlyForATask(t *testing.T) {
	readSockets := func(f *fixture) bool {
		f.buildLogger("round")()
		return false
	}
	runWithLoop(t, readSockets, func(t *testing.T, f *fixture) {
		time.Sleep(time.Second)
		f.Post(f.buildLogger("task"))
		time.Sleep(time.Second)
		require.Equal(t, []string{"round 1s", "task 1s"}, f.takeEntries())
	})
}
