package video

import (
	"strings"
	"time"
	"unicode"

	"github.com/galewright/galewright/internal/wire"
)

const (
	// maxCameraDetailSize leaves room for a grant in the same control message.
	maxCameraDetailSize = 160
	// An unchanged detail is sent once in detailInterval, and its receiver keeps it for detailLifetime.
	detailInterval = 2 * time.Second
	detailLifetime = 7 * time.Second
)

// detailChannel carries the cause of a camera's fault from the field peer to the expert. The zero value is ready to use.
type detailChannel struct {
	// text was last sent or received at updatedAt.
	text      string
	updatedAt time.Duration
}

// fillControl adds text to heartbeat, which is a part of control, if it is due and fits.
func (d *detailChannel) fillControl(now time.Duration, text string, heartbeat *wire.Heartbeat, control *wire.Control) {
	if text == d.text && now-d.updatedAt < detailInterval {
		return
	}
	if heartbeat.CameraDetail = SanitizeText(text, maxCameraDetailSize); control.SizeVT() > wire.MaxControlSize {
		heartbeat.CameraDetail = ""
		return
	}
	d.text, d.updatedAt = text, now
}

// handleHeartbeat records the field peer's text. A change of its fault from previousFault ends the earlier text.
func (d *detailChannel) handleHeartbeat(now time.Duration, heartbeat *wire.Heartbeat, previousFault wire.Reason) {
	// The text for late or slow video may accompany any other fault, including none.
	describesFault := previousFault == wire.Reason_CAPTURE_STALLED ||
		previousFault == wire.Reason_PUBLISHER_STALLED || previousFault == wire.Reason_PEER_ABSENT
	if heartbeat.CameraDetail != "" || describesFault && heartbeat.VideoFault != previousFault {
		d.text, d.updatedAt = SanitizeText(heartbeat.CameraDetail, maxCameraDetailSize), now
	}
}

// getText returns the received text while it is current.
func (d *detailChannel) getText(now time.Duration) string {
	if now-d.updatedAt >= detailLifetime {
		return ""
	}
	return d.text
}

// SanitizeText returns at most maxSize bytes of text, without the characters that could forge a log line or reorder a page.
func SanitizeText(text string, maxSize int) string {
	return strings.Map(func(character rune) rune {
		if unicode.In(character, unicode.Cc, unicode.Bidi_Control) {
			return ' '
		}
		return character
	}, wire.TruncateText(text, maxSize))
}
