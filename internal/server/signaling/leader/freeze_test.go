package leader

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/registrytest"
	"github.com/galewright/galewright/internal/wire"
	"github.com/galewright/galewright/internal/wire/token"
)

// newFreeze returns a freeze that ends now.
func (p *fakePeer) newFreeze(duration time.Duration) *wire.Freeze {
	return &wire.Freeze{
		StartedAtMs: p.getClockMs() - duration.Milliseconds(),
		DurationMs:  uint32(duration.Milliseconds()),
		Sequence:    uint64(p.getClockMs()),
	}
}

func (p *fakePeer) reportFreezes(freezes ...*wire.Freeze) wire.Result {
	id := p.submitRequest(registrytest.NewFreezes(freezes...))
	p.fixture.advanceTime(200 * time.Millisecond)
	return p.getReply(id).GetResult()
}

func (p *fakePeer) listFreezes() []*wire.Freeze {
	return p.fixture.inspectSession(p.sessionID).State.ListFreezes(wire.MaxFreezeCount + 1)
}

func (p *fakePeer) leaveSession() {
	p.submitRequest(registrytest.NewIntent(&wire.Intent{Generation: 1, Sequence: 1, Left: true}))
}

func (f *fixture) stallSession(duration time.Duration) (field, expert *fakePeer) {
	field, expert = f.joinSession()
	field.sendReport(wire.Status_RECOVERING)
	expert.sendReport(wire.Status_RECOVERING)
	expert.beginStep(wire.Step_WAIT, 0)
	f.advanceTime(duration)
	return field, expert
}

func TestLateAndRepeatedReportsAreDatedAndCountedOnce(t *testing.T) {
	f := newFixture(t, Policy{})
	_, expert := f.stallSession(21 * time.Second)
	first, expectedStart := expert.newFreeze(21*time.Second), f.now.Add(-21*time.Second)
	expert.submitRequest(registrytest.NewCompletion(1))
	f.advanceTime(10 * time.Minute)
	expert.reportFreezes(first)
	f.electLeader(sessionShard, 2)
	expert.reportFreezes(first, expert.newFreeze(2*time.Second))

	freezes := expert.listFreezes()
	require.Len(t, freezes, 2)
	require.InDelta(t, expectedStart.UnixMilli(), freezes[0].StartedAtMs, 50, "a batch may delay the report")
	require.EqualValues(t, 21_000, f.leaders[1].GetStats().RecoveredFreezes.TotalMs)
	require.EqualValues(t, 2000, f.leaders[2].GetStats().RecoveredFreezes.TotalMs)
}

func TestFreezeHistoryIsBoundedButTotalsAreNot(t *testing.T) {
	f := newFixture(t, Policy{})
	_, expert := f.joinSession()
	for range 100 {
		f.advanceTime(time.Second)
		expert.reportFreezes(expert.newFreeze(time.Second))
	}
	require.Len(t, expert.listFreezes(), wire.MaxFreezeCount)
	require.EqualValues(t, 100_000, f.inspectSession(expert.sessionID).Summary.FrozenMs)
}

func TestInvalidFreezeReportsAreRefused(t *testing.T) {
	f := newFixture(t, Policy{})
	field, expert := f.joinSession()
	require.Equal(t, wire.Result_INVALID, field.reportFreezes(field.newFreeze(time.Second)))
	require.Equal(t, wire.Result_INVALID, expert.reportFreezes())
	for _, freeze := range []*wire.Freeze{
		{StartedAtMs: expert.getClockMs(), DurationMs: 60_000}, {StartedAtMs: -wire.MaxFreezeAgeMs},
		{StartedAtMs: 1, Estimated: true},
		{StartedAtMs: 1, RouteAfter: &wire.FreezeRoute{FieldUplink: strings.Repeat("x", 300)}},
	} {
		require.Equal(t, wire.Result_INVALID, expert.reportFreezes(freeze))
	}
	require.Empty(t, expert.listFreezes())
}

