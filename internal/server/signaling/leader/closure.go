package leader

import (
	"time"

	"github.com/galewright/galewright/internal/server/registry"
	"github.com/galewright/galewright/internal/server/signaling/nodewire"
	"github.com/galewright/galewright/internal/wire"
)

const (
	// closureFormat is the first registry format with Command.SetClosure.
	closureFormat = 4
	// farewellFormat is the first whose gateways all report farewells, and that has SetClosure.HasFarewell.
	farewellFormat = 5
	// closureCommitDelay spares the commits for a peer that only replaces its socket.
	closureCommitDelay = 500 * time.Millisecond
)

// recordClosure takes a forward that closes the current socket of p.
func (s *session) recordClosure(p *peer, forward *nodewire.Forward, receivedAt time.Time) {
	p.closedAt, p.hasClosedSocket = receivedAt, forward.ClosedByPeer
	p.hasFarewell = s.impliesFarewell(p, forward.HasFarewell)
}

// impliesFarewell takes every closure for a farewell while a node of an earlier release may have had the socket.
func (s *session) impliesFarewell(p *peer, isReported bool) bool {
	return p.hasClosedSocket && (isReported || s.shard.leader.formatVersion < farewellFormat)
}

// isPeerGone reports whether the session has stopped working, and a peer's program has probably ended.
func (s *session) isPeerGone() bool {
	return s.status == wire.Status_ABSENT || s.status == wire.Status_DEGRADED && s.reason == wire.Reason_CONNECTION_CLOSED
}

// selectClosureCommand returns the command that lets the next leader know which peers have closed, or nil.
func (s *session) selectClosureCommand(now time.Time) *registry.Command {
	if s.state.HasEnded() || s.shard.leader.formatVersion < closureFormat {
		return nil
	}
	for index, stored := range [...]*registry.Participant{s.state.Field, s.state.Expert} {
		p := &s.peers[index]
		if p.hasClosedSocket == (stored.GetClosedAtMs() != 0) || p.hasClosedSocket && !s.hasPassed(p.closedAt.Add(closureCommitDelay), now) {
			continue
		}
		closure := &registry.SetClosure{Role: roles[index], InstanceId: stored.Peer.Instance.Id}
		if p.hasClosedSocket {
			closedAtMs, _ := s.shard.convertToRegistryMs(p.closedAt)
			closure.ClosedAtMs = max(closedAtMs, 1)
			closure.HasFarewell = p.hasFarewell && s.shard.leader.formatVersion >= farewellFormat
		}
		return &registry.Command{SetClosure: closure}
	}
	return nil
}

func (s *session) loadClosures(now time.Time) {
	for index, stored := range [...]*registry.Participant{s.state.Field, s.state.Expert} {
		if stored.GetClosedAtMs() != 0 {
			closedAt := s.shard.convertRegistryTime(stored.ClosedAtMs, now)
			s.peers[index] = peer{instanceID: stored.Peer.Instance.Id, hasClosedSocket: true, closedAt: closedAt}
			s.peers[index].hasFarewell = s.impliesFarewell(&s.peers[index], stored.HasFarewell)
		}
	}
}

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
		s.sendMessage(recipient.socket, &wire.ServerMessage{IsPeerClosed: &isClosed, HasPeerFarewell: s.getPeer(role.Other()).hasFarewell})
	}
}
