package timeline_test

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/knownissue"
	"github.com/galewright/galewright/internal/server/registry/timeline"
	"github.com/galewright/galewright/internal/wire"
)

const (
	seedCount = 3000
	shown     = wire.ObservationKind_PICTURES_SHOWN
)

type interval struct{ startMs, endMs int64 }

// screenHistory is what one viewer saw, and every true statement that an observer could make of it.
type screenHistory struct {
	random            *rand.Rand
	nowMs             int64
	freezes, absences []interval
	// registrations are never lost. The viewer's store and reports hold own, and other observers state secondary.
	registrations, own, secondary []*wire.Observation
}

func (h *screenHistory) advance(minMs, maxMs int64) int64 {
	h.nowMs += minMs + h.random.Int64N(maxMs-minMs)
	return h.nowMs
}

func (h *screenHistory) drawDatingError() int64 { return h.random.Int64N(401) - 200 }

func newWait(generation uint64, wait interval, start, end wire.WaitBoundary) *wire.Observation {
	return &wire.Observation{
		Kind: wire.ObservationKind_PICTURE_AWAITED, Generation: generation, StartMs: wait.startMs, EndMs: wait.endMs,
		StartBoundary: start, EndBoundary: end,
	}
}

// addWait adds the viewer's statement, the field peer's copy of a finished wait, and a part that the leader has heard of.
func (h *screenHistory) addWait(wait *wire.Observation) {
	part := newWait(wait.Generation, interval{wait.StartMs, wait.StartMs + 1000}, wait.StartBoundary, wire.WaitBoundary_UNOBSERVED)
	part.EndMs += h.random.Int64N(wait.EndMs - part.EndMs + 1)
	h.own, h.secondary = append(h.own, wait), append(h.secondary, part)
	if wait.IsFinished() {
		copied := wait.CloneVT().Shift(h.drawDatingError())
		copied.IsIndirect, h.secondary = true, append(h.secondary, copied)
	}
}

func (h *screenHistory) showPictures(generation uint64) {
	for range 3 {
		h.secondary = append(h.secondary, wire.NewInstant(shown, generation, h.advance(1500, 3000)+h.drawDatingError()))
	}
	h.advance(300, 3000)
}

func newScreenHistory(seed uint64) *screenHistory {
	h := &screenHistory{random: rand.New(rand.NewPCG(seed, 0)), nowMs: 1_000_000}
	h.own = append(h.own, wire.NewInstant(shown, 1, h.nowMs))
	generation := uint64(1)
	for range 1 + h.random.IntN(5) {
		h.showPictures(generation)
		lastPictureMs := h.nowMs
		if h.random.IntN(2) == 0 {
			h.freezes = append(h.freezes, interval{lastPictureMs, h.advance(1500, 60_000)})
			h.addWait(newWait(generation, interval{lastPictureMs, h.nowMs}, wire.WaitBoundary_AT_PICTURE, wire.WaitBoundary_AT_PICTURE))
			continue
		}
		h.restartViewer(generation)
		generation++
	}
	h.showPictures(generation)
	return h
}

