package sfu

import (
	"time"

	"github.com/galewright/galewright/internal/peer/engine"
	"github.com/galewright/galewright/internal/peer/native"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/wire"
)

// Driver runs the timers and the legs of a [Server]. Calls have no other goroutine, clock or socket, so they also run on virtual time.
type Driver interface {
	clock.Clock
	// StartLeg starts a session, and later calls stopped once. hasEnded is true if the registry has ended the session.
	// No callback runs inside a method of the driver or of a session.
	StartLeg(config native.Config, stopped func(status engine.Status, hasEnded bool)) (Session, error)
	// StartTask later runs task, which may wait for the bucket.
	StartTask(task func())
}

// Session is the part of a [native.Session] that a leg uses.
type Session interface {
	ReadLeg(read func(now time.Duration, leg *engine.Leg))
	UpdateLeg(update func(now time.Duration, leg *engine.Leg))
	SendMessage(message wire.Message) error
	// BeginClose closes the instance without waiting for its callbacks.
	BeginClose()
}
