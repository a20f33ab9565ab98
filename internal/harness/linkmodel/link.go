package linkmodel

import (
	"time"

	"github.com/galewright/galewright/internal/harness/virtualtime"
)

// Link is one direction of a link on virtual time. Its packets are callbacks.
type Link struct {
	scheduler *virtualtime.Scheduler
	pipe      *Pipe[func()]
}

// NewLink returns a link that takes its time and randomness from scheduler.
func NewLink(scheduler *virtualtime.Scheduler, properties Properties) *Link {
	pipe := NewPipe(scheduler, scheduler.Random, func(_ time.Duration, arrive func()) { arrive() })
	pipe.SetProperties(scheduler.Now(), properties)
	return &Link{scheduler, pipe}
}

// GetProperties returns the current properties.
func (l *Link) GetProperties() Properties { return l.pipe.properties }

// ChangeProperties applies change from now on.
func (l *Link) ChangeProperties(change func(*Properties)) {
	properties := l.pipe.properties
	change(&properties)
	l.pipe.SetProperties(l.scheduler.Now(), properties)
}

// SetDown blocks all packets, or none.
func (l *Link) SetDown(isDown bool) {
	l.ChangeProperties(func(properties *Properties) {
		if properties.Blocked = 0; isDown {
			properties.Blocked = AllClasses
		}
	})
}

// SendPacket calls arrive once for each copy that crosses the link. size includes all headers.
func (l *Link) SendPacket(size int, arrive func()) { l.SendInClass(AllClasses, size, arrive) }

// SendInClass is SendPacket for a packet that only a block of class drops. It reports
// false if the packet is dropped at once.
func (l *Link) SendInClass(class Class, size int, arrive func()) bool {
	now := l.scheduler.Now()
	verdict := l.pipe.AdmitPacket(now, size, class)
	for range verdict.DelayedCount {
		l.pipe.EnqueuePacket(now, arrive, class, l.pipe.DrawExtraDelay())
	}
	if verdict.InOrder {
		l.pipe.EnqueuePacket(now, arrive, class, 0)
	}
	return verdict != Verdict{}
}

// GetQueueDelay returns the time until the queue is empty.
func (l *Link) GetQueueDelay() time.Duration {
	return l.pipe.getEmptyInstant(l.scheduler.Now()) - l.scheduler.Now()
}

// GetCounters returns the totals since the link was created.
func (l *Link) GetCounters() Counters { return l.pipe.Counters }
