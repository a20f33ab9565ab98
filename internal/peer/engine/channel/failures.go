package channel

import (
	"cmp"
	"slices"
	"strings"
	"time"
)

const (
	// failureLifetime is how long a cause that does not recur stays in the text.
	failureLifetime = 30 * time.Second
	maxFailureCount = 4
)

// failureLog names each distinct cause once, with the first node that showed it. The text
// therefore stays the same while dials keep failing, and one node's cause hides no other's.
type failureLog struct {
	failures []failure
	text     string
}

type failure struct {
	nodeURL, cause string
	seenAt         time.Duration
}

func (l *failureLog) addCause(now time.Duration, nodeURL, cause string) {
	cause = cmp.Or(cause, "connection failed")
	l.failures = slices.DeleteFunc(l.failures, func(f failure) bool { return now-f.seenAt >= failureLifetime })
	if index := slices.IndexFunc(l.failures, func(f failure) bool { return f.cause == cause }); index >= 0 {
		l.failures[index].seenAt = now
	} else if len(l.failures) < maxFailureCount {
		l.failures = append(l.failures, failure{nodeURL: nodeURL, cause: cause, seenAt: now})
	}
	var parts []string
	for _, f := range l.failures {
		parts = append(parts, "signaling node "+f.nodeURL+": "+f.cause)
	}
	l.text = strings.Join(parts, "; ")
}
