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
	inject func(sim *simulator, target *peer) (undo func())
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
func (sim *simulator) injectRandomFaults() {
	duration := min(sim.drawLogUniform(minFaultPhase, maxFaultPhase), sim.drawLogUniform(minFaultPhase, maxFaultPhase))
	sim.faults = faultInjector{endAt: sim.Now() + duration, triggerRatio: drawElement(sim, 0, 0.05, 0.2)}
	for _, index := range sim.Random.Perm(len(faultKinds))[:drawElement(sim, 2, 4, 8, len(faultKinds))] {
		sim.faults.kinds = append(sim.faults.kinds, faultKinds[index])
	}
	for _, s := range sim.sessions {
		for range 2 + sim.Random.IntN(10) {
			sim.Schedule(sim.DrawDuration(duration), func() { sim.injectRandomFault(s) })
		}
		for range sim.Random.IntN(16) {
			sim.Schedule(sim.DrawDuration(duration), func() { sim.injectUserAction(s) })
		}
	}
	sim.RunFor(duration)
}

// triggerFault follows a change of protocol state, when a fault is most likely to cause a race.
func (sim *simulator) triggerFault(s *session) {
	if sim.drawBool(sim.faults.triggerRatio) {
		inject := drawElement(sim, sim.injectRandomFault, sim.injectRandomFault, sim.injectUserAction)
		sim.Schedule(sim.drawLogUniform(timerResolution, maxTriggerDelay), func() { inject(s) })
	}
}

func (sim *simulator) injectUserAction(s *session) {
	if running := drawElement(sim, s.field, s.expert).getRunningInstance(); running != nil &&
		sim.Now() < sim.faults.endAt {
		running.performRandomAction()
	}
}

func (sim *simulator) injectRandomFault(s *session) {
	if sim.Now() >= sim.faults.endAt {
		return
	}
	kind, startedAt := drawElement(sim, sim.faults.kinds...), sim.Now()
	sim.result.Coverage["fault "+kind.name]++
	sim.logf("FAULT", "%s", kind.name)
	if undo := kind.inject(sim, drawElement(sim, s.field, s.expert)); undo != nil {
		sim.Schedule(sim.drawFaultDuration(), func() {
			sim.logf("FAULT ENDS", "%s of %.3f", kind.name, startedAt.Seconds())
			undo()
		})
	}
}

func (sim *simulator) drawFaultDuration() time.Duration {
	return min(sim.drawLogUniform(minFaultDuration, maxFaultPhase), sim.faults.endAt-sim.Now())
}
