package native

import (
	"time"

	"github.com/galewright/galewright/internal/peer/engine"
)

// ReadLeg calls read with the engine.Leg of a session whose Config.IsSFU is set. read must cause no output.
func (s *Session) ReadLeg(read func(now time.Duration, leg *engine.Leg)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	read(s.getTime(), s.leg)
}

// UpdateLeg is ReadLeg for a function that may cause output.
func (s *Session) UpdateLeg(update func(now time.Duration, leg *engine.Leg)) {
	s.handleMediaEvent(func(now time.Duration) { update(now, s.leg) })
}

// HasSessionEnded reports whether the registry has ended the session, so that no instance can resume it.
func (s *Session) HasSessionEnded() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.engine.HasSessionEnded()
}
