package registry_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/registrytest"
	"github.com/galewright/galewright/internal/server/registry"
	"github.com/galewright/galewright/internal/wire"
)

// recordSummary is a recorded freeze, in seconds.
type recordSummary struct {
	start, end    float64
	isApproximate bool
}

func newRestartFreeze(start, end float64) *wire.Freeze {
	return &wire.Freeze{StartedAtMs: int64(start * 1000), DurationMs: uint32((end - start) * 1000), Estimated: true, SpansRestart: true}
}

func newFreezeOfUnknownStart(start, end float64) *wire.Freeze {
	freeze := newRestartFreeze(start, end)
	freeze.IsStartUnknown = true
	return freeze
}

func newDatedEstimate(start, end float64, startErrorMs uint32) *wire.Freeze {
	estimate := newRestartFreeze(start, end)
	estimate.StartErrorMs = &startErrorMs
	return estimate
}

func summarizeRecord(freeze *wire.Freeze) recordSummary {
	return recordSummary{float64(freeze.StartedAtMs) / 1000, float64(freeze.GetEndedAtMs()) / 1000, freeze.IsApproximate}
}

// combineFreezes commits the leader's estimate, unless that is nil, and then the expert's report.
func (f fixture) combineFreezes(estimate, reported *wire.Freeze) {
	const nowMs, format = 100_000, 4
	if estimate != nil {
		f.applyCommand(&registry.Command{TimeMs: nowMs, FormatVersion: format, FreezeEstimate: estimate})
	}
	reported.Sequence = uint64(reported.GetEndedAtMs())
	command := f.buildCommand(expert, 1, registrytest.NewFreezes(reported))
	command.TimeMs, command.FormatVersion, command.Request.Request.GetRecordFreezes().PeerClockMs = nowMs, format, nowMs
	require.Equal(f.t, wire.Result_APPLIED, f.applyCommand(command).Code)
}

func TestRestartFreezeCombinesTheLeadersAndTheExpertsStart(t *testing.T) {
	for name, test := range map[string]struct {
		// recorded, which may be nil, precedes the estimate.
		recorded, estimate, reported *wire.Freeze
		expected                     recordSummary
	}{
		"the middle of a short range": {
			nil, newDatedEstimate(10, 20, 3000), newFreezeOfUnknownStart(20, 21), recordSummary{11.5, 21, false},
		},
		"a long range": {
			nil, newDatedEstimate(10, 20, 10_000), newFreezeOfUnknownStart(20, 21), recordSummary{11, 21, true},
		},
		"the field peer has missed pictures": {
			nil, newDatedEstimate(16, 17, 1000), newRestartFreeze(10, 21), recordSummary{16.5, 21, false},
		},
		"the leader's later time is not dated": {
			nil, newRestartFreeze(16, 17), newRestartFreeze(10, 21), recordSummary{10, 21, false},
		},
		"the leader's picture has ended the reported freeze": {
			nil, newDatedEstimate(20.875, 22, 0), newRestartFreeze(10, 21), recordSummary{10, 21, false},
		},
		"the leader has missed the end of a freeze": {
			newRestartFreeze(10, 14), newDatedEstimate(10, 20, 0), newFreezeOfUnknownStart(20, 21), recordSummary{15, 21, true},
		},
		"an absence of unknown length": {
			nil, newFreezeOfUnknownStart(20, 20), newFreezeOfUnknownStart(19, 21), recordSummary{20, 21, true},
		},
	} {
		f := newFixture(t)
		if test.recorded != nil {
			f.combineFreezes(nil, test.recorded)
		}
		f.combineFreezes(test.estimate, test.reported)
		require.Equal(t, test.expected, summarizeRecord(f.getSession().Freezes.Latest), name)
	}
}

func TestAnnouncedFreezeWhoseRecordIsLostIsApproximate(t *testing.T) {
	f, estimate := newFixture(t), newDatedEstimate(10, 20, 0)
	estimate.Cause = wire.Reason_VIDEO_STALLED
	f.combineFreezes(estimate, newRestartFreeze(17, 21))
	freezes := f.getSession().ListFreezes(wire.MaxFreezeCount)
	require.Len(t, freezes, 2)
	require.Equal(t, recordSummary{10, 17, true}, summarizeRecord(freezes[0]))
	require.Equal(t, recordSummary{17, 21, false}, summarizeRecord(freezes[1]))
}
