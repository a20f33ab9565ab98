package admission

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// fixture drives a queue on virtual time and logs its grants.
type fixture struct {
	*Queue
	now        time.Time
	grants     []Grant
	grantTimes []time.Time
}

func newFixture(t *testing.T, config Config) *fixture {
	f := &fixture{now: time.Unix(1_800_000_000, 0)}
	f.replaceLeader(t, config)
	return f
}

func (f *fixture) replaceLeader(t *testing.T, config Config) {
	var err error
	f.Queue, err = NewQueue(config, f.now)
	require.NoError(t, err)
}

func (f *fixture) submitMany(class Class, count int) {
	for index := range count {
		f.Submit(Request{SessionID: fmt.Sprint(class, index), Class: class}, f.now)
	}
}

func (f *fixture) admitAfter(delay time.Duration) {
	f.now = f.now.Add(delay)
	for _, grant := range f.Admit(f.now) {
		f.grants, f.grantTimes = append(f.grants, grant), append(f.grantTimes, f.now)
	}
}

func (f *fixture) drainQueue() (sessionIDs []string) {
	for next, isWaiting := f.NextAdmitTime(); isWaiting; next, isWaiting = f.NextAdmitTime() {
		f.admitAfter(max(0, next.Sub(f.now)))
	}
	for _, grant := range f.grants {
		sessionIDs = append(sessionIDs, grant.SessionID)
	}
	return sessionIDs
}

func (f *fixture) requireWithinBudget(t *testing.T, rate int) {
	for index := rate; index < len(f.grantTimes); index++ {
		if span := f.grantTimes[index].Sub(f.grantTimes[index-rate]); span <= time.Second {
			t.Fatalf("%d grants in %v exceed the budget of %d/s", rate+1, span, rate)
		}
	}
}

var testedRates = []int{4, 7, 40, 400, 4000}

func TestBacklogUsesBudgetWithoutExceedingIt(t *testing.T) {
	for _, rate := range testedRates {
		f, random := newFixture(t, Config{RatePerSecond: float64(rate)}), rand.New(rand.NewPCG(1, uint64(rate)))
		start := f.now
		f.submitMany(ClassRecovery, 20*rate)
		require.Empty(t, f.Admit(f.now), "a new queue must have no budget")
		for f.Len(ClassRecovery) > 0 {
			f.admitAfter(time.Duration(random.Int64N(int64(20 * time.Millisecond))))
		}
		f.requireWithinBudget(t, rate)
		utilization := 20 / f.now.Sub(start).Seconds()
		t.Logf("%d/s: %.1f%% used", rate, 100*utilization)
		require.GreaterOrEqual(t, utilization, 0.97)
	}
}

func TestBudgetHoldsAcrossIdlePeriodsAndFailovers(t *testing.T) {
	for _, rate := range testedRates {
		config := Config{RatePerSecond: float64(rate)}
		f, random := newFixture(t, config), rand.New(rand.NewPCG(2, uint64(rate)))
		for range 40 {
			f.submitMany(ClassJoin, rate)
			for range random.IntN(300) {
				f.admitAfter(5 * time.Millisecond)
			}
			if random.IntN(2) == 0 {
				f.replaceLeader(t, config)
			} else {
				f.now = f.now.Add(2 * time.Second)
			}
		}
		require.Greater(t, len(f.grants), 10*rate)
		f.requireWithinBudget(t, rate)
	}
}

func TestJoinsKeepTheirShareAndStandbysWait(t *testing.T) {
	f := newFixture(t, Config{})
	f.submitMany(ClassStandby, 10)
	f.submitMany(ClassJoin, 50)
	f.submitMany(ClassRecovery, 90)
	f.drainQueue()
	countClasses := func(grants []Grant) (counts [classCount]int) {
		for _, grant := range grants {
			counts[grant.Class]++
		}
		return counts
	}
	require.Equal(t, ClassRecovery, f.grants[0].Class)
	require.Equal(t, [classCount]int{ClassJoin: 10, ClassRecovery: 90}, countClasses(f.grants[:100]))
	require.Equal(t, [classCount]int{ClassJoin: 40}, countClasses(f.grants[100:140]))
}

