package native

import (
	"sync"
	"time"
)

const (
	// diskPollInterval separates the checks of a call that has not returned.
	diskPollInterval = 250 * time.Millisecond
	// diskSuspensionGap between two checks shows that the process, and so its calls, did not run.
	diskSuspensionGap = 5 * time.Second
)

// diskMonitor lets callers stop waiting for a disk that answers none of its pending calls.
type diskMonitor struct {
	mutex                sync.Mutex
	pendingCount         int
	answeredAt, polledAt time.Time
}

// runCall reports whether call has returned. It stops waiting once shouldAbandon is true for the time since the
// disk's last answer. An abandoned call keeps running, or has not started if other calls were already blocked.
func (m *diskMonitor) runCall(call func(), shouldAbandon func(blockedTime time.Duration) bool) bool {
	if shouldAbandon(m.measureBlockedTime()) {
		return false
	}
	m.mutex.Lock()
	m.pendingCount++
	m.mutex.Unlock()
	returned := make(chan struct{})
	go func() {
		defer close(returned)
		call()
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.pendingCount, m.answeredAt = m.pendingCount-1, time.Now()
	}()
	for {
		select {
		case <-returned:
			return true
		case <-time.After(diskPollInterval):
			if shouldAbandon(m.measureBlockedTime()) {
				return false
			}
		}
	}
}

// recordProgress follows a step of a pending call.
func (m *diskMonitor) recordProgress() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.answeredAt = time.Now()
}

func (m *diskMonitor) measureBlockedTime() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := time.Now()
	if m.pendingCount == 0 || now.Sub(m.polledAt) > diskSuspensionGap {
		m.answeredAt = now
	}
	m.polledAt = now
	return now.Sub(m.answeredAt)
}
