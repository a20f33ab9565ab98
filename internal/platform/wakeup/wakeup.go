// Package wakeup tells a goroutine that it has work.
package wakeup

// Signal is a channel from which one goroutine receives. Notifications coalesce,
// so a busy goroutine handles its work in batches.
type Signal chan struct{}

// NewSignal returns a Signal with no notification pending.
func NewSignal() Signal { return make(Signal, 1) }

// Notify makes a receive from s ready. It does not block.
func (s Signal) Notify() {
	select {
	case s <- struct{}{}:
	default:
	}
}