func TestRetryKeepsPositionAndPredictsGrant(t *testing.T) {
	f := newFixture(t, Config{RatePerSecond: 40})
	results, start := map[string]Result{}, f.now
	for class := range classCount {
		f.submitMany(class, 50)
	}
	for class := range classCount {
		for index := 49; index >= 0; index-- {
			results[fmt.Sprint(class, index)] = f.Submit(
				Request{SessionID: fmt.Sprint(class, index), Class: class}, f.now,
			)
		}
	}
	order := f.drainQueue()
	require.Len(t, order, 150)
	require.Equal(t, fmt.Sprint(ClassRecovery, 0), order[0])
	for position, sessionID := range order {
		require.Equal(t, position, results[sessionID].Position, sessionID)
		require.InDelta(
			t, f.grantTimes[position].Sub(start).Seconds(), results[sessionID].Estimate.Seconds(), 0.05, sessionID,
		)
	}
}

func TestAgeRestoresOrderAfterFailover(t *testing.T) {
	f := newFixture(t, Config{})
	f.Submit(Request{SessionID: "new", Class: ClassRecovery}, f.now)
	f.Submit(Request{SessionID: "oldest", Class: ClassRecovery}, f.now)
	f.Submit(Request{SessionID: "old", Class: ClassRecovery, Age: 3 * time.Second}, f.now)
	f.Submit(Request{SessionID: "oldest", Class: ClassRecovery, Age: 9 * time.Second}, f.now)
	require.Equal(t, []string{"oldest", "old", "new"}, f.drainQueue())
	require.Greater(t, f.grants[0].Waited, 9*time.Second)
}

func TestClassRisesButNeverFalls(t *testing.T) {
	f := newFixture(t, Config{})
	for _, class := range []Class{ClassStandby, ClassRecovery, ClassJoin} {
		f.Submit(Request{SessionID: "a", Class: class}, f.now)
	}
	require.Equal(t, []string{"a"}, f.drainQueue())
	require.Equal(t, ClassRecovery, f.grants[0].Class)
}

func TestFullClassRefusesOnlyItsNewEntries(t *testing.T) {
	f := newFixture(t, Config{Capacity: 2})
	submit := func(sessionID string, class Class) Result {
		return f.Submit(Request{SessionID: sessionID, Class: class}, f.now)
	}
	submit("a", ClassJoin)
	submit("b", ClassJoin)
	require.Equal(t, Result{RetryAfter: minRetryAfter}, submit("c", ClassJoin))
	require.True(t, submit("a", ClassJoin).Queued)
	require.True(t, submit("d", ClassRecovery).Queued)
	require.True(t, f.Cancel("a"))
	require.False(t, f.Cancel("a"))
	require.True(t, submit("c", ClassJoin).Queued)
	require.Equal(t, []string{"d", "b", "c"}, f.drainQueue())
}

func TestRateBelowOnePerSecond(t *testing.T) {
	f := newFixture(t, Config{RatePerSecond: 0.25})
	f.submitMany(ClassJoin, 3)
	f.drainQueue()
	require.InDelta(t, 8, slices.MaxFunc(f.grantTimes, time.Time.Compare).Sub(f.grantTimes[0]).Seconds(), 0.01)
}

func TestInvalidConfig(t *testing.T) {
	for _, config := range []Config{
		{RatePerSecond: -1}, {RatePerSecond: math.NaN()}, {RatePerSecond: math.Inf(1)}, {Capacity: -1},
	} {
		_, err := NewQueue(config, time.Time{})
		require.ErrorIs(t, err, ErrConfig)
	}
}

func TestWithheldSharesLowerTheRateButNotThatOfJoins(t *testing.T) {
	f := newFixture(t, Config{})
	f.SetWithheld(100)
	f.submitMany(ClassRecovery, 10_000)
	f.submitMany(ClassJoin, 10_000)
	for range 1000 {
		f.admitAfter(10 * time.Millisecond)
	}
	require.InDelta(t, 2950, len(f.grants), 50)
	require.InDelta(t, 420, 10_000-f.Len(ClassJoin), 20)
	for index := 300; index < len(f.grantTimes); index++ {
		require.GreaterOrEqual(t, f.grantTimes[index].Sub(f.grantTimes[index-300]), time.Second)
	}
}

func TestWithheldSharesAlsoHoldAcrossLeaderChanges(t *testing.T) {
	for _, rate := range testedRates {
		config, leaderRate := Config{RatePerSecond: float64(rate)}, max(rate/10, 1)
		f, random := newFixture(t, config), rand.New(rand.NewPCG(1, uint64(rate)))
		for range 200 {
			f.SetWithheld(rate - leaderRate)
			f.submitMany(ClassJoin, 2*leaderRate)
			for range random.IntN(30) {
				f.admitAfter(time.Duration(random.Int64N(int64(maxBurst))))
			}
			f.replaceLeader(t, config)
		}
		require.Greater(t, len(f.grants), 20*leaderRate)
		f.requireWithinBudget(t, leaderRate)
	}
}