// restartViewer ends the instance of generation, perhaps in a freeze, and runs the next until its first picture.
func (h *screenHistory) restartViewer(generation uint64) {
	startMs, last := h.nowMs, wire.NewInstant(shown, generation, h.nowMs)
	witnessed := last.CloneVT().Shift(h.drawDatingError())
	witnessed.EndErrorMs, witnessed.LastBeforeGeneration, h.secondary = new(uint32(0)), generation+1, append(h.secondary, witnessed)
	if h.random.IntN(2) == 0 {
		last = newWait(generation, interval{startMs, h.advance(1500, 40_000)}, wire.WaitBoundary_AT_PICTURE, wire.WaitBoundary_UNOBSERVED)
		h.addWait(last)
	} else {
		h.own = append(h.own, last)
	}
	last.EndErrorMs = new(uint32(0))
	if leftAtMs := h.nowMs; h.random.IntN(2) == 0 {
		h.advance(500, 12_000)
	} else {
		if leftAtMs > startMs {
			h.freezes = append(h.freezes, interval{startMs, leftAtMs})
		}
		startMs = h.advance(18_000, 100_000)
		h.absences = append(h.absences, interval{leftAtMs, startMs})
	}
	registration := newWait(generation+1, interval{h.nowMs + 300, h.nowMs + 300}, wire.WaitBoundary_AT_PROGRAM_START, wire.WaitBoundary_UNOBSERVED)
	registration.FollowsPictures, h.registrations = true, append(h.registrations, registration)
	programStartMs := h.nowMs
	h.addWait(newWait(generation+1, interval{programStartMs, h.advance(1500, 8000)}, wire.WaitBoundary_AT_PROGRAM_START, wire.WaitBoundary_AT_PICTURE))
	h.freezes = append(h.freezes, interval{startMs, h.nowMs})
}

func (h *screenHistory) drawSubset(observations []*wire.Observation) []*wire.Observation {
	return slices.DeleteFunc(slices.Clone(observations), func(*wire.Observation) bool { return h.random.IntN(2) == 0 })
}

// derive delivers the registrations, and then observations in a random order, in batches and partly twice.
func (h *screenHistory) derive(observations []*wire.Observation) timeline.Records {
	delivered := slices.Concat(observations, h.drawSubset(observations))
	h.random.Shuffle(len(delivered), func(i, j int) { delivered[i], delivered[j] = delivered[j], delivered[i] })
	now := timeline.Reading{TimeMs: h.nowMs}
	built := timeline.New(now)
	for batch := range slices.Chunk(slices.Concat(h.registrations, delivered), 1+h.random.IntN(5)) {
		timeline.Add(built, (&wire.PictureEvidence{Observations: batch}).CloneVT(), now)
	}
	return timeline.DeriveRecords(built.Observations, timeline.NewPresent(built, now))
}

func (i interval) matches(record *wire.Freeze, toleranceMs int64) bool {
	startErrorMs, endErrorMs := record.StartedAtMs-i.startMs, record.GetEndedAtMs()-i.endMs
	return max(startErrorMs, -startErrorMs, endErrorMs, -endErrorMs) <= toleranceMs
}

func TestViewersOwnObservationsGiveExactRecordsInAnyOrder(t *testing.T) {
	for seed := range uint64(seedCount) {
		h := newScreenHistory(seed)
		records := h.derive(slices.Concat(h.own, h.drawSubset(h.secondary)))
		require.Nil(t, records.Open, "seed %d", seed)
		require.Len(t, records.Freezes, len(h.freezes), "seed %d", seed)
		require.Len(t, records.Absences, len(h.absences), "seed %d", seed)
		expected := slices.Concat(h.freezes, h.absences)
		for index, record := range slices.Concat(records.Freezes, records.Absences) {
			require.True(t, expected[index].matches(record, 250) && !record.IsApproximate, "seed %d, record %d", seed, index)
		}
	}
}

// joinAdjoining returns the gaps between pictures that records describe. A gap is approximate if any of its records is.
func joinAdjoining(t *testing.T, records []*wire.Freeze) (gaps []*wire.Freeze) {
	slices.SortFunc(records, func(a, b *wire.Freeze) int { return cmp.Compare(a.StartedAtMs, b.StartedAtMs) })
	for _, record := range records {
		if len(gaps) == 0 || gaps[len(gaps)-1].GetEndedAtMs() < record.StartedAtMs {
			gaps = append(gaps, record)
			continue
		}
		last := gaps[len(gaps)-1]
		require.Equal(t, last.GetEndedAtMs(), record.StartedAtMs, "two records overlap")
		last.DurationMs, last.IsApproximate = last.DurationMs+record.DurationMs, last.IsApproximate || record.IsApproximate
	}
	return gaps
}

