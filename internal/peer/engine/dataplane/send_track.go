package dataplane

import (
	"time"

	"github.com/galewright/galewright/internal/peer/engine/dataplane/packet"
	"github.com/galewright/galewright/internal/peer/engine/dataplane/route"
	"github.com/galewright/galewright/internal/peer/engine/dataplane/video"
	"github.com/galewright/galewright/internal/wire"
)

// SendTrack sends the frames of one wire.TrackIndex. Its fragment numbers continue when another track takes that index.
type SendTrack struct {
	plane  *Plane
	index  wire.TrackIndex
	limits TrackLimits

	sender    video.Sender
	planner   *video.Planner
	thumbnail thumbnailSender
	// forwarder supplies the frames. It is nil for an encoder that follows plans.
	forwarder *Forwarder
	// sufficientRateAt is when the routes last offered the minimum bitrate, and plannedAt the time of the last plan.
	sufficientRateAt, plannedAt time.Duration

	// Only a track that isEnabled has a share of the rate. isPrioritized gives it a large one although it is not the main track.
	isEnabled, isPrioritized bool
	sentRate                 rateMeter
	paddingSize              int
}

// SetEnabled states whether the other peer receives the track. The frames of a disabled track are discarded.
func (t *SendTrack) SetEnabled(isEnabled bool) {
	if t.isEnabled = isEnabled; !isEnabled {
		t.paddingSize = 0
		t.Restart()
	}
}

// SetPrioritized states whether a viewer has the track as the main picture.
func (t *SendTrack) SetPrioritized(isPrioritized bool) { t.isPrioritized = isPrioritized }

// Restart discards the undelivered frames, and makes a keyframe due.
func (t *SendTrack) Restart() {
	t.planner.Restart()
	t.thumbnail.discardFrames()
}

// appendRecord returns the next record of the main encoding, which must exist.
// The routes account for every track as they do for the camera, so the kind of payload is the camera's.
func (t *SendTrack) appendRecord(protection video.Protection) (record []byte, elidedSize int, payload route.Payload) {
	if t.sender.HasParity() {
		record, elidedSize = t.sender.AppendParity(t.startRecord(packet.KindParity, packet.KindStreamParity))
		return record, elidedSize, route.Payload{Kind: packet.KindParity}
	}
	payload = route.Payload{Kind: packet.KindFragment, Track: t.index}
	record, elidedSize, payload.ID = t.sender.AppendFragment(t.startRecord(packet.KindFragment, packet.KindStreamFragment), protection)
	return record, elidedSize, payload
}

func (t *SendTrack) startRecord(cameraKind, streamKind packet.Kind) []byte {
	if t.index == 0 {
		return t.plane.writer.startRecord(cameraKind)
	}
	return packet.AppendStreamID(t.plane.writer.startRecord(streamKind), packet.StreamID{Track: t.index})
}

// resolveFragment takes the fate of a payload of the kind KindFragment, or of KindStreamFragment for a thumbnail.
func (t *SendTrack) resolveFragment(payload route.Payload, isDelivered bool) {
	sender := &t.sender
	if payload.Kind == packet.KindStreamFragment {
		sender = &t.thumbnail.sender
	}
	if isDelivered {
		sender.MarkDelivered(payload.ID)
	} else {
		sender.MarkLost(payload.ID)
	}
}
