package leader

import (
	"math"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/registrytest"
	"github.com/galewright/galewright/internal/server/signaling/nodewire"
	"github.com/galewright/galewright/internal/wire"
)

func TestFreezeKeepsItsDurationAfterTheClocksStepBack(t *testing.T) {
	const duration = 20 * time.Second
	for _, changesLeader := range []bool{false, true} {
		f := newFixture(t, Policy{})
		_, expert := f.joinSession()
		f.wallOffset = -20 * time.Second
		f.advanceTime(25 * time.Second)
		if changesLeader {
			f.wallOffset -= time.Minute
			f.electLeader(sessionShard, 2)
		}
		require.Equal(t, wire.Result_APPLIED, expert.reportFreezes(expert.newFreeze(duration)))
		require.EqualValues(t, duration.Milliseconds(), expert.listFreezes()[0].DurationMs)
	}
}

func TestFreezeIsDatedByItsDepartureFromThePeer(t *testing.T) {
	const duration, delay = 3 * time.Second, 4 * time.Second
	f := newFixture(t, Policy{})
	_, expert := f.joinSession()
	f.advanceTime(2 * duration)
	request, expectedStart := registrytest.NewFreezes(expert.newFreeze(duration)), f.now.Add(-duration)
	request.Id, request.Epoch, request.GetRecordFreezes().ClockOriginMs = 100, 1, f.now.UnixMilli()-expert.getClockMs()
	payload, err := (&wire.ClientMessage{Requests: []*wire.Request{request}, SentAtMs: expert.getClockMs()}).MarshalVT()
	require.NoError(t, err)
	f.now = f.now.Add(delay)
	expert.socket.HandleMessage(payload)
	f.advanceTime(time.Second)
	require.InDelta(t, expectedStart.UnixMilli(), expert.listFreezes()[0].StartedAtMs, 100)
}

func TestFreezesNameRelaysWhoseIDsShareALongPrefix(t *testing.T) {
	for _, prefixSize := range []int{wire.MaxFreezeRelayIDSize, wire.MaxFreezeSize} {
		f := newFixture(t, Policy{})
		ids := []string{strings.Repeat("r", prefixSize) + "1", strings.Repeat("r", prefixSize) + "2"}
		f.relays.statuses[0].RelayID, f.relays.statuses[1].RelayID = ids[0], ids[1]
		_, expert := f.joinSession()
		for index, id := range ids {
			f.advanceTime(2 * time.Second)
			freeze := expert.newFreeze(time.Second)
			freeze.RouteBefore = &wire.FreezeRoute{RelayId: wire.AbbreviateRelayID(id)}
			require.Len(t, freeze.RouteBefore.RelayId, wire.MaxFreezeRelayIDSize)
			require.Equal(t, wire.Result_APPLIED, expert.reportFreezes(freeze))
			require.Equal(t, prefixSize < wire.MaxFreezeSize, expert.listFreezes()[index].RouteBefore.RelayId == id)
		}
		var names []string
		for _, group := range f.summarizeFreezes(2).Groups {
			if group.Dimension == nodewire.FreezeDimension_BY_RELAY {
				names = append(names, group.Name)
			}
		}
		require.Equal(t, ids, names)
	}
}

func TestPictureReportsCauseFewCommits(t *testing.T) {
	f := newFixture(t, Policy{})
	_, expert := f.joinSession()
	commitCount := f.commitCount
	for index := range uint32(100) {
		picture := &wire.PictureReport{FrozenMs: 100_000 - index%2*50_000}
		expert.sendMessage(&wire.ClientMessage{Report: &wire.Report{Epoch: 1, Status: wire.Status_HEALTHY, Picture: picture}})
	}
	require.Less(t, f.commitCount-commitCount, 20)

	expert.report.Picture = &wire.PictureReport{FrozenMs: math.MaxUint32}
	f.advanceTime(time.Minute)
	commitCount = f.commitCount
	f.advanceTime(time.Minute)
	require.Less(t, f.commitCount-commitCount, 10)
}
