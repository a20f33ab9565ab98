// Package ladder decides when a stalled session leaves the wait step, and for which step.
package ladder

import (
	"time"

	"github.com/galewright/galewright/internal/peer/engine/probe"
	"github.com/galewright/galewright/internal/wire"
)

// Policy chooses recovery steps for one peer. The engine itself detects stalls,
// opens wait attempts, probes paths and completes attempts.
type Policy interface {
	// ChooseStep is called at least every 500 ms, and every 100 ms early in a
	// stall. It is level-triggered: it should repeat a decision until
	// situation.Grant shows the step. It must not retain situation.
	ChooseStep(situation *Situation) Decision
}

// Decision asks for an attempt. The zero value asks for none.
type Decision struct {
	Step     wire.Step
	Evidence wire.Evidence
	// UsePath is a spare path of the step's kind; 0 creates a path.
	UsePath wire.PathID
}

// Situation is what a peer knows. Times are 0 for events that have not happened.
type Situation struct {
	Now   time.Duration
	Role  wire.Role
	Grant *wire.Grant
	// Recovering is true from a stall until evidence is sustained again.
	Recovering bool
	// Stall is NO_REASON while evidence arrives, sustained or not.
	Stall wire.Reason
	// RoundTrip is the round trip between the peers without queueing.
	RoundTrip time.Duration
	// LateFrameAt is when a complete frame last arrived too late to be fresh.
	LateFrameAt time.Duration
	// NodeHeardAt is when a signaling node last sent anything.
	NodeHeardAt time.Duration
	// Signaling is the other peer's activity through the signaling nodes.
	Signaling probe.Activity
	// Paths are the granted paths that have not failed.
	Paths []Path
}

// Path is the state of one granted path.
type Path struct {
	*wire.Path
	*probe.Tracker
	// Connected is true once setup has finished, even if the path is now silent.
	Connected   bool
	ConnectedAt time.Duration
}

// FindPath returns the first path for which match is true, or nil.
func (s *Situation) FindPath(match func(*Path) bool) *Path {
	for index := range s.Paths {
		if match(&s.Paths[index]) {
			return &s.Paths[index]
		}
	}
	return nil
}

// hasJustConnected is true until the first probes are due on a new path.
func (s *Situation) hasJustConnected(path *Path) bool {
	return path.Connected && s.Now < path.ConnectedAt+s.RoundTrip+signalingLead
}

// isAnswering is true if probes or a recent handshake have crossed path in both directions.
func (s *Situation) isAnswering(path *Path) bool {
	return path.IsWorking(s.Now) || s.hasJustConnected(path)
}

// GetPreferredPath returns the grant's preferred path, or nil if it is gone.
func (s *Situation) GetPreferredPath() *Path {
	return s.FindPath(func(path *Path) bool { return path.Id == s.Grant.GetPreferredPath() })
}
