package forwarding

import (
	"time"

	"github.com/galewright/galewright/internal/wire"
)

const (
	// maxMainWait is how long a frame of the main encoding may wait for a viewer's link while there is a thumbnail.
	maxMainWait = 350 * time.Millisecond
	// A viewer moves to the main encoding once its estimate is upgradeGain times that rate, plus speechRate.
	upgradeGain = 1.25
	speechRate  = 50_000
	// A viewer's keyframe requests are spaced by a delay that doubles, from minBackoff to maxBackoff, with each loss of
	// the main encoding. It starts again once the viewer has kept up with the main encoding for stableDuration.
	minBackoff     = time.Second
	maxBackoff     = 16 * time.Second
	stableDuration = 5 * time.Second
	// maxPicturelessBackoff applies without a thumbnail. After 6 s without a frame, the viewer would blame its path and replace it.
	maxPicturelessBackoff = 4 * time.Second
	// timestampTolerance covers the change of the publisher's clock offset between two encodings of one picture.
	timestampTolerance = 2 * time.Millisecond
)

// Link is the leg of one viewer.
type Link interface {
	// HasVideoRoom reports whether SendFrame may follow.
	HasVideoRoom(now time.Duration) bool
	// SendFrame returns false if the viewer needs a later keyframe.
	SendFrame(now time.Duration, frame wire.Frame) bool
	// SetPadding replaces the bytes that follow the video as the link permits.
	SetPadding(size int)
}

// Viewer selects the frames for one viewer, as one stream whose size changes at keyframes. The zero value is usable.
type Viewer struct {
	// current is the stream whose references the viewer has, or nil.
	current *stream
	// Frames before nextMain and nextThumbnail have been sent or given up.
	nextMain, nextThumbnail int
	// newestCapturedAt is the latest capture time that has been sent.
	newestCapturedAt time.Duration
	// switchedAt is when the viewer last gained, lost or fell behind the main encoding, and advancedAt the time of the newest Advance.
	switchedAt, advancedAt time.Duration
	// offeredAt is when the viewer last requested a main keyframe or got one. Its next request may follow backoff later.
	offeredAt, backoff time.Duration
	probe              linkProbe
}

// HasMainEncoding reports whether the viewer receives the main encoding of source.
func (v *Viewer) HasMainEncoding(source *Source) bool { return v.current == &source.main }

// Advance sends what link takes now. It follows each frame of source, and runs several times between two frames of
// slow video. estimate is the rate of the link. The result is false if link has got nothing.
func (v *Viewer) Advance(now time.Duration, source *Source, link Link, estimate wire.Bitrate) (hasSent bool) {
	source.discardExpired(now)
	requiredRate := upgradeGain*float64(source.getMainRate(now)) + speechRate
	// Without a thumbnail, nothing is lost by trying.
	fitsMain := float64(estimate) >= requiredRate || !source.hasThumbnail(now)
	for v.sendNextFrame(now, source, link, fitsMain) {
		hasSent = true
	}
	paddingSize := 0
	switch {
	case v.HasMainEncoding(source):
		if waiting := source.main.findFrame(v.nextMain); waiting != nil && now-waiting.arrivedAt >= maxMainWait {
			v.switchedAt = now
		} else if now-v.switchedAt >= stableDuration {
			v.backoff = 0
		}
	case now-source.main.arrivedAt >= retention || len(source.main.frames) == 0:
	case fitsMain:
		v.requestKeyframe(now, source, link)
	default:
		paddingSize = int(v.probe.computePaddingRate(now-v.switchedAt, requiredRate, estimate) / 8 * min(now-v.advancedAt, maxPaddingTime).Seconds())
	}
	link.SetPadding(paddingSize)
	v.advancedAt = now
	return hasSent || paddingSize > 0
}

func (v *Viewer) requestKeyframe(now time.Duration, source *Source, link Link) {
	backoff := max(v.backoff, minBackoff)
	if !source.hasThumbnail(now) {
		backoff = min(backoff, maxPicturelessBackoff)
	}
	// A viewer whose link is down, or who has paused, costs the others no keyframe.
	if now >= v.offeredAt+backoff && link.HasVideoRoom(now) && source.requestKeyframe(now) {
		v.offeredAt = now
	}
}

// sendNextFrame returns false if there is nothing to send, or no room for it.
func (v *Viewer) sendNextFrame(now time.Duration, source *Source, link Link, fitsMain bool) bool {
	selected, index := v.selectFrame(now, source, fitsMain)
	if selected == nil || !link.HasVideoRoom(now) {
		return false
	}
	frame := selected.findFrame(index).Frame
	// A picture that precedes one which the viewer has seen is only a reference.
	frame.Repeated = frame.Repeated || frame.CapturedAt <= v.newestCapturedAt+timestampTolerance
	if *v.getCursor(source, selected) = index + 1; frame.Keyframe && selected == &source.main {
		v.offeredAt = selected.findFrame(index).arrivedAt
	}
	if link.SendFrame(now, frame) {
		v.newestCapturedAt = max(v.newestCapturedAt, frame.CapturedAt)
	} else {
		selected = nil
	}
	v.setCurrent(now, source, selected)
	return true
}

func (v *Viewer) getCursor(source *Source, selected *stream) *int {
	if selected == &source.main {
		return &v.nextMain
	}
	return &v.nextThumbnail
}

func (v *Viewer) setCurrent(now time.Duration, source *Source, next *stream) {
	if v.HasMainEncoding(source) && next != v.current {
		v.backoff = min(max(2*v.backoff, minBackoff), maxBackoff)
	}
	if v.switchedAt == 0 || v.HasMainEncoding(source) != (next == &source.main) {
		v.switchedAt = now
	}
	v.current = next
}

// selectFrame returns the next frame for the viewer, or a nil stream.
func (v *Viewer) selectFrame(now time.Duration, source *Source, fitsMain bool) (selected *stream, index int) {
	if v.current != nil && *v.getCursor(source, v.current) < v.current.firstIndex {
		v.setCurrent(now, source, nil)
	}
	main, thumbnail := &source.main, &source.thumbnail
	isCurrent := func(index int) bool {
		frame := main.findFrame(index)
		return frame != nil && (now-frame.arrivedAt < maxMainWait || !source.hasThumbnail(now))
	}
	// A keyframe replaces the frames that still wait before it.
	if index := main.findKeyframe(v.nextMain); isCurrent(index) && (fitsMain || v.current == main) {
		return main, index
	}
	if v.current == main && isCurrent(v.nextMain) {
		return main, v.nextMain
	}
	if v.current == main && !v.needsThumbnail(source) {
		return nil, 0
	}
	if index := thumbnail.findKeyframe(v.nextThumbnail); index >= 0 {
		return thumbnail, index
	}
	switch {
	case v.current == thumbnail && v.nextThumbnail < thumbnail.getEnd():
		return thumbnail, v.nextThumbnail
	case v.current == main && v.nextMain < main.getEnd():
		return main, v.nextMain
	default:
		return nil, 0
	}
}

// needsThumbnail reports whether the main encoding has fallen behind the thumbnail, at the viewer's link or at the publisher's.
func (v *Viewer) needsThumbnail(source *Source) bool {
	newest := source.thumbnail.findFrame(source.thumbnail.getEnd() - 1)
	return v.nextMain < source.main.getEnd() || newest != nil && newest.CapturedAt-v.newestCapturedAt >= 2*maxMainWait
}
