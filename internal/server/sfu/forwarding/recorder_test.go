package forwarding

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/peer/engine"
	"github.com/galewright/galewright/internal/peer/engine/track"
	"github.com/galewright/galewright/internal/wire"
)

func TestRecordingKeepsEveryTrackRunningUnlessTheExpertsHavePaused(t *testing.T) {
	const now = time.Minute
	for name, test := range map[string]struct {
		expert   engine.LegState
		isPaused bool
		viewedAt time.Duration
	}{
		"an absent expert":            {engine.LegState{IsAbsent: true, IsVideoPaused: true}, false, now},
		"an expert without a picture": {engine.LegState{ViewedAt: time.Second}, false, time.Second},
		"a paused expert":             {engine.LegState{IsVideoPaused: true}, true, 0},
	} {
		members := []Member{{ID: "ana", Role: wire.Role_FIELD}, {ID: "ben", Role: wire.Role_EXPERT, LegState: test.expert}}
		members[0].Tracks.Published = []track.LegTrack{{Description: track.Description{ID: 7}}}
		members = append(members, BuildRecorderMember(now, members))
		var tracks Tracks
		tracks.Update(now, members)
		input := DeriveInput(now, members, 0, &Source{})
		tracks.FillInput(now, members, 0, &input)
		require.Equal(t, []any{test.isPaused, test.viewedAt, !test.isPaused, wire.CameraTrack},
			[]any{input.IsVideoPaused, input.ViewedAt, input.Tracks.Published[0].IsSubscribed, input.Tracks.Main}, name)
	}
}