func TestGapOfIncompleteObservationsIsWithinTheToleranceOrMarked(t *testing.T) {
	for seed := range uint64(seedCount) {
		h := newScreenHistory(seed)
		var expected []*wire.Freeze
		for _, seen := range slices.Concat(h.freezes, h.absences) {
			expected = append(expected, &wire.Freeze{StartedAtMs: seen.startMs, DurationMs: uint32(seen.endMs - seen.startMs)})
		}
		expected = joinAdjoining(t, expected)
		records := h.derive(h.drawSubset(slices.Concat(h.own, h.secondary)))
		for _, gap := range joinAdjoining(t, slices.Concat(records.Freezes, records.Absences)) {
			isRight := slices.ContainsFunc(expected, func(seen *wire.Freeze) bool {
				return interval{seen.StartedAtMs, seen.GetEndedAtMs()}.matches(gap, timeline.ToleranceMs)
			})
			isOpen := records.Open.GetStartedAtMs() == gap.GetEndedAtMs()
			require.True(t, isRight || isOpen || gap.IsApproximate, "seed %d: %d-%d is none of %v and %v", seed, gap.StartedAtMs, gap.GetEndedAtMs(), h.freezes, h.absences)
		}
	}
}

func TestTimelineStaysBoundedAndKeepsTheStartOfItsOpenFreeze(t *testing.T) {
	for _, showsPictures := range []bool{true, false} {
		now, end := timeline.Reading{TimeMs: 1000}, wire.WaitBoundary_UNOBSERVED
		if showsPictures {
			end = wire.WaitBoundary_AT_PICTURE
		}
		built := timeline.New(now)
		timeline.Add(built, &wire.PictureEvidence{Observations: []*wire.Observation{wire.NewInstant(shown, 1, 1000)}}, now)
		for generation := uint64(2); generation < 200; generation++ {
			now.TimeMs += 3000
			wait := newWait(generation, interval{now.TimeMs - 2000, now.TimeMs}, wire.WaitBoundary_AT_PROGRAM_START, end)
			timeline.Add(built, &wire.PictureEvidence{Observations: []*wire.Observation{wait}}, now)
			timeline.Compact(built)
			require.LessOrEqual(t, len(built.Observations), timeline.MaxLength)
		}
		if records := timeline.DeriveStoredRecords(built); showsPictures {
			require.GreaterOrEqual(t, records.Freezes[0].StartedAtMs, built.HorizonMs)
		} else {
			require.True(t, interval{1000, now.TimeMs}.matches(records.Open, timeline.ToleranceMs))
		}
	}
}

func TestFreezeAcrossTwoClocksIsExactWithTheirStepAndMarkedWithout(t *testing.T) {
	for _, stepMs := range []int64{0, -6000, 30_000, -3_600_000, 86_400_000} {
		for _, isStepKnown := range []bool{true, false} {
			before, after := timeline.Reading{ClockID: 1, TimeMs: 10_008_000}, timeline.Reading{ClockID: 2, TimeMs: 10_021_000 + stepMs}
			built := timeline.New(before)
			stalled := newWait(1, interval{10_000_000, 10_008_000}, wire.WaitBoundary_AT_PICTURE, wire.WaitBoundary_UNOBSERVED)
			stalled.EndErrorMs = new(uint32(1500))
			timeline.Add(built, &wire.PictureEvidence{Observations: []*wire.Observation{stalled}}, before)
			timeline.Add(built, nil, timeline.Reading{ClockID: 2, TimeMs: after.TimeMs - 11_000})
			evidence := &wire.PictureEvidence{Observations: []*wire.Observation{
				newWait(2, interval{after.TimeMs - 11_000, after.TimeMs}, wire.WaitBoundary_AT_PROGRAM_START, wire.WaitBoundary_AT_PICTURE),
			}}
			if isStepKnown {
				evidence.ClockChanges = []*wire.ClockChange{{PreviousId: 1, Id: 2, StepMs: stepMs}}
			}
			timeline.Add(built, evidence, after)
			freezes := timeline.DeriveStoredRecords(built).Freezes
			require.NotEmpty(t, freezes)
			for _, freeze := range freezes {
				isExact := interval{10_000_000, 10_021_000}.matches(freeze, 0) && !freeze.IsApproximate
				isOwnWait := len(freezes) == 2 && freeze == freezes[1] && freeze.DurationMs == 11_000
				require.True(t, isStepKnown && isExact || !isStepKnown && (freeze.IsApproximate || isOwnWait), "step %d ms", stepMs)
			}
		}
	}
}

