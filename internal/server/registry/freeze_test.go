package registry_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/registrytest"
	"github.com/galewright/galewright/internal/server/registry"
	"github.com/galewright/galewright/internal/wire"
)

func newWait(startMs, endMs int64, end wire.WaitBoundary) *wire.Observation {
	return &wire.Observation{
		Kind: wire.ObservationKind_PICTURE_AWAITED, Generation: 1, StartMs: startMs, EndMs: endMs,
		StartBoundary: wire.WaitBoundary_AT_PICTURE, EndBoundary: end,
	}
}

func newPicture(generation uint64, timeMs int64) *wire.Observation {
	picture := wire.NewInstant(wire.ObservationKind_PICTURES_SHOWN, generation, timeMs)
	picture.EndErrorMs = new(uint32(0))
	return picture
}

func (f fixture) reportAt(nowMs int64, role wire.Role, report *wire.RecordFreezes) wire.Result {
	command := f.buildCommand(role, 1, &wire.Request{Operation: &wire.Request_RecordFreezes{RecordFreezes: report}})
	command.TimeMs, command.RecordEvents, report.PeerClockMs = nowMs, true, nowMs
	return f.applyCommand(command).Code
}

func (f fixture) observeAt(nowMs int64, role wire.Role, observations ...*wire.Observation) {
	require.Equal(f.t, wire.Result_APPLIED, f.reportAt(nowMs, role, &wire.RecordFreezes{Evidence: &wire.PictureEvidence{Observations: observations}}))
}

func (f fixture) registerExpertAt(nowMs int64, instance *wire.Instance, subject string) {
	register := &registry.RegisterInstance{Role: expert, Instance: instance, Subject: subject}
	require.Equal(f.t, wire.Result_APPLIED, f.applyCommand(&registry.Command{TimeMs: nowMs, Register: register}).Code)
}

func (f fixture) summarizeFreezes() (summaries []recordSummary) {
	for _, freeze := range f.getSession().ListFreezes(wire.MaxFreezeCount) {
		summaries = append(summaries, summarizeRecord(freeze))
	}
	return summaries
}

func (f fixture) listFreezeEvents() (events []string) {
	for _, event := range f.CopyOutbox().Events {
		if freeze := event.Freeze; freeze != nil {
			events = append(events, fmt.Sprintf("%v %d.%d %d ms", event.Kind, freeze.Id, freeze.Revision, freeze.DurationMs))
		}
	}
	return events
}

func TestExpertsOwnReportRevisesTheFieldPeersOnce(t *testing.T) {
	f := newFixture(t)
	for range 2 {
		f.observeAt(30_000, field, newWait(10_200, 19_000, wire.WaitBoundary_AT_PICTURE))
	}
	for range 2 {
		f.observeAt(31_000, expert, newWait(10_000, 18_700, wire.WaitBoundary_AT_PICTURE))
		f.observeAt(32_000, field, newWait(10_200, 19_000, wire.WaitBoundary_AT_PICTURE))
	}
	require.Equal(t, []string{"FREEZE_RECORDED 1.0 8800 ms", "FREEZE_REVISED 1.1 8700 ms"}, f.listFreezeEvents())
	log := f.getSession().Freezes
	require.Equal(t, []uint64{1, 8700, 8700}, []uint64{log.Count, log.TotalMs, uint64(log.LongestMs)})
}

func TestRecordThatALaterPictureDisprovesIsWithdrawn(t *testing.T) {
	f := newFixture(t)
	f.observeAt(11_000, field, newPicture(1, 10_000))
	f.registerExpertAt(20_000, registrytest.NewInstance(3), "")
	f.observeAt(21_000, expert, newPicture(2, 20_400))
	f.observeAt(22_000, expert, newPicture(1, 19_900))
	require.Equal(t, []string{"FREEZE_RECORDED 1.0 10200 ms", "FREEZE_WITHDRAWN 1.1 10200 ms"}, f.listFreezeEvents())
	f.observeAt(40_000, expert, &wire.Observation{
		Kind: wire.ObservationKind_PICTURE_AWAITED, StartMs: 30_000, EndMs: 32_000,
		StartBoundary: wire.WaitBoundary_AT_PICTURE, EndBoundary: wire.WaitBoundary_AT_PICTURE,
	})
	log := f.getSession().Freezes
	require.Equal(t, []uint64{1, 2000, 2000, 2}, []uint64{log.Count, log.TotalMs, uint64(log.LongestMs), log.Latest.Id})
}

