package recorder

import "time"

// noticeDeliveryTime exceeds the time in which an SFU finds a device disconnected. A notice that is sent within it may not have arrived.
const noticeDeliveryTime = 3 * time.Second

// Notices holds when each participant was told of the newest start. Speech from before that is
// not recorded, although up to 30 s of it arrive after an outage. The zero value is usable.
type Notices struct{ sentAt map[string]time.Duration }

// Reset follows a stop or a start.
func (n *Notices) Reset() { clear(n.sentAt) }

// Update runs several times a second. isReached is true if the notice has been sent to the participant's device, and that is connected.
func (n *Notices) Update(now time.Duration, participantID string, isReached bool) {
	switch sentAt, isSent := n.sentAt[participantID]; {
	case isReached && !isSent:
		if n.sentAt == nil {
			n.sentAt = map[string]time.Duration{}
		}
		n.sentAt[participantID] = now
	case !isReached && now-sentAt < noticeDeliveryTime:
		delete(n.sentAt, participantID)
	}
}

// AssumeSent is for a participant whom an earlier SFU has served during the recording.
func (n *Notices) AssumeSent(participantID string) { n.Update(0, participantID, true) }

// Precedes reports whether the participant was told before the Unix time capturedAt.
func (n *Notices) Precedes(participantID string, capturedAt time.Duration) bool {
	sentAt, isSent := n.sentAt[participantID]
	return isSent && sentAt <= capturedAt
}
