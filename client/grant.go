package client

import "github.com/galewright/galewright/internal/wire"

// Epoch is the authority under which a peer acts. Each recovery attempt has a higher one.
type Epoch uint64

// Grant is the newest recovery attempt and the live paths. It serves diagnosis; show users the Status.
type Grant struct {
	// Version orders grants.
	Version uint64
	// Epoch is 0 until the first join is admitted.
	Epoch   uint64
	Step    Step
	Outcome Outcome
	// Reason is why the attempt began.
	Reason Reason
	Paths  []GrantedPath
	// ActivePath is the ID of the path that carried the most recent recovery, or 0.
	ActivePath uint32
}

// GrantedPath is a path that the registry has granted.
type GrantedPath struct {
	ID   uint32
	Kind PathKind
	// InUse is false for a standby.
	InUse bool
	// Retired is true if the path's relay is draining, dead or restarted.
	Retired bool
}

func exportGrant(grant *wire.Grant) *Grant {
	return &Grant{
		Version: grant.Version, Epoch: grant.Epoch, ActivePath: grant.ActivePath,
		Step: Step(grant.Step), Outcome: Outcome(grant.Outcome), Reason: Reason(grant.Reason),
		Paths: convertSlice(grant.Paths, func(path *wire.Path) GrantedPath {
			return GrantedPath{ID: path.Id, Kind: PathKind(path.Kind), InUse: path.InUse, Retired: path.Retired}
		}),
	}
}

// Step is what a recovery attempt does.
type Step int32

// The steps, in the order in which they are tried. The first join is also a StepRejoin.
const (
	StepWait          = Step(wire.Step_WAIT)
	StepPathRestart   = Step(wire.Step_PATH_RESTART)
	StepRelayFallback = Step(wire.Step_RELAY_FALLBACK)
	StepRejoin        = Step(wire.Step_REJOIN)
)

func (s Step) String() string { return wire.Step(s).String() }

// Outcome is the state of a recovery attempt.
type Outcome int32

// Values of Grant.Outcome. Only OutcomeOpen can change.
const (
	OutcomeOpen       = Outcome(wire.Outcome_OPEN)
	OutcomeRecovered  = Outcome(wire.Outcome_RECOVERED)
	OutcomeTimedOut   = Outcome(wire.Outcome_TIMED_OUT)
	OutcomeFailed     = Outcome(wire.Outcome_FAILED)
	OutcomeSuperseded = Outcome(wire.Outcome_SUPERSEDED)
	OutcomeCancelled  = Outcome(wire.Outcome_CANCELLED)
)

func (o Outcome) String() string { return wire.Outcome(o).String() }
