package check

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/harness/loadtest/analysis"
	"github.com/galewright/galewright/internal/harness/loadtest/history"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/wire"
)

// maxOpenAttemptAge is the age up to which an attempt may be open at the end of a run.
const maxOpenAttemptAge = 60 * time.Second

// sideEffects lists the kinds of the paths that each step may put in use, one of each.
var sideEffects = map[wire.Step][]wire.PathKind{
	wire.Step_PATH_RESTART:   {wire.PathKind_DIRECT},
	wire.Step_RELAY_FALLBACK: {wire.PathKind_RELAY},
	wire.Step_REJOIN:         {wire.PathKind_DIRECT, wire.PathKind_RELAY},
}

// checkGrants requires the grants that anyone received to form one sequence.
func (c *checker) checkGrants() {
	updates := slices.DeleteFunc(slices.Clone(c.Updates), func(update analysis.Update) bool { return update.Grant == nil })
	slices.SortStableFunc(updates, func(a, b analysis.Update) int { return cmp.Compare(a.Grant.Version, b.Grant.Version) })
	listedPaths := map[uint32]bool{}
	for index := 1; index < len(updates); index++ {
		older, newer := updates[index-1], updates[index]
		for _, path := range older.Grant.Paths {
			listedPaths[path.GetId()] = true
		}
		if problem := cmp.Or(findAttemptConflict(older.Grant, newer.Grant),
			findPathConflict(older.Grant, newer.Grant, listedPaths)); problem != "" {
			c.reportf(max(older.At, newer.At), "%s: {%s} at %s, then {%s} at %s", problem,
				analysis.FormatGrant(older.Grant), formatInstant(older.At), analysis.FormatGrant(newer.Grant),
				formatInstant(newer.At))
		}
	}
}

func findAttemptConflict(older, newer *wire.Grant) string {
	sameInstances := older.FieldGeneration == newer.FieldGeneration && older.ExpertGeneration == newer.ExpertGeneration
	switch {
	case older.Version == newer.Version && !older.EqualVT(newer):
		return "two grants have one version"
	case newer.Epoch < older.Epoch:
		return "the epoch decreased"
	case newer.Epoch == older.Epoch && newer.Step != older.Step:
		return "two attempts have one epoch"
	case newer.Epoch == older.Epoch && older.Outcome != wire.Outcome_OPEN && newer.Outcome != older.Outcome:
		return "a terminal state changed"
	case newer.Epoch > older.Epoch && newer.Step == wire.Step_REJOIN &&
		newer.Evidence == wire.Evidence_NEW_INSTANCE && sameInstances:
		return "the same instances were admitted twice"
	}
	return ""
}

// findPathConflict checks side effects. listedPaths has the paths of all grants before newer.
func findPathConflict(older, newer *wire.Grant, listedPaths map[uint32]bool) string {
	var allowedKinds []wire.PathKind
	if newer.Epoch > older.Epoch {
		allowedKinds = slices.Clone(sideEffects[newer.Step])
	}
	for _, path := range newer.Paths {
		previous := older.FindPath(wire.PathID(path.GetId()))
		if previous == nil && listedPaths[path.GetId()] {
			return fmt.Sprintf("the closed path %d was revived", path.GetId())
		}
		// An unobserved attempt in between may have put the path in use.
		if !path.GetInUse() || previous.GetInUse() || newer.Epoch > older.Epoch+1 {
			continue
		}
		index := slices.Index(allowedKinds, path.Kind)
		if index < 0 {
			return fmt.Sprintf("putting path %d in use is an extra side effect", path.Id)
		}
		allowedKinds = slices.Delete(allowedKinds, index, index+1)
	}
	return ""
}

// checkOutcomes compares what peers saw of each attempt with the registry's own history.
func (c *checker) checkOutcomes() {
	if len(c.Attempts) == 0 {
		return
	}
	newest := c.Attempts[len(c.Attempts)-1]
	if newest.Outcome == wire.Outcome_OPEN && newest.SeenAt < c.Run.Duration-maxOpenAttemptAge {
		c.reportf(clock.Never, "the %v attempt of epoch %d, open since %s, has no terminal state",
			newest.Step, newest.Epoch, formatInstant(newest.SeenAt))
	}
	if c.Registry == nil {
		return
	}
	hasEnded := slices.ContainsFunc(c.Updates, func(update analysis.Update) bool {
		return update.EndReason != wire.Reason_NO_REASON
	})
	if c.Registry.State == nil && !hasEnded {
		c.reportf(clock.Never, "the registry has lost the session, which had epoch %d at %s and did not end",
			newest.Epoch, formatInstant(newest.SeenAt))
	}
	for _, final := range c.Registry.Attempts {
		if final.Outcome == wire.Outcome_OPEN && final.Epoch < c.Registry.Attempts[len(c.Registry.Attempts)-1].Epoch {
			c.reportf(clock.Never, "two attempts are active: that of epoch %d is still open at epoch %d",
				final.Epoch, newest.Epoch)
		}
		// A peer may have seen the end of the newest attempt after the final read.
		seen := c.findAttempt(final.Epoch)
		if seen.Step != final.Step || seen.Outcome != final.Outcome && final.Outcome != wire.Outcome_OPEN {
			c.reportf(clock.Never, "epoch %d was %v %v at %s and is %v %v in the registry's history",
				final.Epoch, seen.Step, seen.Outcome, formatInstant(seen.EndSeenAt), final.Step, final.Outcome)
		}
	}
}

// findAttempt returns the zero value if the epoch was never observed.
func (c *checker) findAttempt(epoch wire.Epoch) analysis.Attempt {
	index, found := slices.BinarySearchFunc(c.Attempts, epoch, func(attempt analysis.Attempt, target wire.Epoch) int {
		return cmp.Compare(attempt.Epoch, target)
	})
	if !found {
		return analysis.Attempt{}
	}
	return c.Attempts[index]
}

// checkPathOpens requires each path that a peer opens to be granted or from a ticket, and opened once.
func (c *checker) checkPathOpens() {
	type pathKey struct {
		instance int
		path     wire.PathID
	}
	openedAt := map[pathKey]time.Duration{}
	for _, event := range c.Events {
		if event.Kind != history.PathOpened {
			continue
		}
		key := pathKey{event.Instance, event.Path}
		if first, found := openedAt[key]; found {
			c.reportf(event.At, "%s repeated a side effect: it had opened path %d at %s",
				c.FormatInstance(event.Instance), event.Path, formatInstant(first))
		}
		openedAt[key] = event.At
		if !event.Path.IsFromTicket() && !slices.ContainsFunc(c.Updates, func(update analysis.Update) bool {
			return update.At <= event.At && update.Grant.FindPath(event.Path) != nil
		}) {
			c.reportf(event.At, "%s opened path %d, which no grant had listed", c.FormatInstance(event.Instance), event.Path)
		}
	}
}
