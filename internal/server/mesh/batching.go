package mesh

import (
	"slices"
	"time"

	"github.com/galewright/galewright/internal/platform/wakeup"
)

// A write costs far more than its bytes, at both ends. So the messages of [Config.BatchedChannels] wait for
// the next time of a schedule that all nodes share, and can use one connection.

// sharedChannel is the connection of all batched channels. The first byte of a message is its own channel.
const sharedChannel = probeChannel - 1

// Schedule is the times on the wall clock that are Phase after a multiple of Interval.
type Schedule struct{ Interval, Phase time.Duration }

// SetSchedule sets when the batched channels write. Initially they do not wait.
func (m *Mesh) SetSchedule(schedule Schedule) { m.schedule.Store(&schedule) }

// ShareConnections makes the batched channels use one connection to each node. Every node must support that.
func (m *Mesh) ShareConnections() { m.sharesConnections.Store(true) }

// selectConnection returns the route of the connection that carries the messages of r.
func (m *Mesh) selectConnection(r route) route {
	if m.sharesConnections.Load() && r.to != m.config.ID && slices.Contains(m.config.BatchedChannels, r.channel) {
		r.channel = sharedChannel
	}
	return r
}

func (s *sender) waitForSchedule() {
	m, channel := s.mesh, s.route.channel
	schedule := m.schedule.Load()
	if schedule != nil && (channel == sharedChannel || slices.Contains(m.config.BatchedChannels, channel)) {
		time.Sleep(wakeup.GetAlignedDelay(time.Now().Add(-schedule.Phase), schedule.Interval))
	}
}

func (m *Mesh) deliverSharedMessage(from NodeID, message []byte) {
	if len(message) > 0 && Channel(message[0]) < sharedChannel {
		m.deliver(from, Channel(message[0]), message[1:])
	}
}
