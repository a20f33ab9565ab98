package freezes_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/peer/engine/freezes"
	"github.com/galewright/galewright/internal/wire"
)

func TestEarlierPictureDatesARestartAfterTheFirstPicture(t *testing.T) {
	f := newMeterFixture()
	f.HandlePicture(start+time.Second, time.Second, freezes.Route{}, &wire.Grant{ExpertGeneration: 2})
	_, isAnnounced := f.GetPictureAge(start + time.Second)
	require.False(t, isAnnounced)

	f.SetEarlierPicture(start-11*time.Second, nil, false)
	f.Flush()
	require.Equal(t, []uint32{12_000}, f.listDurationsMs())
	require.False(t, f.listFreezes()[0].IsStartUnknown)
}

func TestNextInstanceDatesStoredFreezesWhateverItsWallClock(t *testing.T) {
	for _, wallErrorMs := range []int64{0, -86_400_000, 1 << 40} {
		f := newMeterFixture()
		f.advanceTime(time.Second, true)
		f.advanceTime(2900*time.Millisecond, false)
		f.advanceTime(100*time.Millisecond, true)
		shownAt := f.now
		f.now += 2 * time.Second
		f.startInstance(wallErrorMs)
		f.SetEarlierPicture(shownAt, nil, false)
		f.addGap(2 * time.Second)
		require.Equal(t, []uint32{3000, 4000}, f.listDurationsMs())
		reported := f.listFreezes()
		require.Equal(t, shownAt.Milliseconds(), reported[0].GetEndedAtMs())
		require.Less(t, reported[0].Sequence, reported[1].Sequence)
	}
}

func TestFreezeThatAnEarlierReleaseStoredIsReported(t *testing.T) {
	f := newMeterFixture()
	f.state.ClockOriginMs = clusterOriginMs - 60_000
	f.state.UnreportedFreezes = []*wire.Freeze{{StartedAtMs: 100_000, DurationMs: 3000, Sequence: 1}}
	f.startInstance(0)
	require.Equal(t, []*wire.Freeze{{StartedAtMs: 40_000, DurationMs: 3000, Sequence: 1}}, f.listFreezes())
}

func TestFieldPeerPassesOnAFreezeThatWasNotStored(t *testing.T) {
	f := newMeterFixture()
	f.advanceTime(time.Second, true)
	f.advanceTime(5900*time.Millisecond, false)
	f.advanceTime(100*time.Millisecond, true)
	shownAt, unreported := f.now, f.DescribeUnreported()
	f.now, f.state = f.now+2*time.Second, new(wire.PeerState)
	f.startInstance(0)
	f.SetEarlierPicture(shownAt, unreported, false)
	f.addGap(time.Second)
	require.Equal(t, []uint32{6000, 3000}, f.listDurationsMs())
	require.Equal(t, shownAt.Milliseconds(), f.listFreezes()[0].GetEndedAtMs())
}

func TestGapOfAStoreThatAnotherDeviceHasFollowedIsIgnored(t *testing.T) {
	f := newMeterFixture()
	f.advanceTime(time.Second, true)
	f.advanceTime(6*time.Second, false)
	f.now += time.Hour
	f.generation++
	f.startInstance(0)
	f.addGap(2 * time.Second)
	require.Equal(t, []uint32{2000}, f.listDurationsMs())
	require.True(t, f.listFreezes()[0].IsStartUnknown)
}

func TestOnlyFreezeAcrossRestartIsDroppedWhenAnEarlierRegistryRefusesIt(t *testing.T) {
	f := newMeterFixture()
	f.startInstance(0)
	f.addGap(3 * time.Second)
	f.addGap(2 * time.Second)
	require.Equal(t, []uint32{3000, 2000}, f.listDurationsMs())
	f.HandleReply(f.BuildRequest(f.now, nil), wire.Result_INVALID)
	require.Equal(t, []uint32{2000}, f.listDurationsMs())
}
