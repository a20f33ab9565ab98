package mesh

import (
	"encoding/binary"
	"sync/atomic"
	"time"
)

// While the direct link to a node is broken, messages to it pass through a third node, the
// intermediary. It is the first that returns a probe, so nothing is forwarded to a dead node.
const (
	// forwardedFlag marks the channel that carries another channel's forwarded messages.
	forwardedFlag Channel = 0x80
	// probeChannel exists only in forwarded form. Its payload is probeRequest or probeReply.
	probeChannel             Channel = forwardedFlag - 1
	probeRequest, probeReply         = "request", "reply"
	// forwardedHeaderSize holds the IDs of the origin and the destination.
	forwardedHeaderSize = 16

	// probeFanOut random nodes, and the current intermediary, get a probe in each probeInterval.
	probeFanOut   = 3
	probeInterval = 200 * time.Millisecond
)

// link is the state of the way to one node, for all channels.
type link struct {
	// isBroken is true from the failure of a direct connection until one is answered again.
	isBroken atomic.Bool
	// pingedAt is the time of the latest ping on any channel, or nil.
	pingedAt atomic.Pointer[time.Time]
	// The mesh's mutex protects the remaining fields.
	intermediary          NodeID
	confirmedAt, probedAt time.Time
}

func (l *link) getIntermediaryLocked(now time.Time) NodeID {
	if now.Sub(l.confirmedAt) >= responseTimeout {
		return 0
	}
	return l.intermediary
}

// findIntermediary returns a node that reaches node to, or 0, and sends probes if they are due.
func (m *Mesh) findIntermediary(to NodeID) NodeID {
	intermediary, candidates := m.selectCandidates(to, time.Now())
	for _, candidate := range candidates {
		m.sendThrough(candidate, route{to, probeChannel}, []byte(probeRequest))
	}
	return intermediary
}

func (m *Mesh) selectCandidates(to NodeID, now time.Time) (intermediary NodeID, candidates []NodeID) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	broken := m.links[to]
	intermediary = broken.getIntermediaryLocked(now)
	if now.Sub(broken.probedAt) < probeInterval {
		return intermediary, nil
	}
	broken.probedAt = now
	for id := range m.addresses { // The order is random.
		isUsable := id != to && id != m.config.ID && (m.links[id] == nil || !m.links[id].isBroken.Load())
		if isUsable && (len(candidates) < probeFanOut || id == intermediary) {
			candidates = append(candidates, id)
		}
	}
	return intermediary, candidates
}

func (m *Mesh) sendThrough(intermediary NodeID, r route, payload []byte) bool {
	message := binary.BigEndian.AppendUint64(make([]byte, 0, forwardedHeaderSize+len(payload)), uint64(m.config.ID))
	message = append(binary.BigEndian.AppendUint64(message, uint64(r.to)), payload...)
	return m.enqueue(m.getSender(route{intermediary, r.channel | forwardedFlag}), queuedMessage{payload: message})
}

// forwardedMessageReceived handles a message at its intermediary or at its destination.
func (m *Mesh) forwardedMessageReceived(from NodeID, channel Channel, message []byte) {
	if len(message) < forwardedHeaderSize {
		return
	}
	origin, destination := NodeID(binary.BigEndian.Uint64(message)), NodeID(binary.BigEndian.Uint64(message[8:]))
	switch payload := message[forwardedHeaderSize:]; {
	case destination != m.config.ID:
		m.enqueue(m.getSender(route{destination, channel | forwardedFlag}), queuedMessage{payload: message})
	case channel != probeChannel:
		m.deliver(origin, channel, payload)
	case string(payload) == probeRequest:
		m.sendThrough(from, route{origin, probeChannel}, []byte(probeReply))
	default:
		m.confirmIntermediary(origin, from)
	}
}

func (m *Mesh) confirmIntermediary(to, intermediary NodeID) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	probed, now := m.links[to], time.Now()
	if probed == nil {
		return
	}
	if probed.getIntermediaryLocked(now) == 0 {
		probed.intermediary = intermediary
	}
	if probed.intermediary == intermediary {
		probed.confirmedAt = now
	}
}

// CountForwardedLinks returns the number of nodes that this one reaches only through another.
func (m *Mesh) CountForwardedLinks() (count int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, l := range m.links {
		if l.isBroken.Load() && l.getIntermediaryLocked(time.Now()) != 0 {
			count++
		}
	}
	return count
}
