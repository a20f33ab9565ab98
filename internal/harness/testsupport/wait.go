// Package testsupport holds the helpers that tests on real time and real sockets share.
package testsupport

import (
	"testing"
	"time"
)

// Timeout bounds a wait for an event in the test's own process. Only a failing test reaches it.
const Timeout = 20 * time.Second

// Poller waits for conditions. Unlike require.Eventually, it evaluates them on the
// test's goroutine, so they may fail the test.
type Poller struct{ Timeout, Interval time.Duration }

// WaitUntil fails the test if condition is still false after p.Timeout.
func (p Poller) WaitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(p.Timeout); !condition(); time.Sleep(p.Interval) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout after %s waiting until %s", p.Timeout, description)
		}
	}
}

// WaitUntil polls a cheap condition for up to [Timeout].
func WaitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	Poller{Timeout: Timeout, Interval: 2 * time.Millisecond}.WaitUntil(t, description, condition)
}
