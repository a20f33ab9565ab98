// Package ladder decides when a stalled session leaves the wait step, and for which step.
package ladder

import (
	"time"

	"github.com/galewright/galewright/internal/peer/engine/paths"
	"github.com/galewright/galewright/internal/peer/engine/probe"
	"github.com/galewright/galewright/internal/wire"
)

// Policy chooses recovery steps for one peer. The engine itself detects stalls,
// opens wait attempts, limits the rate of new paths and completes attempts.
type Policy interface {
	// ChooseStep is called at least every 300 ms. It is level-triggered: it should
	// repeat a decision until input.Grant shows the step. It must not retain input.
	ChooseStep(input *Input) Decision
}

// Decision asks for an attempt. The zero value asks for none, and a wait is opened only if no attempt is open.
type Decision struct {
	Step     wire.Step
	Evidence wire.Evidence
	// UsePath is a spare path of the step's kind; 0 creates a path.
	UsePath wire.PathID
}

// Input is what a peer knows. Times are 0 for events that have not happened.
type Input struct {
	Now   time.Duration
	Role  wire.Role
	Grant *wire.Grant
	// Stall is NO_REASON while evidence arrives, sustained or not.
	Stall wire.Reason
	// RoundTrip is that of the best route without queueing, to which QueueDelay adds.
	RoundTrip, QueueDelay time.Duration
	// ReceivedAt is when a packet last arrived on any route.
	ReceivedAt time.Duration
	// HasPictures is true while whole frames arrive, however late.
	HasPictures bool
	// NodeHeardAt is when a signaling node last sent anything.
	NodeHeardAt time.Duration
	// NodeAllowance is what a saturated node may add to the exchange of a new path's descriptions.
	NodeAllowance time.Duration
	// Signaling is the other peer's activity through the signaling nodes.
	Signaling probe.Activity
	// Paths are the open paths, oldest first.
	Paths []paths.Path
}

// FindPath returns the first path for which match is true, or nil.
func (i *Input) FindPath(match func(*paths.Path) bool) *paths.Path {
	for index := range i.Paths {
		if match(&i.Paths[index]) {
			return &i.Paths[index]
		}
	}
	return nil
}

// GetPreferredPath returns the grant's preferred path, or nil if it is gone.
func (i *Input) GetPreferredPath() *paths.Path {
	return i.FindPath(func(path *paths.Path) bool { return path.Id == i.Grant.GetPreferredPath() })
}
