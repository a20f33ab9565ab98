package replication

import (
	"sync"
	"time"

	"github.com/galewright/galewright/internal/server/mesh"
	"github.com/galewright/galewright/internal/server/replication/core"
)

const (
	// keepaliveInterval is the time without a tick after which keepalives are sent, and their period.
	// With the preceding heartbeat interval, it is below a follower's lease.
	keepaliveInterval = 40 * time.Millisecond
	// maxKeepaliveDuration is the time without a tick after which they stop, so that a blocked
	// node goroutine loses its leaderships. Only an overloaded node has longer gaps.
	maxKeepaliveDuration = time.Second
)

// keepaliveSender replaces the heartbeats of a busy node goroutine. On a single thread, a step of 50 ms
// of CPU time, such as a snapshot, lasts longer than an election; see journal/signaling-saturation.md.
type keepaliveSender struct {
	mesh  *mesh.Mesh
	timer *time.Timer

	// mutex protects the fields below. It is held while sending, so that no keepalive follows a newer announcement.
	mutex      sync.Mutex
	tickedAt   time.Time
	keepalives map[NodeID]core.Keepalive
}

func newKeepaliveSender(network *mesh.Mesh) *keepaliveSender {
	s := &keepaliveSender{mesh: network, keepalives: map[NodeID]core.Keepalive{}}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.timer = time.AfterFunc(keepaliveInterval, s.sendKeepalives)
	return s
}

// recordTick postpones the keepalives.
func (s *keepaliveSender) recordTick() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.tickedAt = time.Now()
	s.timer.Reset(keepaliveInterval)
}

// replaceKeepalives must precede the sending of the same [core.Output]'s packets.
func (s *keepaliveSender) replaceKeepalives(output core.Output) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if output.HasAllKeepalives {
		clear(s.keepalives)
	}
	for _, keepalive := range output.Keepalives {
		s.keepalives[keepalive.To] = keepalive
	}
}

func (s *keepaliveSender) sendKeepalives() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if time.Since(s.tickedAt) >= maxKeepaliveDuration {
		return
	}
	for to, keepalive := range s.keepalives {
		s.mesh.Send(to, messageChannel, keepalive.Encode())
	}
	s.timer.Reset(keepaliveInterval)
}

// stopSending makes a timer that has already fired send nothing too.
func (s *keepaliveSender) stopSending() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.tickedAt = time.Time{}
	s.timer.Stop()
}
