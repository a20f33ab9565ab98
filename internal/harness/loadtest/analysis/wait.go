package analysis

import (
	"time"

	"github.com/galewright/galewright/internal/wire"
)

// Waits has the periods in which some peer of a session awaited a signaling node. A period that never got its
// answer ends with its instance.
type Waits struct {
	// Sockets last from an instance's first hello until it next hears a node, over any number of dials.
	Sockets []Period
	// Requests last from a request for an attempt or a path until its final reply, or until a later such request.
	Requests []Period
	// Admissions are the parts of Requests that follow a reply of QUEUED or RETRY_LATER.
	Admissions []Period
}

// periodRecorder collects periods that do not overlap.
type periodRecorder struct {
	periods []Period
	isOpen  bool
}

func (r *periodRecorder) openPeriod(instant time.Duration) {
	if !r.isOpen {
		r.periods, r.isOpen = append(r.periods, Period{Start: instant}), true
	}
}

func (r *periodRecorder) closePeriod(instant time.Duration) {
	if r.isOpen {
		r.periods[len(r.periods)-1].End, r.isOpen = instant, false
	}
}

// FindWaits derives the waits from the recorded signaling messages.
func (s *Session) FindWaits() (waits Waits) {
	for index, instance := range s.Instances {
		var sockets, requests, admissions periodRecorder
		var requestID uint64
		endRequest := func(instant time.Duration) {
			requests.closePeriod(instant)
			admissions.closePeriod(instant)
		}
		for _, message := range s.Signaling {
			if message.Instance != index || message.At >= instance.Measured.End {
				continue
			}
			if message.Sent.GetHello() != nil {
				sockets.openPeriod(message.At)
			} else if message.Received != nil && message.Received.Error == nil {
				sockets.closePeriod(message.At)
			}
			for _, request := range message.Sent.GetRequests() {
				if request.Id > requestID && (request.GetBeginAttempt() != nil || request.GetAddPath() != nil) {
					endRequest(message.At)
					requests.openPeriod(message.At)
					requestID = request.Id
				}
			}
			switch reply := message.Received.GetReply(); {
			case !requests.isOpen || reply.GetRequestId() != requestID:
			case reply.Result.IsFinal():
				endRequest(message.At)
			case reply.Result == wire.Result_QUEUED || reply.Result == wire.Result_RETRY_LATER:
				admissions.openPeriod(message.At)
			}
		}
		sockets.closePeriod(instance.Measured.End)
		endRequest(instance.Measured.End)
		waits.Sockets = append(waits.Sockets, sockets.periods...)
		waits.Requests = append(waits.Requests, requests.periods...)
		waits.Admissions = append(waits.Admissions, admissions.periods...)
	}
	return waits
}
