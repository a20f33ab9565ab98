package forwarding

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/peer/engine"
	"github.com/galewright/galewright/internal/peer/engine/track"
	"github.com/galewright/galewright/internal/wire"
)

// Tracks forwards the tracks beside the technician's camera, from any participant to all others. The zero value is usable.
type Tracks struct {
	// tracks is in the order of publication, which decides who gets a leg's last index.
	tracks []*forwardedTrack
	owners trackOwners
}

type forwardedTrack struct {
	track.Description
	source Source
	// viewers holds the subscribers, by participant.
	viewers map[string]*Viewer
}

func (t *Tracks) findTrack(id wire.TrackID) *forwardedTrack {
	if index := slices.IndexFunc(t.tracks, func(forwarded *forwardedTrack) bool { return forwarded.ID == id }); index >= 0 {
		return t.tracks[index]
	}
	return nil
}

// isOffering is false for an expert who has paused alone, whose tracks then leave the others' lists until the resume.
func (m *Member) isOffering() bool { return !m.IsAbsent && (m.Role.SendsVideo() || !m.IsVideoPaused) }

// findSubscription returns the member's state of the forwarded track with id, or nil unless the member expects its frames.
func (m *Member) findSubscription(id wire.TrackID) *track.LegTrack {
	if listed := track.FindLegTrack(m.Tracks.Forwarded, id); listed != nil && listed.IsSubscribed && !m.IsAbsent && !m.IsVideoPaused {
		return listed
	}
	return nil
}

func findMember(members []Member, id string) *Member {
	if index := slices.IndexFunc(members, func(member Member) bool { return member.ID == id }); index >= 0 {
		return &members[index]
	}
	return nil
}

// Update follows the tracks that members publish and subscribe. It precedes FillInput.
func (t *Tracks) Update(now time.Duration, members []Member) {
	t.tracks = slices.DeleteFunc(t.tracks, func(forwarded *forwardedTrack) bool {
		publisher := findMember(members, forwarded.Publisher)
		return publisher == nil || !publisher.isOffering() || track.FindLegTrack(publisher.Tracks.Published, forwarded.ID) == nil
	})
	t.owners.releaseDeparted(members)
	for index := range members {
		for _, published := range members[index].Tracks.Published {
			// A device cannot name another publisher, or take over the ID of another's track.
			published.Publisher = members[index].ID
			if t.findTrack(published.ID) == nil && t.owners.claimID(published.ID, published.Publisher) && members[index].isOffering() {
				t.tracks = append(t.tracks, &forwardedTrack{Description: published.Description, viewers: map[string]*Viewer{}})
			}
		}
	}
	for _, forwarded := range t.tracks {
		forwarded.updateViewers(now, members)
	}
}

func (f *forwardedTrack) updateViewers(now time.Duration, members []Member) {
	maps.DeleteFunc(f.viewers, func(id string, _ *Viewer) bool {
		viewer := findMember(members, id)
		return viewer == nil || viewer.findSubscription(f.ID) == nil
	})
	for index := range members {
		if member := &members[index]; member.findSubscription(f.ID) != nil && f.viewers[member.ID] == nil {
			f.viewers[member.ID] = &Viewer{}
		}
	}
	if len(f.viewers) == 0 {
		f.source.HandlePause(now)
	}
}

// FillInput completes the result of DeriveInput for the member at index.
func (t *Tracks) FillInput(now time.Duration, members []Member, index int, input *engine.LegInput) {
	self := &members[index]
	// The camera wins a tie, because a viewer of an earlier release sees nothing else.
	mainVoteCount := countVotes(members, wire.CameraTrack)
	if self.Role.ReceivesVideo() {
		// No expert's status depends on the choices of the others.
		mainVoteCount = len(members)
	}
	for _, forwarded := range t.tracks {
		if forwarded.Publisher != self.ID {
			input.Tracks.Forwarded = append(input.Tracks.Forwarded, forwarded.describeToViewer(now, members, self, input))
			continue
		}
		if self.IsVideoPaused || input.IsVideoPaused {
			forwarded.source.HandlePause(now)
		}
		described, voteCount := forwarded.describeToPublisher(members), countVotes(members, forwarded.ID)
		if described.IsPrioritized = voteCount > 0; voteCount > mainVoteCount {
			input.Tracks.Main, mainVoteCount = forwarded.ID, voteCount
		}
		input.Tracks.Published = append(input.Tracks.Published, described)
	}
	input.Tracks.IsCameraPrioritized = self.Role.SendsVideo() && countVotes(members, wire.CameraTrack) > 0
}

