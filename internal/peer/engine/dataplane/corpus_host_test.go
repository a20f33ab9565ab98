package dataplane_test

import "time"

// busyHost models a processor that other work takes at times. Its peers then handle their packets and timers late, and
// all at once. A nil busyHost delays nothing.
type busyHost struct {
	*simulation
	pending  []func()
	isPaused bool
}

// hostLoad describes the pauses of a busyHost. Both times are the means of exponential distributions.
type hostLoad struct{ pauseTime, runTime time.Duration }

func (s *simulation) startBusyHost(load hostLoad) *busyHost {
	if load.pauseTime == 0 {
		return nil
	}
	host := &busyHost{simulation: s}
	host.scheduleSwitch(load)
	return host
}

func (h *busyHost) scheduleSwitch(load hostLoad) {
	meanTime := load.runTime
	if h.isPaused {
		meanTime = load.pauseTime
	}
	h.Schedule(time.Duration(h.Random.ExpFloat64()*float64(meanTime)), func() {
		h.isPaused = !h.isPaused
		for _, handle := range h.pending {
			handle()
		}
		h.pending = nil
		h.scheduleSwitch(load)
	})
}

// wrapHandler returns a function that runs handle as soon as the host is not paused.
func (h *busyHost) wrapHandler(handle func()) func() {
	if h == nil {
		return handle
	}
	return func() {
		if h.isPaused {
			h.pending = append(h.pending, handle)
		} else {
			handle()
		}
	}
}
