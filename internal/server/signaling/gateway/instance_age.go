package gateway

import (
	"time"

	"github.com/galewright/galewright/internal/wire"
)

// maxInstanceAgeMs keeps the arithmetic on an instance's age from overflowing. It is 34 years.
const maxInstanceAgeMs = 1 << 40

// instanceStart is when the socket's instance started. A leader asks for it only if it needs it.
type instanceStart struct {
	// clockMs is on the socket's clock. It is nil until the peer has sent it.
	clockMs     *int64
	isRequested bool
}

func (s *Socket) recordInstanceStart(message *wire.ClientMessage, now time.Time) {
	if message.InstanceStartedAtMs != nil {
		s.start.clockMs = new(min(max(*message.InstanceStartedAtMs, -maxInstanceAgeMs), s.getClockMs(now)))
		s.forwardInstanceStart(now)
	}
}

func (s *Socket) forwardInstanceStart(now time.Time) {
	if s.start.isRequested && s.start.clockMs != nil {
		s.start.isRequested = false
		// The leader has discarded the requests of an instance that it has not registered.
		var requests []*pendingRequest
		if !s.isAttached {
			requests = s.pending
		}
		s.gateway.enqueueForward(s.route.leader, s.buildForward(now, requests))
		s.flushForwards()
	}
}

// getInstanceAgeMs returns nodewire.Forward.InstanceAgeMs.
func (s *Socket) getInstanceAgeMs(now time.Time) *int64 {
	if s.start.clockMs == nil {
		return nil
	}
	return new(s.getClockMs(now) - *s.start.clockMs)
}