func TestDeviceThatClosesAfterItsSuccessorHasStartedCausesNoAbsence(t *testing.T) {
	observations := timeline.MergeObservations([]*wire.Observation{
		wire.NewInstant(shown, 1, 10_000), wire.NewInstant(wire.ObservationKind_VIEWER_STOPPED, 1, 11_000),
		newWait(2, interval{9000, 14_000}, wire.WaitBoundary_AT_PROGRAM_START, wire.WaitBoundary_AT_PICTURE),
		wire.NewInstant(wire.ObservationKind_SESSION_CLOSED, 0, 60_000),
	})
	records := timeline.DeriveRecords(observations, timeline.GetNewest(observations))
	require.Empty(t, records.Absences)
	require.Len(t, records.Freezes, 1)
	require.True(t, interval{10_000, 14_000}.matches(records.Freezes[0], 0))
}

func TestFirstWaitStartsAfterTheErrorOfThePredecessorsLastPicture(t *testing.T) {
	for errorMs, expectedStartMs := range map[uint32]int64{0: 12_000, 3000: 15_000, 60_000: 16_000} {
		last := wire.NewInstant(shown, 1, 12_000)
		last.EndErrorMs = &errorMs
		wait := newWait(2, interval{10_000, 30_000}, wire.WaitBoundary_AT_PROGRAM_START, wire.WaitBoundary_AT_PICTURE)
		now := timeline.Reading{TimeMs: 30_000}
		built := timeline.New(now)
		timeline.Add(built, &wire.PictureEvidence{Observations: []*wire.Observation{last, wait}}, now)
		// Each later command merges the stored observations again.
		timeline.Add(built, nil, now)
		require.Equal(t, expectedStartMs, timeline.GetNewest(built.Observations).StartMs, "errorMs is %d", errorMs)
	}
}

func TestRegistrationBesideThePredecessorsPicturesDoesNotDateTheFreeze(t *testing.T) {
	knownissue.ExpectFailure(t, "the start is unmarked and outside the tolerance")
	const lastReportedMs, lastShownMs = 12_000, 15_000
	registration := newWait(2, interval{10_300, 10_300}, wire.WaitBoundary_AT_PROGRAM_START, wire.WaitBoundary_UNOBSERVED)
	last := wire.NewInstant(shown, 1, lastReportedMs)
	last.EndErrorMs = new(uint32(lastShownMs - lastReportedMs))
	wait := newWait(2, interval{10_000, 30_000}, wire.WaitBoundary_AT_PROGRAM_START, wire.WaitBoundary_AT_PICTURE)
	now := timeline.Reading{TimeMs: 30_000}
	built := timeline.New(now)
	timeline.Add(built, &wire.PictureEvidence{Observations: []*wire.Observation{registration, last, wait}}, now)
	freeze := timeline.DeriveStoredRecords(built).Freezes[0]
	isWithinTolerance := interval{lastShownMs, wait.EndMs}.matches(freeze, timeline.ToleranceMs)
	require.True(t, isWithinTolerance || freeze.IsApproximate, "the start is unmarked and outside the tolerance: %d", freeze.StartedAtMs)
}
