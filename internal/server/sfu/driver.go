package sfu

import (
	"context"
	"sync"
	"time"

	"github.com/galewright/galewright/internal/peer/engine"
	"github.com/galewright/galewright/internal/peer/native"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/platform/network"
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

// hostDriver is the Driver of a real process.
type hostDriver struct {
	clock.Clock
	config  *Config
	access  *network.Access
	workers *sync.WaitGroup
}

func (d hostDriver) StartLeg(config native.Config, stopped func(engine.Status, bool)) (Session, error) {
	config.GetTLS, config.Access, config.Clock = d.config.GetPeerTLS, d.access, d.Clock
	if d.config.NewTransport != nil {
		config.Transport = d.config.NewTransport(d.access, d.Clock)
	}
	session, err := native.Connect(context.Background(), config)
	if err != nil {
		return nil, err
	}
	d.workers.Go(func() {
		<-session.Done()
		stopped(session.GetStatus(), session.HasSessionEnded())
	})
	return hostSession{session, d.workers}, nil
}

func (hostDriver) StartTask(task func()) { go task() }

type hostSession struct {
	*native.Session
	workers *sync.WaitGroup
}

func (s hostSession) BeginClose() {
	s.workers.Go(func() { _ = s.Close() }) // The call has already removed the leg, so nobody can act on an error.
}
