// Package check judges one session's history against the seven invariants of
// docs/scenarios.md. It shares the wire types with the product, but no logic of
// the engine or the registry.
package check

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/harness/loadtest/analysis"
	"github.com/galewright/galewright/internal/platform/clock"
)

// Invariant is one of the properties that hold in every scenario.
type Invariant struct {
	ID      int
	Summary string
	rules   []func(*checker)
}

// Invariants lists the invariants by ID.
var Invariants = []Invariant{
	{1, "saved ranges are durable, committed and stay saved", []func(*checker){
		(*checker).checkSavedRanges, (*checker).checkUploadsAreKept, (*checker).checkRecordingIsComplete,
	}},
	{2, "a transfer ends byte-identical or explicitly failed, with one writer", []func(*checker){
		(*checker).checkTransfers, (*checker).checkSegmentOwners, (*checker).checkDeliveryCount,
	}},
	{3, "one attempt, one side effect, one outcome; older epochs are rejected", []func(*checker){
		(*checker).checkGrants, (*checker).checkOutcomes, (*checker).checkPathOpens, (*checker).checkFencing,
		(*checker).checkLinearizability, (*checker).checkTicketPaths,
	}},
	{4, "recovered only on fresh evidence under the attempt's epoch", []func(*checker){(*checker).checkRecoveryEvidence}},
	{5, "not healthy 2 s into a stall, degraded after 15 s", []func(*checker){
		(*checker).checkStallStatuses, (*checker).checkRecordedFreezes,
	}},
	{6, "a join or rejoin is granted, queued or refused with a retry-after",
		[]func(*checker){(*checker).checkJoinReplies}},
	{7, "only a user action reverses a user action", []func(*checker){
		(*checker).checkSettings, (*checker).checkPausedVideo, (*checker).checkLeave, (*checker).checkTransferChoices,
		(*checker).checkImposedStops, (*checker).checkMutedSpeech,
		(*checker).checkForwardedMedia, (*checker).checkForwardedPause, (*checker).checkRemoval, (*checker).checkRecordedChoices,
	}},
}

// Violation is one observed breach of an invariant.
type Violation struct {
	Invariant int           `json:"invariant"`
	Session   string        `json:"session"`
	At        time.Duration `json:"at_ns"`
	Message   string        `json:"message"`
}

// String returns the violation as one line.
func (v Violation) String() string {
	return fmt.Sprintf("invariant %d, session %s, %s: %s", v.Invariant, v.Session, formatInstant(v.At), v.Message)
}

type checker struct {
	*analysis.Session
	// invariant is the ID of the invariant whose rule is running.
	invariant  int
	violations []Violation
}

// FindViolations returns a session's violations, ordered by invariant and time.
func FindViolations(session *analysis.Session) []Violation {
	c := &checker{Session: session}
	for _, invariant := range Invariants {
		c.invariant = invariant.ID
		for _, checkRule := range invariant.rules {
			checkRule(c)
		}
	}
	slices.SortFunc(c.violations, func(a, b Violation) int {
		return cmp.Or(cmp.Compare(a.Invariant, b.Invariant), cmp.Compare(a.At, b.At), cmp.Compare(a.Message, b.Message))
	})
	return c.violations
}

func (c *checker) reportf(instant time.Duration, format string, arguments ...any) {
	if instant == clock.Never {
		instant = c.Run.Duration
	}
	c.violations = append(c.violations, Violation{c.invariant, c.ID, instant, fmt.Sprintf(format, arguments...)})
}

// reportTimesf reports the first period of times, if there is one, as a violation by an instance.
func (c *checker) reportTimesf(instance int, times analysis.Times, format string, arguments ...any) {
	if len(times) > 0 {
		c.reportf(times[0].Start, "until %s, %s %s",
			formatInstant(times[0].End), c.FormatInstance(instance), fmt.Sprintf(format, arguments...))
	}
}

func formatInstant(instant time.Duration) string {
	if instant == clock.Never {
		return "the end of the run"
	}
	return fmt.Sprintf("%.3f s", instant.Seconds())
}
