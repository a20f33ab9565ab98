package forwarding

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/peer/engine/track"
	"github.com/galewright/galewright/internal/wire"
)

func TestTrackKeepsItsIDAcrossItsPublishersAbsence(t *testing.T) {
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

	// The same device has this ID again when it is added as a new participant.
	tracks.Update(0, members[1:])
	require.Equal(t, "ben", tracks.findTrack(trackID).Publisher, "the ID is reserved for a participant who has left")
}
