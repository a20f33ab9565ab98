package engine

import (
	"time"

	"github.com/galewright/galewright/internal/wire"
)

const (
	// overloadMargin is added to two round trips: the time in which video becomes
	// sustained over a working path, with one retransmission.
	overloadMargin = 1500 * time.Millisecond
	// answerTimeout is the gap between answered probes that means an outage. A full queue drops many probes, but not all.
	answerTimeout = 1500 * time.Millisecond
)

// detectOverload limits the sending rate while video stays stalled although probes are
// answered. An estimator cannot see that overload: the frames that would be reported are
// lost, and each step of the ladder starts a new estimator inside the full queue.
func (e *Engine) detectOverload() {
	r := &e.recovery
	videoFails := !r.sustained && r.stall != wire.Reason_FILE_STALLED && e.canSendVideo() && !e.isCaptureStalled()
	if !videoFails || e.paths.find(func(p *path) bool { return p.AnsweredAt > 0 && e.now-p.AnsweredAt < answerTimeout }) == nil {
		r.videoFailingSince = e.now
	}
	e.plane.SetVideoFailing(e.now, e.now-r.videoFailingSince > 2*e.getRoundTrip()+overloadMargin)
}
