package sfu

import (
	"cmp"
	"context"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/galewright/galewright/internal/peer/engine"
	"github.com/galewright/galewright/internal/peer/native"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/platform/eventloop"
	"github.com/galewright/galewright/internal/platform/network"
)

// hostDrivers holds the drivers of a real process, one for each CPU. They share the time of one clock.
type hostDrivers struct {
	drivers []*hostDriver
	cancel  context.CancelFunc
	loops   sync.WaitGroup
}

// start starts the event loops. workers counts the goroutines of their legs. The caller calls stop even after an error.
func (h *hostDrivers) start(config *Config, workers *sync.WaitGroup) error {
	var ctx context.Context
	ctx, h.cancel = context.WithCancel(context.Background())
	system := clock.NewSystem()
	for range runtime.GOMAXPROCS(0) {
		poller, err := network.NewPoller()
		if err != nil {
			return err
		}
		loop := eventloop.New(system)
		access := network.NewAccess(cmp.Or[network.Network](config.Network, &network.Host{Poller: poller}), loop)
		h.drivers = append(h.drivers, &hostDriver{Loop: loop, config: config, access: access, workers: workers})
		h.loops.Go(func() {
			defer poller.Close()
			loop.Run(ctx, poller.ReadSockets)
		})
	}
	return nil
}

// findLeastLoaded returns the driver with the fewest legs. It follows a reduction of the process's CPU limit.
func (h *hostDrivers) findLeastLoaded() Driver {
	return slices.MinFunc(h.drivers[:min(len(h.drivers), runtime.GOMAXPROCS(0))],
		func(a, b *hostDriver) int { return cmp.Compare(a.legCount.Load(), b.legCount.Load()) })
}

// stop follows the end of all legs, which need their loops until then.
func (h *hostDrivers) stop() {
	if h.cancel != nil {
		h.cancel()
	}
	h.loops.Wait()
}

// hostDriver is a Driver that runs the sockets, timers and media of its legs on one event loop.
type hostDriver struct {
	*eventloop.Loop
	config   *Config
	access   *network.Access
	workers  *sync.WaitGroup
	legCount atomic.Int64
}

func (d *hostDriver) StartLeg(config native.Config, stopped func(engine.Status, bool)) (Session, error) {
	config.GetTLS, config.Access, config.Clock, config.Loop = d.config.GetPeerTLS, d.access, d.Loop, d.Loop
	if d.config.NewTransport != nil {
		config.Transport = d.config.NewTransport(d.access, d.Loop)
	}
	session, err := native.Connect(context.Background(), config)
	if err != nil {
		return nil, err
	}
	d.legCount.Add(1)
	d.workers.Go(func() {
		<-session.Done()
		d.legCount.Add(-1)
		stopped(session.GetStatus(), session.HasSessionEnded())
	})
	return hostSession{session, d.workers}, nil
}

func (*hostDriver) StartTask(task func()) { go task() }

type hostSession struct {
	*native.Session
	workers *sync.WaitGroup
}

func (s hostSession) BeginClose() {
	s.workers.Go(func() { _ = s.Close() }) // The call has already removed the leg, so nobody can act on an error.
}
