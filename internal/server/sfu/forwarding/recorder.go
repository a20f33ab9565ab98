package forwarding

import (
	"slices"
	"time"

	"github.com/galewright/galewright/internal/peer/engine/track"
	"github.com/galewright/galewright/internal/wire"
)

const (
	// No participant has recorderID or recorderSpeaker.
	recorderID      = "/recorder"
	recorderSpeaker = 15
	// noTrack is the main picture of a member who has no vote.
	noTrack = ^wire.TrackID(0)
)

// AreExpertsPaused reports whether members has experts, and each of them has paused.
func AreExpertsPaused(members []Member) bool {
	return hasExpert(members) && !slices.ContainsFunc(members, func(m Member) bool { return m.IsViewing() })
}

func hasExpert(members []Member) bool {
	return slices.ContainsFunc(members, func(m Member) bool { return m.Role.ReceivesVideo() && !m.IsAbsent })
}

// BuildRecorderMember returns the viewer that stands for the recording. It subscribes to every track, and follows the
// pause of the experts. Its picture counts toward a publisher's status only where no person watches.
func BuildRecorderMember(now time.Duration, members []Member) Member {
	recorder := Member{ID: recorderID, Role: wire.Role_EXPERT, Speaker: recorderSpeaker}
	recorder.IsConnected, recorder.IsMuted, recorder.IsVideoPaused = true, true, AreExpertsPaused(members)
	if recorder.Tracks.Main = noTrack; !hasExpert(members) {
		recorder.ViewedAt, recorder.IsViewingSustained, recorder.Tracks.Main = now, true, wire.CameraTrack
	}
	for index := range members {
		for _, published := range members[index].Tracks.Published {
			subscription := track.LegTrack{Description: published.Description, IsSubscribed: true}
			if !slices.ContainsFunc(members, func(m Member) bool { return m.findSubscription(published.ID) != nil }) {
				subscription.ViewedAt, subscription.IsViewingSustained = now, true
			}
			recorder.Tracks.Forwarded = append(recorder.Tracks.Forwarded, subscription)
		}
	}
	return recorder
}
