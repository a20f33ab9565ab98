package video

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/wire"
)

func TestFragmentsInFlightOnADistantRouteDoNotMakeANewFrameStale(t *testing.T) {
	const roundTrip, pacingRate, recordSize = 600 * time.Millisecond, 10e6, 1100
	var sender Sender
	planner := NewPlanner(&sender, Bitrates{Min: 250_000, Max: 1_500_000})
	keyframe := wire.Frame{FrameHeader: wire.FrameHeader{Keyframe: true}, Payload: make([]byte, 500)}
	delta := wire.Frame{Payload: make([]byte, 12_000)}
	require.True(t, planner.SendFrame(0, keyframe, recordSize))
	sender.AppendFragment(nil, Protection{})
	require.True(t, planner.SendFrame(roundTrip, delta, recordSize))

	planner.DiscardStale(roundTrip, roundTrip/2, pacingRate)
	require.True(t, planner.SendFrame(roundTrip, delta, recordSize), "a frame that had not waited was discarded")
	planner.DiscardStale(2*roundTrip, roundTrip/2, pacingRate)
	require.False(t, planner.SendFrame(2*roundTrip, delta, recordSize), "stale frames were kept")
}