func TestOnlyAnotherUserOrStoreIsAHandover(t *testing.T) {
	for _, test := range []struct {
		isSameStore bool
		subject     string
		expected    wire.FreezeSource
	}{
		{true, "", wire.FreezeSource_EXPERT_AWAY}, {false, "", wire.FreezeSource_EXPERT_HANDOVER}, {true, "colleague", wire.FreezeSource_EXPERT_HANDOVER},
	} {
		f, instance := newFixture(t), registrytest.NewInstance(3)
		if previous := f.getSession().Expert.Peer.Instance; test.isSameStore {
			instance.StoreId, instance.StartCount = previous.StoreId, previous.StartCount+1
		}
		f.observeAt(11_000, field, newPicture(1, 10_000))
		f.registerExpertAt(12_000, instance, test.subject)
		f.observeAt(14_000, expert, newPicture(2, 13_000))
		freeze := f.getSession().Freezes.Latest
		require.Equal(t, []any{test.expected, test.expected.GetUsualEnd()}, []any{freeze.Source, freeze.EndedBy})
	}
}

func TestManyFreezesAndRestartsAreCountedOnceInBoundedState(t *testing.T) {
	const roundCount = 300
	f, largestSize := newFixture(t), 0
	for round := range int64(roundCount) {
		nowMs, generation := 10_000*(round+1), uint64(round+1)
		measured, first := newWait(nowMs, nowMs+2000, wire.WaitBoundary_AT_PICTURE), newWait(nowMs+5000, nowMs+7000, wire.WaitBoundary_AT_PICTURE)
		measured.Generation, first.Generation, first.StartBoundary = generation, generation+1, wire.WaitBoundary_AT_PROGRAM_START
		f.observeAt(nowMs+3000, expert, measured)
		f.registerExpertAt(nowMs+6000, registrytest.NewInstance(generation+2), "")
		f.observeAt(nowMs+8000, expert, newPicture(generation, nowMs+4000), first)
		f.observeAt(nowMs+9000, field, newWait(10_000, 12_000, wire.WaitBoundary_AT_PICTURE), measured)
		largestSize = max(largestSize, f.getSession().Freezes.SizeVT())
	}
	log := f.getSession().Freezes
	require.Equal(t, []uint64{2 * roundCount, 5000 * roundCount, 0}, []uint64{log.Count, log.TotalMs, log.WithdrawnCount})
	require.Less(t, largestSize, 4096)
}

func TestFinishedFreezesOfAnEarlierReleaseAreRecorded(t *testing.T) {
	newFirstFreeze := func(start float64, absenceMs *uint32) *wire.Freeze {
		freeze := newRestartFreeze(start, 42)
		freeze.Cause, freeze.Source, freeze.AbsenceMs = wire.Reason_REPLACED, wire.FreezeSource_EXPERT_AWAY, absenceMs
		return freeze
	}
	for name, test := range map[string]struct {
		first                *wire.Freeze
		expected             recordSummary
		expectedAbsenceCount int
	}{
		"a reload": {newFirstFreeze(35, new(uint32(0))), recordSummary{35, 42, false}, 0},
		"a reload that waits 20 s for its registration": {newFirstFreeze(20, new(uint32(0))), recordSummary{20, 42, false}, 0},
		"an absence": {newFirstFreeze(40, new(uint32(20_000))), recordSummary{40, 42, false}, 1},
	} {
		f := newFixture(t)
		f.registerExpertAt(40_100, registrytest.NewInstance(3), "")
		test.first.Sequence = 2
		for range 2 {
			report := &wire.RecordFreezes{Freezes: []*wire.Freeze{{StartedAtMs: 5000, DurationMs: 3000, Sequence: 1}, test.first}}
			require.Equal(t, wire.Result_APPLIED, f.reportAt(43_000, expert, report))
		}
		require.Equal(t, []recordSummary{{5, 8, false}, test.expected}, f.summarizeFreezes(), name)
		require.Len(t, f.getSession().Freezes.Absences, test.expectedAbsenceCount, name)
	}
}