// countVotes returns the number of members whose main picture is the track with id.
func countVotes(members []Member, id wire.TrackID) (count int) {
	for index := range members {
		member := &members[index]
		if member.Tracks.Main == id && (id == wire.CameraTrack && member.IsViewing() && member.IsConnected || member.findSubscription(id) != nil) {
			count++
		}
	}
	return count
}

func (f *forwardedTrack) describeToPublisher(members []Member) track.LegTrack {
	described := track.LegTrack{Description: f.Description, IsSubscribed: len(f.viewers) > 0}
	for index := range members {
		if viewing := members[index].findSubscription(f.ID); viewing != nil {
			described.ViewedAt = max(described.ViewedAt, viewing.ViewedAt)
			described.IsViewingSustained = described.IsViewingSustained || viewing.IsViewingSustained
		}
	}
	return described
}

// describeToViewer takes input, which has what DeriveInput has found for viewer.
func (f *forwardedTrack) describeToViewer(now time.Duration, members []Member, viewer *Member, input *engine.LegInput) track.LegTrack {
	described := track.LegTrack{Description: f.Description}
	described.Source = track.FindLegTrack(findMember(members, f.Publisher).Tracks.Published, f.ID).Source
	viewing := viewer.findSubscription(f.ID)
	switch {
	case input.IsVideoPaused:
		// The cause of the pause is the same for every track.
		described.Source.Fault, described.Source.Detail = input.Source.Fault, ""
	case f.source.isPublisherStalled(now, described.Source):
		described.Source.Fault, described.Source.Detail = wire.Reason_PUBLISHER_STALLED, "the publisher's video does not reach the server"
	case viewing != nil && viewing.ViewedAt != 0 && !f.viewers[viewer.ID].HasMainEncoding(&f.source):
		described.Source.Fault = cmp.Or(described.Source.Fault, wire.Reason_LOW_BANDWIDTH)
	}
	return described
}

// AddFrame takes a frame from the leg of the participant publisher.
func (t *Tracks) AddFrame(now time.Duration, publisher string, leg *engine.Leg, frame wire.Frame) {
	received := leg.GetTracks().FindReceive(frame.Track)
	if forwarded := t.findTrack(frame.Track); received != nil && forwarded != nil && forwarded.Publisher == publisher {
		frame.CapturedAt = received.AcceptFrame(now, frame.FrameHeader)
		forwarded.source.AddFrame(now, frame)
	}
}

// HasViewer reports whether SendFrames has anything to do for the participant viewer.
func (t *Tracks) HasViewer(viewer string) bool {
	return slices.ContainsFunc(t.tracks, func(forwarded *forwardedTrack) bool { return forwarded.viewers[viewer] != nil })
}

// SendFrames is Viewer.Advance for each subscription of the participant viewer, whose leg has the rate estimate.
func (t *Tracks) SendFrames(now time.Duration, viewer string, leg *engine.Leg, estimate wire.Bitrate) (hasSent bool) {
	for _, forwarded := range t.tracks {
		if link := leg.GetTracks().FindSend(forwarded.ID); link != nil && forwarded.viewers[viewer] != nil {
			hasSent = forwarded.viewers[viewer].Advance(now, &forwarded.source, link, link.DivideEstimate(now, estimate)) || hasSent
		}
	}
	return hasSent
}

// TakeKeyframeRequests calls request for each track whose publisher must now be asked for a keyframe.
func (t *Tracks) TakeKeyframeRequests(request func(track.Description)) {
	for _, forwarded := range t.tracks {
		if forwarded.source.TakeKeyframeRequest() {
			request(forwarded.Description)
		}
	}
}
