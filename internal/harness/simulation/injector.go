package simulation

import (
	"slices"
	"time"
)

const (
	// The fault phase lasts from minFaultPhase to maxFaultPhase, and most are short. The longest exceeds
	// every timeout of paths (15 s), attempts (30 s) and sockets (45 s).
	minFaultPhase, maxFaultPhase = 4 * time.Second, 60 * time.Second
	minFaultDuration             = 100 * time.Millisecond
	// maxTriggerDelay is how soon after a change of protocol state a triggered fault starts.
	maxTriggerDelay = 500 * time.Millisecond
)

// faultSet holds the active faults of one component, which may overlap.
type faultSet[Fault any] []*Fault

func (s *faultSet[Fault]) addFault(fault Fault) (undo func()) {
	*s = append(*s, &fault)
	return func() { *s = slices.DeleteFunc(*s, func(other *Fault) bool { return other == &fault }) }
}

// faultKind is one kind of fault. inject affects target or a random server, and
// returns the function that ends the fault, or nil.
type faultKind struct {
	name   string
	inject func(w *world, target *peer) (undo func())
}

// faultInjector is the state of the fault phase.
type faultInjector struct {
	// kinds is a random subset of faultKinds. Runs with few kinds reach states that
	// the other kinds would interrupt.
	kinds []faultKind
	endAt time.Duration
	// triggerRatio is the probability that a change of protocol state is followed by a fault or a user action.
	triggerRatio float64
}

// injectRandomFaults runs the fault phase, in which users act too.
func (w *world) injectRandomFaults() {
	duration := min(w.drawLogUniform(minFaultPhase, maxFaultPhase), w.drawLogUniform(minFaultPhase, maxFaultPhase))
	w.faults = faultInjector{endAt: w.Now() + duration, triggerRatio: drawElement(w, 0, 0.05, 0.2)}
	for _, index := range w.Random.Perm(len(faultKinds))[:drawElement(w, 2, 4, 8, len(faultKinds))] {
		w.faults.kinds = append(w.faults.kinds, faultKinds[index])
	}
	for _, s := range w.sessions {
		for range 2 + w.Random.IntN(10) {
			w.Schedule(w.DrawDuration(duration), func() { w.injectRandomFault(s) })
		}
		for range w.Random.IntN(12) {
			w.Schedule(w.DrawDuration(duration), func() { w.injectUserAction(s) })
		}
	}
	w.RunFor(duration)
}

// triggerFault follows a change of protocol state, when a fault is most likely to cause a race.
func (w *world) triggerFault(s *session) {
	if w.drawBool(w.faults.triggerRatio) {
		inject := drawElement(w, w.injectRandomFault, w.injectRandomFault, w.injectUserAction)
		w.Schedule(w.drawLogUniform(timerResolution, maxTriggerDelay), func() { inject(s) })
	}
}

func (w *world) injectUserAction(s *session) {
	if running := drawElement(w, s.field, s.expert).getRunningInstance(); running != nil && w.Now() < w.faults.endAt {
		running.performRandomAction()
	}
}

func (w *world) injectRandomFault(s *session) {
	if w.Now() >= w.faults.endAt {
		return
	}
	kind, startedAt := drawElement(w, w.faults.kinds...), w.Now()
	w.result.Coverage["fault "+kind.name]++
	w.logf("FAULT", "%s", kind.name)
	if undo := kind.inject(w, drawElement(w, s.field, s.expert)); undo != nil {
		w.Schedule(w.drawFaultDuration(), func() {
			w.logf("FAULT ENDS", "%s of %.3f", kind.name, startedAt.Seconds())
			undo()
		})
	}
}

func (w *world) drawFaultDuration() time.Duration {
	return min(w.drawLogUniform(minFaultDuration, maxFaultPhase), w.faults.endAt-w.Now())
}
