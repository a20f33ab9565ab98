package dataplane

import (
	"fmt"
	"time"

	"github.com/galewright/galewright/internal/peer/engine/dataplane/packet"
	"github.com/galewright/galewright/internal/peer/engine/dataplane/video"
	"github.com/galewright/galewright/internal/wire"
)

// thumbnailResetTimeout is the time without a released thumbnail after which a fragment below the receiver's index resets
// the receiver. No status reports that index to the sender, so a wrong one would otherwise discard all later thumbnails.
const thumbnailResetTimeout = 2 * time.Second

// ReceiveTrack reassembles the frames of one wire.TrackIndex.
type ReceiveTrack struct {
	index           wire.TrackIndex
	main, thumbnail video.Receiver
	// thumbnailReleasedAt is when thumbnail last released a frame, or was reset.
	thumbnailReleasedAt time.Duration
}

// RequireKeyframe withholds the frames of encoding until their next keyframe. Thumbnails bring one without a request.
func (t *ReceiveTrack) RequireKeyframe(encoding wire.Encoding) {
	if encoding == wire.EncodingThumbnail {
		t.thumbnail.RequireKeyframe()
	} else {
		t.main.RequireKeyframe()
	}
}

// RequestKeyframe asks the sender for a keyframe, and still releases the frames that precede it.
func (t *ReceiveTrack) RequestKeyframe() { t.main.RequestKeyframe() }

// handleStreamRecord takes a KindStreamFragment or a KindStreamParity.
func (p *Plane) handleStreamRecord(path wire.PathID, kind packet.Kind, body []byte) error {
	id, record, err := packet.ParseStreamID(body)
	if err != nil {
		return err
	}
	track, isParity := p.tracks.receivedByIndex[id.Track], kind == packet.KindStreamParity
	switch {
	case track == nil || id == packet.StreamID{} || isParity && id.Encoding == wire.EncodingThumbnail:
		return fmt.Errorf("%w: record of kind %d for track %d, encoding %d", wire.ErrMalformed, kind, id.Track, id.Encoding)
	case id.Encoding == wire.EncodingThumbnail:
		return p.handleThumbnailFragment(path, track, record)
	default:
		return p.handleVideoRecord(path, track, isParity, record)
	}
}

func (p *Plane) handleVideoRecord(path wire.PathID, track *ReceiveTrack, isParity bool, record []byte) (err error) {
	if isParity {
		err = track.main.HandleParity(record)
	} else {
		err = track.main.HandleFragment(record)
	}
	p.collectFrames(path, packet.StreamID{Track: track.index}, &track.main)
	return err
}

func (p *Plane) handleThumbnailFragment(path wire.PathID, track *ReceiveTrack, fragment []byte) error {
	reader := packet.Reader{Rest: fragment}
	nextIndex, _ := track.thumbnail.GetStatus()
	if reader.ReadNumber() < nextIndex && p.now-track.thumbnailReleasedAt >= thumbnailResetTimeout {
		track.thumbnail, track.thumbnailReleasedAt = video.Receiver{}, p.now
	}
	err := track.thumbnail.HandleFragment(fragment)
	frameCount := len(p.received.Frames)
	p.collectFrames(path, packet.StreamID{Track: track.index, Encoding: wire.EncodingThumbnail}, &track.thumbnail)
	if len(p.received.Frames) > frameCount {
		track.thumbnailReleasedAt = p.now
	}
	return err
}

func (p *Plane) collectFrames(path wire.PathID, id packet.StreamID, receiver *video.Receiver) {
	for _, frame := range receiver.TakeFrames() {
		frame.Encoding, frame.Epoch = id.Encoding, p.epoch
		p.received.Frames = append(p.received.Frames, ReceivedFrame{path, id.Track, frame})
	}
}
