package track

import (
	"slices"
	"time"

	"github.com/galewright/galewright/internal/peer/engine/control"
	"github.com/galewright/galewright/internal/peer/engine/health"
	"github.com/galewright/galewright/internal/peer/engine/video"
	"github.com/galewright/galewright/internal/wire"
)

// Each heartbeat repeats the whole state of the tracks, so a lost one needs no repair. A publisher describes
// a track until the other peer lists it, and sends frames only while that peer lists a subscription.

// FillCamera sets the fields of heartbeat that describe this peer's end of wire.CameraTrack.
func (s *Set) FillCamera(now time.Duration, heartbeat *wire.Heartbeat) {
	if s.role.SendsVideo() {
		s.GetCamera().fillHeartbeat(now, heartbeat)
	} else {
		s.GetRemoteCamera().fillHeartbeat(now, heartbeat)
	}
}

// FillReport completes message with the space that remains: first the state of the other tracks, then the causes of faults.
func (s *Set) FillReport(now time.Duration, message *wire.Control) {
	if s.isInUse && s.plane.GetRemoteFeatures().Has(wire.FeatureTracks) {
		budget := control.NewBudget(message)
		if message.Heartbeat.Tracks = control.Allocate(&budget, s.buildReport(now)); message.Heartbeat.Tracks != nil {
			message.Heartbeat.Tracks.Description = control.Allocate(&budget, s.findDueDescription())
		}
	}
	if s.role.SendsVideo() {
		s.GetCamera().fillDetail(now, message.Heartbeat, message)
	}
	for index, listed := range message.Heartbeat.Tracks.GetPublished() {
		s.ListSent()[index].fillDetail(now, listed.Video, message)
	}
}

func (s *Set) buildReport(now time.Duration) *wire.TrackReport {
	report := &wire.TrackReport{MainIndex: uint32(s.mainReceive.index)}
	for _, track := range s.ListSent() {
		listed := &wire.TrackState{Index: uint32(track.index), FirstFrameNumber: track.firstFrameNumber, Video: &wire.Heartbeat{}}
		track.fillHeartbeat(now, listed.Video)
		report.Published = append(report.Published, listed)
	}
	for _, track := range s.received {
		if track.leg.isPrioritized {
			report.PriorityMask |= 1 << track.index
		}
	}
	for _, track := range s.ListReceived() {
		listed := &wire.TrackState{Index: uint32(track.index), FirstFrameNumber: track.firstFrameNumber}
		if track.isSubscribed {
			listed.Video, listed.DecodesThumbnail = &wire.Heartbeat{}, track.decodesThumbnail
			track.fillHeartbeat(now, listed.Video)
		}
		report.Received = append(report.Received, listed)
	}
	return report
}

func (s *Set) findDueDescription() *wire.TrackDescription {
	track := findTrack(s.ListSent(), func(track *Send) bool { return !track.isDescribed })
	if track == nil {
		return nil
	}
	return &wire.TrackDescription{
		Index: uint32(track.index), Id: uint32(track.ID), Label: track.Label, IsScreen: track.IsScreen, Publisher: track.Publisher,
	}
}

// HandleHeartbeat takes a heartbeat of the current epoch. At a field peer, it returns the fresh frame that it reports of the main picture.
func (s *Set) HandleHeartbeat(now time.Duration, heartbeat *wire.Heartbeat) (evidence health.FrameEvidence, isFresh bool) {
	if s.role.SendsVideo() {
		evidence, isFresh = s.GetCamera().handleHeartbeat(now, heartbeat)
	} else {
		s.GetRemoteCamera().remote.HandleHeartbeat(now, heartbeat)
	}
	if heartbeat.Tracks != nil {
		s.handleReport(now, heartbeat.Tracks)
	}
	if s.mainSend.isCamera() || !s.role.SendsVideo() {
		return evidence, isFresh
	}
	// A frame keeps its own time, so it proves no more by being returned again.
	return s.mainSend.evidence, s.mainSend.hasEvidence && heartbeat.Tracks != nil
}

func (s *Set) handleReport(now time.Duration, report *wire.TrackReport) {
	var chosen *Send
	s.GetCamera().plane.SetPrioritized(report.PriorityMask&1 != 0)
	for _, track := range s.ListSent() {
		listed := findTrack(report.Received, track.isNamedBy)
		if isDescribed := listed != nil; isDescribed != track.isDescribed {
			track.isDescribed = isDescribed
			// The next description is due.
			s.handleChange()
		}
		track.setSubscribed(now, listed.GetVideo() != nil)
		track.plane.SetPrioritized(report.PriorityMask&(1<<track.index) != 0)
		if track.plane.SetThumbnailDecoded(listed.GetDecodesThumbnail()); !track.isSubscribed {
			continue
		}
		if _, track.hasEvidence = track.handleHeartbeat(now, listed.Video); report.MainIndex == uint32(track.index) {
			chosen = track
		}
	}
	s.selectMainSend(chosen)
	s.handlePublished(now, report)
}

func (s *Set) handlePublished(now time.Duration, report *wire.TrackReport) {
	previousCount := len(s.received)
	s.received = slices.DeleteFunc(s.received, func(track *Receive) bool {
		return !track.isCamera() && !slices.ContainsFunc(report.Published, track.isNamedBy)
	})
	if len(s.received) < previousCount {
		s.selectMainReceive()
		s.handleChange()
	}
	if described := report.Description; described != nil {
		s.addReceived(now, described, findTrack(report.Published, func(listed *wire.TrackState) bool { return listed.Index == described.Index }))
	}
	for _, track := range s.ListReceived() {
		if heartbeat := findTrack(report.Published, track.isNamedBy).GetVideo(); heartbeat != nil {
			track.remote.HandleHeartbeat(now, heartbeat)
		}
	}
}

// addReceived ignores a description that is repeated or invalid. listed is the state with its index, or nil.
func (s *Set) addReceived(now time.Duration, described *wire.TrackDescription, listed *wire.TrackState) {
	id, index := wire.TrackID(described.Id), wire.TrackIndex(described.Index)
	isTaken := slices.ContainsFunc(s.received, func(track *Receive) bool { return track.index == index || track.ID == id })
	if listed == nil || described.Index > uint32(wire.MaxTrackIndex) || isTaken {
		return
	}
	track := &Receive{plane: s.plane.OpenReceiveTrack(index), state: state{
		Description: Description{
			ID: id, Label: video.SanitizeText(described.Label, wire.MaxTrackLabelSize), IsScreen: described.IsScreen,
			Publisher: video.SanitizeText(described.Publisher, wire.MaxSenderSize),
		},
		set: s, index: index, firstFrameNumber: listed.FirstFrameNumber, remote: video.NewRemote(s.GetCamera().config.FrameRate),
	}}
	s.received = append(s.received, track)
	s.applySubscription(now, track)
}
