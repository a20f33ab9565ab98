package native

import "time"

// EventLoop runs the frequent work of many sessions on one goroutine, in rounds.
type EventLoop interface {
	// Post runs task after the events that the round has already received. It does not block.
	Post(task func())
}

// roundState defers the engine's Advance to the end of a round. The session's mutex protects isPosted.
type roundState struct {
	isPosted bool
	// advance is kept because evaluating a method value allocates.
	advance func()
}

// handleMediaEvent is handleEvent for the frequent events whose caller does not depend on the resulting commands.
func (s *Session) handleMediaEvent(event func(now time.Duration)) {
	if s.config.Loop == nil {
		s.handleEvent(event)
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if event(s.getTime()); !s.rounds.isPosted {
		s.rounds.isPosted = true
		s.config.Loop.Post(s.rounds.advance)
	}
}

func (s *Session) advanceAfterEvents() {
	s.mutex.Lock()
	s.rounds.isPosted = false
	now := s.getTime()
	var deadline time.Duration
	var isDone bool
	if s.leg != nil {
		deadline, isDone = s.leg.AdvanceMedia(now)
	}
	if !isDone {
		deadline = s.engine.Advance(now)
	}
	s.finishAdvanceAndUnlock(now, deadline)
}
