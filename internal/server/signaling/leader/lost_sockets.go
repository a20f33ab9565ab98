package leader

import (
	"github.com/galewright/galewright/internal/server/replication/core"
	"github.com/galewright/galewright/internal/server/signaling/nodewire"
	"github.com/galewright/galewright/internal/wire"
)

// confirmLostSocket tells gateway to keep the capacity of a closed socket, if a joined session still waits for that peer.
func (s *shard) confirmLostSocket(gateway core.NodeID, identity *nodewire.Socket) {
	session := s.sessions[identity.SessionId]
	if session == nil || session.state.Grant.Epoch == 0 || session.state.HasEnded() || session.status == wire.Status_ABSENT {
		return
	}
	lost := session.getPeer(identity.Role)
	// The gateways of the peer's earlier sockets ask too. Only that of the last one keeps capacity.
	if session.state.IsCurrentInstance(identity.Role, identity.Instance.GetId()) && !lost.socket.isOpen() &&
		identity.Sequence >= lost.awaitedSequence {
		lost.awaitedSequence = identity.Sequence
		s.deliver(socketAddress{gateway, identity.Id}, &nodewire.Delivery{AwaitedSocket: identity})
	}
}