func TestRecordsAndTheOpenFreezeOfFormat4Continue(t *testing.T) {
	f := newFixture(t)
	f.combineFreezes(nil, &wire.Freeze{StartedAtMs: 10_000, DurationMs: 30_000})
	f.applyCommand(&registry.Command{TimeMs: 100_000, FormatVersion: 4, FreezeEstimate: &wire.Freeze{
		StartedAtMs: 90_000, DurationMs: 10_000, Estimated: true, Cause: wire.Reason_VIDEO_STALLED, StartErrorMs: new(uint32(0)),
	}})
	f.registerExpertAt(101_000, registrytest.NewInstance(3), "")
	f.observeAt(103_000, expert, newWait(10_000, 40_000, wire.WaitBoundary_AT_PICTURE), newPicture(2, 102_000))
	require.Equal(t, []recordSummary{{10, 40, false}, {90, 101.5, false}}, f.summarizeFreezes())
	require.EqualValues(t, 30_000, f.getSession().GetLongestFreezeMs())
}

func TestWaitThatWasOpenInABackupIsNotContinued(t *testing.T) {
	f := newFixture(t)
	f.observeAt(20_000, expert, newWait(10_000, 20_000, wire.WaitBoundary_UNOBSERVED))
	f.applyCommand(&registry.Command{TimeMs: 90_000, MarkRollback: true})
	f.applyCommand(&registry.Command{TimeMs: 99_000, End: wire.Reason_OPERATOR_ENDED})
	require.Empty(t, f.summarizeFreezes())
}

func TestInvalidEvidenceIsRefused(t *testing.T) {
	f := newFixture(t)
	for name, evidence := range map[string]*wire.PictureEvidence{
		"too many":          {Observations: make([]*wire.Observation, wire.MaxFreezeCount+1)},
		"the session's end": {Observations: []*wire.Observation{wire.NewInstant(wire.ObservationKind_SESSION_CLOSED, 0, 1)}},
		"reversed":          {Observations: []*wire.Observation{newWait(2, 1, wire.WaitBoundary_AT_PICTURE)}},
		"far future":        {Observations: []*wire.Observation{newPicture(1, 1<<60)}},
		"a huge step":       {ClockChanges: []*wire.ClockChange{{StepMs: -1 << 60}}},
	} {
		require.Equal(t, wire.Result_INVALID, f.reportAt(10_000, expert, &wire.RecordFreezes{Evidence: evidence}), name)
	}
}

func TestFreezeIsDatedByItsOwnClockWhenTheNextOneIsUnrelated(t *testing.T) {
	const (
		firstClockID, secondClockID   = 1, 2
		firstOffsetMs, secondOffsetMs = 1_000_000, 1_060_000
		startMs                       = 20_000
	)
	f := fixture{registry.New(), t}
	for index, role := range []wire.Role{field, expert} {
		f.applyCommand(&registry.Command{
			TimeMs: firstOffsetMs + 5000, ClockId: firstClockID, ClockOffsetMs: firstOffsetMs,
			Register: &registry.RegisterInstance{Role: role, Instance: registrytest.NewInstance(uint64(index + 1)), TokenRecent: true},
		})
	}
	f.requireApplied(expert, registrytest.NewJoin(), registrytest.NewCompletion(1))
	observeOnClock := func(clockID uint32, offsetMs, nowMs int64, observation *wire.Observation) {
		report := &wire.RecordFreezes{Evidence: &wire.PictureEvidence{Observations: []*wire.Observation{observation}}}
		command := f.buildCommand(expert, 1, &wire.Request{Operation: &wire.Request_RecordFreezes{RecordFreezes: report}})
		command.TimeMs, command.ClockId, command.ClockOffsetMs = offsetMs+nowMs, clockID, offsetMs
		require.Equal(t, wire.Result_APPLIED, f.applyCommand(command).Code)
	}
	observeOnClock(firstClockID, firstOffsetMs, 10_000, newPicture(1, 10_000))

	// All nodes restart, and their new clock starts at a lower value.
	beforeRestart, afterRestart := newWait(startMs, startMs+3000, wire.WaitBoundary_AT_PICTURE), newWait(30_000, 33_000, wire.WaitBoundary_AT_PICTURE)
	beforeRestart.ClockId, afterRestart.ClockId = firstClockID, secondClockID
	observeOnClock(secondClockID, secondOffsetMs, 1000, beforeRestart)
	observeOnClock(secondClockID, secondOffsetMs, 35_000, afterRestart)

	var wallStartsMs []int64
	for _, freeze := range f.getSession().ListFreezes(wire.MaxFreezeCount) {
		wallStartsMs = append(wallStartsMs, freeze.GetWallStartMs())
	}
	require.Equal(t, []int64{firstOffsetMs + startMs, secondOffsetMs + 30_000}, wallStartsMs)
}
