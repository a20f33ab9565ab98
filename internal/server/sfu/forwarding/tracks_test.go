package forwarding

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/knownissue"
	"github.com/galewright/galewright/internal/peer/engine/track"
	"github.com/galewright/galewright/internal/wire"
)

func TestTrackKeepsItsIDAcrossItsPublishersAbsence(t *testing.T) {
	knownissue.ExpectFailure(t, "another participant has taken the ID")
	const trackID = 7
	members := []Member{{ID: "field", Role: wire.Role_FIELD}, {ID: "ben", Role: wire.Role_EXPERT}}
	for index := range members {
		members[index].Tracks.Published = []track.LegTrack{{Description: track.Description{ID: trackID, Label: "drone"}}}
	}
	var tracks Tracks
	for _, isAbsent := range []bool{false, true, false} {
		members[0].IsAbsent = isAbsent
		tracks.Update(0, members)
	}
	require.Equal(t, "field", tracks.findTrack(trackID).Publisher, "another participant has taken the ID")
}
