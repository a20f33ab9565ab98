package simulation

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
	"github.com/galewright/galewright/internal/peer/engine"
	"github.com/galewright/galewright/internal/peer/engine/track"
	"github.com/galewright/galewright/internal/wire"
)

// trackState is an instance's driver of the tracks beside the camera.
type trackState struct {
	// statuses is the newest list that the engine has reported.
	statuses []track.Status
	viewed   map[wire.TrackID]*viewedTrack
}

// publishedTrack models a camera or a screen, with its encoders.
type publishedTrack struct {
	id    wire.TrackID
	video scenario.Video
	// isHung repeats the picture from pictureAt. captureDelay is the time that a picture waits before it is planned.
	isHung, isUnpublished   bool
	pictureAt, captureDelay time.Duration
	references              [wire.EncodingCount]time.Duration
}

// viewedTrack models the decoders of a subscription.
type viewedTrack struct {
	references [wire.EncodingCount]time.Duration
	isBlocked  bool
	pictures   []decodedPicture
	// receivedSize counts the bytes of the decoded frames.
	receivedSize int
}

func (i *instance) handleTracksChanged(statuses []track.Status) {
	i.tracks.statuses = statuses
	for _, status := range statuses {
		i.logf("track %q is %v (%v), main %t %s", status.Label, status.Status, status.Reason, status.IsMain, status.Detail)
	}
}

// getTrackStatus returns the zero value for a track that is not listed.
func (i *instance) getTrackStatus(id wire.TrackID) track.Status {
	if index := slices.IndexFunc(i.tracks.statuses, func(status track.Status) bool { return status.ID == id }); index >= 0 {
		return i.tracks.statuses[index]
	}
	return track.Status{}
}

func (i *instance) publishTrack(label string, video scenario.Video) *publishedTrack {
	published := &publishedTrack{video: video}
	i.handleEvent(func(now time.Duration) {
		var err error
		published.id, err = i.engine.PublishTrack(now, track.Description{Label: label}, engine.VideoConfig{
			FrameRate: int(video.FPS), MinBitrate: wire.Bitrate(video.MinKbps * 1000), MaxBitrate: wire.Bitrate(video.MaxKbps * 1000),
		})
		checkError(err)
		i.captureTrackFrame(now, published)
	})
	return published
}

func (i *instance) unpublishTrack(published *publishedTrack) {
	published.isUnpublished = true
	i.handleEvent(func(now time.Duration) { i.engine.UnpublishTrack(now, published.id) })
}

func (i *instance) captureTrackFrame(now time.Duration, published *publishedTrack) {
	if i.isStopped || published.isUnpublished {
		return
	}
	i.scheduleEvent(time.Duration(float64(time.Second)/published.video.FPS), func(now time.Duration) { i.captureTrackFrame(now, published) })
	if !published.isHung {
		published.pictureAt = i.simulator.Now()
	}
	capture := engine.Capture{Track: published.id, At: now, Fingerprint: uint64(published.pictureAt)}
	content := framePayload{PictureAt: published.pictureAt, CapturedAt: i.simulator.Now()}
	encodeFrame := func(plan engine.FramePlan, isPlanned bool) {
		if isPlanned {
			i.checkPictureIsAllowed()
			size := int(published.video.GetFrameSize(plan.FrameHeader, plan.Bitrate))
			i.engine.HandleEncodedFrame(i.getTime(), buildModelFrame(plan.FrameHeader, size, content, &published.references[plan.Encoding]))
		}
	}
	i.scheduleEvent(published.captureDelay, func(now time.Duration) {
		if !published.isUnpublished {
			encodeFrame(i.engine.HandleCapture(now, capture))
			encodeFrame(i.engine.PlanThumbnail(now, published.id))
		}
	})
}

func (i *instance) subscribeTrack(id wire.TrackID) *viewedTrack {
	if i.tracks.viewed == nil {
		i.tracks.viewed = map[wire.TrackID]*viewedTrack{}
	}
	i.tracks.viewed[id] = &viewedTrack{}
	i.handleEvent(func(now time.Duration) { i.engine.SubscribeTrack(now, id, track.Subscription{DecodesThumbnail: true}) })
	return i.tracks.viewed[id]
}

func (i *instance) setMainTrack(id wire.TrackID) {
	i.handleEvent(func(time.Duration) { i.engine.SetMainTrack(id) })
}

// recordMainFrame lets the checker judge the session by the picture that the expert has chosen.
func (i *instance) recordMainFrame(content framePayload, frame wire.Frame) {
	if i.peer.role.ReceivesVideo() && (i.tracks.statuses == nil || i.getTrackStatus(frame.Track).IsMain) {
		i.record.RecordFrame(content.PictureAt, frame)
	}
}

func (i *instance) decodeTrackFrame(path wire.PathID, frame wire.Frame) {
	viewed := i.tracks.viewed[frame.Track]
	if viewed.isBlocked {
		return
	}
	i.scheduleEvent(decodeDelay, func(now time.Duration) {
		var content framePayload
		_, err := binary.Decode(frame.Payload, binary.BigEndian, &content)
		checkError(err)
		if reference := viewed.references[frame.Encoding]; content.Reference != 0 && content.Reference != reference {
			if frame.Encoding == wire.EncodingMain {
				i.simulator.reportf("%s received frame %d of a track without its reference", i.name, frame.Number)
			}
			i.engine.HandleDecodeFailure(now, frame.StreamID)
			return
		}
		viewed.references[frame.Encoding] = content.CapturedAt
		if viewed.receivedSize += len(frame.Payload) + frame.ElidedSize; !frame.Hidden {
			viewed.pictures = append(viewed.pictures, decodedPicture{
				takenAt: content.PictureAt, decodedAt: i.simulator.Now(),
				isRepeated: content.PictureAt != content.CapturedAt, isThumbnail: frame.Encoding == wire.EncodingThumbnail,
			})
		}
		i.recordMainFrame(content, frame)
		i.engine.HandleDecodedFrame(now, path, frame.FrameHeader)
	})
}
