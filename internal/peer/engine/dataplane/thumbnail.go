package dataplane

import (
	"time"

	"github.com/galewright/galewright/internal/peer/engine/dataplane/packet"
	"github.com/galewright/galewright/internal/peer/engine/dataplane/route"
	"github.com/galewright/galewright/internal/peer/engine/dataplane/video"
	"github.com/galewright/galewright/internal/wire"
)

// A thumbnail keeps the picture moving while the main encoding cannot. It is a stream of its own, so it
// leaves the references of the main one intact. No estimate, window or missing report withholds it.

// thumbnailSender is the state of the thumbnails of a SendTrack.
type thumbnailSender struct {
	planner video.ThumbnailPlanner
	sender  video.Sender
	// isRequired is the other peer's wire.Heartbeat.RequiresThumbnail, and isDecoded its wire.TrackState.DecodesThumbnail.
	isRequired, isDecoded bool
	// needsKeyframe is true from a refused thumbnail until the next keyframe is sent.
	needsKeyframe bool
}

func (s *thumbnailSender) discardFrames() { s.sender.DiscardBefore(s.sender.GetEnd()) }

// SetThumbnailRequired states whether the other peer is an SFU, which needs thumbnails for its new and slow viewers.
func (t *SendTrack) SetThumbnailRequired(isRequired bool) { t.thumbnail.isRequired = isRequired }

// SetThumbnailDecoded states whether the subscriber of a track other than the camera has a decoder for thumbnails.
func (t *SendTrack) SetThumbnailDecoded(isDecoded bool) { t.thumbnail.isDecoded = isDecoded }

// AcceptsThumbnails reports whether the other peer has a decoder for the track's thumbnails.
func (t *SendTrack) AcceptsThumbnails() bool {
	return t.thumbnail.isDecoded || t.index == 0 && t.plane.remoteFeatures.Has(wire.FeatureThumbnail)
}

// SendsContinuousThumbnails reports whether the newest plan was for thumbnails beside a working main encoding.
func (t *SendTrack) SendsContinuousThumbnails() bool { return t.thumbnail.planner.IsContinuous() }

// PlanThumbnail follows PlanFrame, and reports whether the same picture must be encoded as a thumbnail.
func (t *SendTrack) PlanThumbnail(now time.Duration) (isDue, keyframe bool) {
	p := t.plane
	best := p.routes.GetBest()
	if p.epoch == 0 || best == nil || !t.AcceptsThumbnails() {
		return false, false
	}
	isDue, keyframe = t.thumbnail.planner.PlanThumbnail(now, t.planner, video.ThumbnailRoute{
		ReportTime:     best.Estimator.GetRoundTrip() + best.Estimator.GetStandingQueue(),
		UnreportedTime: best.GetUnreportedTime(now), IsIntermittent: best.Estimator.IsIntermittent(),
		IsRequired: t.thumbnail.isRequired, IsBacklogged: p.routes.IsBacklogged(now),
	})
	// No rate control withholds a thumbnail, so those of a minor track must not fill a link that the main one needs.
	isDue = isDue && (t == p.tracks.getMain() || t.isPrioritized || t.SendsContinuousThumbnails())
	// A blind keyframe is a small picture too.
	return isDue && now >= p.blind.sentAt+maxBlindKeyframeAge, keyframe || t.thumbnail.needsKeyframe
}

// AdmitThumbnail returns false for an encoded thumbnail that is not permitted, or depends on one that was refused.
func (t *SendTrack) AdmitThumbnail(isPermitted, isKeyframe bool) bool {
	t.thumbnail.needsKeyframe = !isPermitted || t.thumbnail.needsKeyframe && !isKeyframe
	return !t.thumbnail.needsKeyframe
}

// SendThumbnail queues an encoded thumbnail.
func (t *SendTrack) SendThumbnail(now time.Duration, frame wire.Frame) {
	if t.plane.now, frame.LegSequence = now, t.plane.getLegSequence(frame); frame.Keyframe {
		t.thumbnail.discardFrames()
	}
	t.thumbnail.sender.AddFrame(now, frame, t.plane.getMaxFragmentSize()-packet.StreamIDSize)
}

// sendThumbnail sends each thumbnail once, because the next one is more useful than a repair.
// Continuous ones are repaired until their next keyframe, because a slow viewer has no other picture.
func (p *Plane) sendThumbnail(best *route.Route, track *SendTrack) {
	for sender := &track.thumbnail.sender; best != nil && sender.HasRecord(); {
		id := packet.StreamID{Track: track.index, Encoding: wire.EncodingThumbnail}
		record := packet.AppendStreamID(p.writer.startRecord(packet.KindStreamFragment), id)
		record, elidedSize, index := sender.AppendFragment(record, video.Protection{})
		payload := route.Payload{Kind: packet.KindStreamFragment, Track: track.index, ID: index}
		p.sendRecord(best, selectMode(sender.HasRecord()), record, elidedSize, payload)
	}
	if !track.SendsContinuousThumbnails() {
		track.thumbnail.discardFrames()
	}
}
