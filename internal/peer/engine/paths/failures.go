package paths

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/galewright/galewright/internal/peer/transport"
)

// maxFailureCount covers three relay protocols and a direct route on each of three uplinks.
const maxFailureCount = 12

// Failures remembers the newest cause for each route and path that could not be opened.
type Failures struct {
	entries []failure
}

type failure struct{ subject, cause string }

// RecordRouteFailure records why a route could not be opened.
func (f *Failures) RecordRouteFailure(route transport.RouteFailure) {
	uplink := cmp.Or(route.Uplink, "the default uplink")
	f.addFailure(failure{fmt.Sprintf("%s from %s to %s", route.Protocol, uplink, route.Remote), route.Cause})
}

// RecordRelayRefusal records why a relay has refused the ticket or its path.
func (f *Failures) RecordRelayRefusal(relayID, cause string) {
	f.addFailure(failure{"ticket at " + relayID, cause})
}

// RecordPathFailure records why a path ended.
func (f *Failures) RecordPathFailure(cause string) { f.addFailure(failure{"path", cause}) }

func (f *Failures) addFailure(added failure) {
	index := slices.IndexFunc(f.entries, func(entry failure) bool { return entry.subject == added.subject })
	if index >= 0 {
		f.entries[index] = added
	} else {
		f.entries = append(f.entries[max(len(f.entries)+1-maxFailureCount, 0):], added)
	}
}

// Clear forgets all failures.
func (f *Failures) Clear() { f.entries = nil }

// String lists the failures, oldest first.
func (f *Failures) String() string {
	lines := make([]string, len(f.entries))
	for index, entry := range f.entries {
		lines[index] = entry.subject + ": " + entry.cause
	}
	return strings.Join(lines, "; ")
}
