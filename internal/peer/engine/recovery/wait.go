package recovery

import (
	"time"

	"github.com/galewright/galewright/internal/peer/engine/control"
	"github.com/galewright/galewright/internal/peer/engine/probe"
	"github.com/galewright/galewright/internal/wire"
)

// Contact is what a peer knows about how soon a grant would reach the field peer. A time is 0 if its event has not occurred.
type Contact struct {
	// HeardAt is when the newest message of the other peer or of a node would have arrived without a queue.
	HeardAt time.Duration
	// ReceivedAt is the arrival of the newest packet on any route.
	ReceivedAt time.Duration
	// AnsweredAt is the arrival of the newest acknowledgement, and ReachedAt the departure of the newest acknowledged packet.
	AnsweredAt, ReachedAt time.Duration
	// Signaling is the other peer's activity through the signaling nodes.
	Signaling probe.Activity
	// IsFading is true if the link holds its packets for a while, in either direction.
	IsFading bool
	// IsInDeepFade is true if it does so again and again, so that one prompt answer says nothing about the next.
	IsInDeepFade bool
	// SendsWithoutFeedback is true if the field peer sends video during an outage. HasPictures is true while some arrive.
	SendsWithoutFeedback, HasPictures bool
}

// CanOpenWait reports whether a wait may begin. A new epoch that the field peer cannot
// learn in time would fence off the frames that it still sends, and so prolong the freeze.
func (m *Machine) CanOpenWait(contact Contact) bool {
	now, roundTrip := m.previous.Now, m.previous.RoundTrip
	isAnswering := probe.IsRecent(now, contact.AnsweredAt) && contact.AnsweredAt+control.HeartbeatInterval >= m.GetStallTime()
	// Signaling may return first. The routes then get one round trip to follow.
	isSignaling := probe.IsRecent(now, contact.Signaling.LastAt) && now-contact.Signaling.FirstAt > roundTrip
	// A fading link releases signals and packets together, and either may be the last before its next pause.
	isSignaling = isSignaling && (!contact.IsFading || contact.Signaling.LastAt > contact.ReceivedAt+control.HeartbeatInterval)
	switch {
	case m.previous.IsVideoOff:
		return true
	case isSignaling && !probe.IsRecent(now, contact.ReceivedAt):
		// A fade holds signaling too, so the routes have failed.
		return true
	case contact.IsInDeepFade && !m.previous.Sustained:
		return false
	case contact.IsFading:
		// The expert adopts an epoch after this time at the latest. Moving video shows that a longer delay is steady.
		return isAnswering && (now-contact.ReachedAt <= roundTrip+control.HeartbeatInterval || m.previous.Sustained)
	case m.role == wire.Role_FIELD:
		return contact.HeardAt+control.HeartbeatInterval >= m.GetStallTime()
	case contact.HasPictures:
		// If only signaling reaches the field peer, that peer opens the wait.
		return isAnswering
	default:
		return !contact.SendsWithoutFeedback || isAnswering || isSignaling
	}
}
