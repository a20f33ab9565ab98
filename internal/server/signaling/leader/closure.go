package leader

import "github.com/galewright/galewright/internal/wire"

// announceClosures tells each peer when the other has closed its socket or has returned. Without that, a closed tab
// would look like a failed link.
func (s *session) announceClosures() {
	for _, role := range roles {
		recipient, isClosed := s.getPeer(role), s.getPeer(role.Other()).hasClosedSocket
		// While the other peer is closed, each new socket is told. Its return is told once.
		isDue := isClosed && recipient.closureSentTo != recipient.socket || !isClosed && recipient.closureSentTo.isOpen()
		if !isDue || !recipient.socket.isOpen() {
			continue
		}
		if recipient.closureSentTo = (socketAddress{}); isClosed {
			recipient.closureSentTo = recipient.socket
		}
		s.sendMessage(recipient.socket, &wire.ServerMessage{IsPeerClosed: &isClosed})
	}
}
