package freezes_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/peer/engine/clusterclock"
	"github.com/galewright/galewright/internal/peer/engine/freezes"
	"github.com/galewright/galewright/internal/server/registry/timeline"
	"github.com/galewright/galewright/internal/wire"
)

// deriveFreezes returns the records that the requests prove, in seconds after start.
func (f *meterFixture) deriveFreezes(requests ...*wire.RecordFreezes) (records []string) {
	now := timeline.Reading{TimeMs: clusterOriginMs + f.now.Milliseconds()}
	built := timeline.New(now)
	for _, request := range requests {
		timeline.Add(built, request.Evidence, now)
	}
	for _, freeze := range timeline.DeriveStoredRecords(built).Freezes {
		startSeconds := float64(freeze.StartedAtMs-clusterOriginMs-start.Milliseconds()) / 1000
		records = append(records, fmt.Sprintf("%.1f+%.1f approximate=%t", startSeconds, float64(freeze.DurationMs)/1000, freeze.IsApproximate))
	}
	return records
}

func TestStoredWaitKeepsItsDateWhateverTheNextInstancesWallClock(t *testing.T) {
	for _, wallErrorMs := range []int64{0, -86_400_000, 1 << 40} {
		f := newMeterFixture()
		f.advanceTime(time.Second, true)
		f.addGap(3 * time.Second)
		f.advanceTime(4*time.Second, false)
		f.now += 2 * time.Second
		f.startInstance(wallErrorMs)
		f.addGap(2 * time.Second)
		require.Equal(t, []string{"1.0+3.0 approximate=false", "4.9+8.0 approximate=false"}, f.deriveFreezes(f.buildRequest(nil)))
	}
}

func TestWitnessReportsWhatTheExpertsLostStoreHeld(t *testing.T) {
	f, state := newMeterFixture(), new(wire.PeerState)
	witness := freezes.NewWitness(clusterclock.New(f.now, 0, state, func() time.Duration { return 0 }), 0, state)
	witness.HandleMessage(f.now, newPong(f.now), nil)
	f.advanceTime(time.Second, true)
	f.addGap(6 * time.Second)
	heartbeat := new(wire.Heartbeat)
	f.FillHeartbeat(f.now, heartbeat)
	witness.HandleHeartbeat(f.describeCall(), heartbeat)
	require.False(t, witness.HasUnreported(), "the expert may still report the freeze itself")

	f.now, f.state = f.now+5*time.Second, new(wire.PeerState)
	f.startInstance(0)
	witness.Advance(f.describeCall())
	f.addGap(3 * time.Second)
	witness.Advance(f.describeCall())
	require.Equal(t, []string{"1.0+6.0 approximate=false", "7.9+8.0 approximate=false"},
		f.deriveFreezes(f.buildRequest(nil), witness.BuildRequest(f.describeCall(), nil)))
}

func TestFreezesThatAnEarlierReleaseStoredAreReported(t *testing.T) {
	for name, test := range map[string]struct {
		gap      *wire.Freeze
		expected string
	}{
		"in a freeze":       {&wire.Freeze{StartedAtMs: 68_000, DurationMs: 7000, Cause: wire.Reason_VIDEO_STALLED}, "8.0+14.0 approximate=false"},
		"closed":            {&wire.Freeze{StartedAtMs: 74_250}, "15.0+7.0 approximate=false"},
		"without signaling": {&wire.Freeze{StartedAtMs: 74_000, IsApproximate: true}, "15.0+7.0 approximate=true"},
		"after a restart": {&wire.Freeze{
			StartedAtMs: 68_000, DurationMs: 7000, Cause: wire.Reason_REPLACED, Estimated: true, SpansRestart: true, AbsenceMs: new(uint32(0)),
		}, "8.0+14.0 approximate=false"},
	} {
		f := newMeterFixture()
		f.now, f.state = start+20*time.Second, &wire.PeerState{
			ClockOriginMs: clusterOriginMs + start.Milliseconds() - 60_000, PictureGeneration: 1, PictureGap: test.gap,
			UnreportedFreezes: []*wire.Freeze{{StartedAtMs: 61_000, DurationMs: 3000, Sequence: 1}},
		}
		f.startInstance(0)
		f.addGap(2 * time.Second)
		require.Equal(t, &wire.Freeze{StartedAtMs: start.Milliseconds() + 1000, DurationMs: 3000, Sequence: 1}, f.listFreezes()[0], name)
		require.Equal(t, []string{"1.0+3.0 approximate=false", test.expected}, f.deriveFreezes(f.buildRequest(nil)), name)
	}
}