func TestFreezeThatIsOpenAtTheEndIsRecordedOnce(t *testing.T) {
	for _, reportTime := range []string{"never", "before the end", "after the end"} {
		f := newFixture(t, Policy{})
		field, expert := f.stallSession(40 * time.Second)
		require.True(t, f.inspectSession(field.sessionID).Summary.IsFrozen)
		reported := expert.newFreeze(40 * time.Second)
		if reported.Unfinished = true; reportTime == "before the end" {
			expert.reportFreezes(reported)
			f.advanceTime(5 * time.Second)
		}
		if field.leaveSession(); reportTime == "after the end" {
			expert.reportFreezes(reported)
		}
		freezes := field.listFreezes()
		require.Len(t, freezes, 1, reportTime)
		require.Equal(t, reportTime == "never", freezes[0].Estimated)
		require.Equal(t, reportTime == "after the end", freezes[0].Revision == 1)
		require.EqualValues(t, 40_000, f.leaders[1].GetStats().UnfinishedFreezes.TotalMs)
	}
}

func TestFreezeSpansExpertRestartAndFailover(t *testing.T) {
	for _, seconds := range [][2]time.Duration{{10, 10}, {10, 20}, {12, 10}, {12, 20}} {
		f, stall, silence := newFixture(t, Policy{}), seconds[0]*time.Second, seconds[1]*time.Second
		field, expert := f.stallSession(stall)
		expert.isSilent = true
		f.electLeader(sessionShard, 2)
		f.advanceTime(silence)
		restarted := f.connectPeer(field.sessionID, token.RoleExpert)
		restarted.submitRequest(registrytest.NewJoin())
		f.waitForEpoch(restarted, 3)
		restarted.submitRequest(registrytest.NewCompletion(restarted.grant.PreferredPath))
		restarted.sendReport(wire.Status_HEALTHY)
		f.advanceTime(freezeEndDelay + time.Second)
		freezes, absences := field.listFreezes(), f.inspectSession(field.sessionID).State.Freezes.Absences
		require.Len(t, freezes, 1)
		require.True(t, freezes[0].Estimated && freezes[0].IsApproximate, "nobody observed the silence")
		totalMs, isAbsence := freezes[0].DurationMs, silence > wire.MaxReloadDuration
		if require.Equal(t, isAbsence, freezes[0].Unfinished); isAbsence {
			require.Len(t, absences, 1)
			totalMs += absences[0].DurationMs
		}
		require.InDelta(t, (stall + silence).Milliseconds(), totalMs, 200)
	}
}

func TestSignalingOutageOfWorkingCallIsNoFreeze(t *testing.T) {
	f := newFixture(t, Policy{})
	field, expert := f.joinSession()
	expert.isSilent = true
	f.advanceTime(time.Minute)
	field.leaveSession()
	require.Empty(t, field.listFreezes())
}

func TestFreezeThatTheNextInstanceRepeatsIsCountedOnce(t *testing.T) {
	f := newFixture(t, Policy{})
	_, expert := f.joinSession()
	freeze := expert.newFreeze(time.Second)
	expert.reportFreezes(freeze)
	require.Equal(t, wire.Result_APPLIED, expert.restart().reportFreezes(freeze))
	require.Len(t, expert.listFreezes(), 1)
}

func TestFreezesCannotExceedTheAgeOfTheirSession(t *testing.T) {
	f := newFixture(t, Policy{})
	_, expert := f.joinSession()
	f.advanceTime(5 * time.Second)
	for range 3 {
		require.Equal(t, wire.Result_APPLIED, expert.reportFreezes(expert.newFreeze(49*24*time.Hour)))
	}
	summary := f.inspectSession(expert.sessionID).Summary
	ageMs := f.now.UnixMilli() - summary.CreatedAtMs
	require.InDelta(t, ageMs, summary.FrozenMs, 2000)
	require.InDelta(t, ageMs, summary.LongestFreezeMs, 2000)
}

func TestLongestFreezeOutlastsTheHistory(t *testing.T) {
	f := newFixture(t, Policy{})
	_, expert := f.joinSession()
	for index := range wire.MaxFreezeCount + 1 {
		duration := map[bool]time.Duration{true: 78 * time.Second, false: time.Second}[index == 0]
		f.advanceTime(duration)
		expert.reportFreezes(expert.newFreeze(duration))
	}
	require.EqualValues(t, 78_000, f.inspectSession(expert.sessionID).Summary.LongestFreezeMs)
}
