package leader

import (
	"fmt"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/server/registry"
	"github.com/galewright/galewright/internal/server/replication/core"
	"github.com/galewright/galewright/internal/server/signaling/nodewire"
	"github.com/galewright/galewright/internal/wire"
)

// socketAddress locates a socket. The zero value is no socket.
type socketAddress struct {
	gateway core.NodeID
	id      uint64
}

func (a socketAddress) isOpen() bool { return a.gateway != 0 }

// peer is the soft state of one role's current instance.
type peer struct {
	instanceID uint64
	// socket is the instance's open socket with the highest sequence.
	socket   socketAddress
	sequence uint64
	// awaitedSequence is that of the newest closed socket whose gateway keeps its capacity.
	awaitedSequence uint64
	// sentVersion is the session version of the last update sent to socket.
	sentVersion uint64
	heardAt     time.Time
	report      *wire.Report
	reportedAt  time.Time
	// evidenceAgeMs is the age of the evidence for report at reportedAt.
	evidenceAgeMs uint32
	// reportNumber is that of report on socket.
	reportNumber uint32
	// hasClosedSocket is true if the instance's last socket was closed from its end: by the end of its tab or
	// process, or by a middlebox. hasFarewell is true if the instance has also announced that.
	hasClosedSocket, hasFarewell bool
	// closedAt is when its socket last closed.
	closedAt time.Time
	// closureSentTo is the socket that was told that the other peer has closed, until it is told of its return.
	closureSentTo socketAddress
	// isStoringStart is true while the instance's start time is being committed.
	isStoringStart bool
	// remeasurement concerns an instance that would replace this one.
	remeasurement remeasurement
}

func (s *shard) deliver(socket socketAddress, delivery *nodewire.Delivery) {
	delivery.SocketId = socket.id
	(&nodewire.GatewayMessage{Delivery: delivery}).Send(s.config.Network, socket.gateway)
}

func (s *shard) sendError(socket socketAddress, code wire.ErrorCode, message string) {
	s.deliver(socket, &nodewire.Delivery{Message: &wire.ServerMessage{Error: &wire.SocketError{Code: code, Message: message}}})
}

// sendRefusal passes on the error of result. The registry answers TOKEN_EXPIRED only for a revoked token.
func (s *shard) sendRefusal(socket socketAddress, result registry.Result) {
	s.deliver(socket, &nodewire.Delivery{Message: &wire.ServerMessage{Error: &wire.SocketError{
		Code: result.Error, Message: result.Message, IsTokenRevoked: result.Error == wire.ErrorCode_TOKEN_EXPIRED,
	}}})
}

// handleForward serves a current instance from memory, and registers any other first.
func (s *shard) handleForward(gateway core.NodeID, forward *nodewire.Forward, receivedAt time.Time) {
	identity := forward.Socket
	socket := socketAddress{gateway, identity.Id}
	if s.serveForward(socket, forward, receivedAt) || forward.Closed {
		return
	}
	if isShed(s.registry.GetSession(identity.SessionId), identity.Shedding) {
		s.sendError(socket, wire.ErrorCode_NODE_OVERLOADED, "the node is overloaded and refuses new sessions")
		return
	}
	if s.leader.mayReachSocketLimit(identity.UncheckedSocketLimit) &&
		isShed(s.registry.GetSession(identity.SessionId), nodewire.Shedding_SHED_UNJOINED) {
		return // The gateway repeats the forward, and soon knows the demand.
	}
	if cause := s.findSessionRefusal(identity.SessionId); cause != "" && !identity.SessionKnown {
		s.sendError(socket, wire.ErrorCode_NODE_OVERLOADED, cause)
		return
	}
	tokenAge := s.config.Clock.GetWallTime().Sub(time.Unix(identity.TokenIssuedAt, 0))
	command := s.buildRegistration(forward, receivedAt)
	command.Register.TokenRecent = tokenAge < s.config.Retention
	if s.registry.GetSession(identity.SessionId).AwaitsStartTime(command) {
		// An instance that registered before startTimeFormat has not been asked yet.
		if current := s.loadSession(identity.SessionId); current.needsStartTime(identity.Role) {
			s.deliver(current.getPeer(identity.Role).socket, &nodewire.Delivery{NeedsInstanceAge: true})
		}
		s.requestStartTime(socket, forward)
		return
	}
	s.proposeCommand(command, func(result registry.Result, _ error) {
		switch {
		case result.Error == wire.ErrorCode_SESSION_NOT_FOUND && !identity.SessionKnown:
			// This node's clock may be wrong, so the error must let the peer retry.
			s.sendError(socket, wire.ErrorCode_TOKEN_EXPIRED, fmt.Sprintf(
				"the session does not exist, and a token that is %v old cannot create it, limit %v",
				tokenAge.Round(time.Second), s.config.Retention,
			))
		case result.Error == wire.ErrorCode_SESSION_NOT_FOUND && s.mayAwaitRestore():
			s.refuseUntilRestore(socket)
		case result.Error == wire.ErrorCode_SESSION_NOT_FOUND:
			s.deliver(socket, &nodewire.Delivery{Message: &wire.ServerMessage{Error: &wire.SocketError{
				Code: result.Error, Message: result.Message, AreOutcomesFinal: s.registry.AreOutcomesFinal(identity.SessionId),
				UnconfirmedTransfers: s.registry.ListUnconfirmedTransfers(identity.SessionId),
				FinalTransfers:       s.registry.ListFinalTransfers(identity.SessionId),
			}}})
		case result.Error != wire.ErrorCode_NO_ERROR:
			s.sendRefusal(socket, result)
		default:
			s.serveForward(socket, forward, receivedAt)
		}
	})
}

// isShed reports whether shedding applies to state, which is nil for an unknown session.
func isShed(state *registry.Session, shedding nodewire.Shedding) bool {
	if shedding == nodewire.Shedding_SHED_UNJOINED {
		return state.GetGrant().GetEpoch() == 0
	}
	return shedding == nodewire.Shedding_SHED_FIRST_PEER && state.GetField() == nil && state.GetExpert() == nil
}

// serveForward returns false if the forward needs a registration.
func (s *shard) serveForward(socket socketAddress, forward *nodewire.Forward, receivedAt time.Time) bool {
	identity := forward.Socket
	session := s.loadSession(identity.SessionId)
	if session == nil {
		return false
	}
	isCurrent := session.state.IsCurrentInstance(identity.Role, identity.Instance.GetId())
	tokenResult := s.registry.CheckToken(session.state, identity.TokenIssuedAt, s.getTokenMargin(identity))
	// The token of an earlier session neither reads nor ends this one.
	if !isCurrent && tokenResult.IsOfEarlierSession() {
		s.sendRefusal(socket, tokenResult)
		return true
	}
	isAhead := session.state.HasLost(forward.KnownVersion, forward.Report.GetEpoch())
	isStoreOfEarlierSession := identity.StoredCreatedAtMs != 0 && identity.StoredCreatedAtMs < session.state.CreatedAtMs
	// Any other version than the current instance's may belong to a deleted session of this ID, unless it was skipped.
	isRolledBack := isCurrent && isAhead || session.state.HasSkipped(forward.KnownVersion) ||
		!isStoreOfEarlierSession && session.state.HasSkipped(identity.StoredVersion)
	// The end itself may have reused the version that the peer knows.
	if isAhead && session.state.HasEnded() || session.state.EndReason == wire.Reason_REGISTRY_ROLLED_BACK {
		forward.KnownVersion = 0
	}
	switch {
	case isRolledBack && !session.state.HasEnded():
		s.endRolledBackSession(socket, forward, receivedAt)
		return true
	case isCurrent && session.state.AwaitsReturn(identity.Role) && !forward.Closed:
		if tokenResult.Error == wire.ErrorCode_NO_ERROR {
			return false
		}
		s.sendRefusal(socket, tokenResult)
		return true
	case isCurrent:
		session.handleForward(socket, forward, receivedAt)
	case session.state.HasEnded():
		if forward.Closed || !session.sendMissingChanges(socket, forward) {
			return true
		}
		session.recordUnregisteredPresence(identity, receivedAt)
		for _, pending := range forward.Requests {
			session.handleUnregisteredRequest(identity, newRequest(socket, forward, pending, receivedAt))
		}
	default:
		return false
	}
	if forward.Attach {
		s.deliver(socket, &nodewire.Delivery{Attached: true, AcceptsRenewals: true})
	}
	return true
}

// endRolledBackSession ends the session of a peer that has seen commits which this node lacks.
// If that is because this node has been deposed, the proposal cannot commit.
func (s *shard) endRolledBackSession(socket socketAddress, forward *nodewire.Forward, receivedAt time.Time) {
	command := &registry.Command{SessionId: forward.Socket.SessionId, End: wire.Reason_REGISTRY_ROLLED_BACK}
	s.proposeCommand(command, func(_ registry.Result, err error) {
		if err == nil {
			s.serveForward(socket, forward, receivedAt)
		}
	})
}

func (s *session) handleForward(socket socketAddress, forward *nodewire.Forward, receivedAt time.Time) {
	defer s.reconcile()
	defer s.announceClosures()
	s.disconnectReplacedPeers()
	role := forward.Socket.Role
	sender := s.getPeer(role)
	if forward.Closed {
		if sender.socket == socket {
			s.recordClosure(sender, forward, receivedAt)
		}
		s.closeSocket(sender, socket)
		return
	}
	previousSocket := sender.socket
	s.recordForward(sender, socket, forward, receivedAt)
	s.recordLocation(socket, forward)
	if forward.Socket.ReportsStartTime && s.needsStartTime(role) {
		s.storeStartTime(socket, forward, receivedAt)
	}
	s.recordOpenedStore(forward, receivedAt)
	// A request's reply carries the update, and a signal is no occasion for one.
	needsUpdate := forward.Attach || sender.socket != previousSocket ||
		len(forward.Requests) == 0 && forward.Signal == nil
	if needsUpdate && !s.sendMissingChanges(socket, forward) {
		s.closeSocket(sender, socket)
		return
	}
	for _, pending := range forward.Requests {
		s.handleRequest(newRequest(socket, forward, pending, receivedAt))
	}
	if forward.Signal != nil && s.allowSignal(role, forward.Signal) {
		s.handleComplaint(forward.Signal.FaultyPath, receivedAt)
		s.forwardSignal(role, forward.Signal)
	}
}

func (s *session) closeSocket(p *peer, socket socketAddress) {
	if p.socket == socket {
		s.setSocket(p, socketAddress{})
		p.sequence = 0
	}
}

// recordForward notes the socket, presence and report of forward, unless the
// instance has a newer socket: then the forward may have been delayed for long.
func (s *session) recordForward(p *peer, socket socketAddress, forward *nodewire.Forward, receivedAt time.Time) {
	if forward.Socket.Sequence < p.sequence {
		return
	}
	if p.socket != socket {
		s.setSocket(p, socket)
		p.instanceID, p.sequence, p.reportNumber = forward.Socket.Instance.Id, forward.Socket.Sequence, 0
		p.sentVersion, p.hasClosedSocket, p.hasFarewell = forward.KnownVersion, false, false
	}
	// The mesh can deliver a forward after a later one.
	p.heardAt = selectLater(p.heardAt, receivedAt.Add(-nodewire.ToDuration(forward.SilenceMs)))
	reportedAt := receivedAt.Add(-nodewire.ToDuration(forward.ReportAgeMs))
	isOvertaken := forward.ReportNumber == p.reportNumber && p.reportNumber != 0 && p.reportedAt.Sub(reportedAt) > nodewire.TransitTolerance
	if forward.Report != nil && forward.ReportNumber >= p.reportNumber && !isOvertaken {
		p.report, p.reportedAt = forward.Report, reportedAt
		p.reportNumber, p.evidenceAgeMs = forward.ReportNumber, forward.EvidenceAgeMs
		s.freezes.handleReport(s, forward.Socket.Role, forward.PictureTimeMs)
	}
}

func (s *session) disconnectReplacedPeers() {
	for _, role := range roles {
		if old := s.getPeer(role); old.instanceID != 0 && !s.state.IsCurrentInstance(role, old.instanceID) {
			s.shard.sendError(old.socket, wire.ErrorCode_INSTANCE_REPLACED, "a newer instance has taken over")
			s.setSocket(old, socketAddress{})
			*old = peer{}
		}
	}
}

func (s *session) isReachable(role wire.Role, now time.Time) bool {
	peer := s.getPeer(role)
	return peer.socket.isOpen() && !s.hasPassed(peer.heardAt.Add(s.shard.leader.getReachabilityTimeout()), now)
}

// getReachabilityTimeout allows for the two hops on which a report waits for a saturated node, this one or a similar one.
func (l *Leader) getReachabilityTimeout() time.Duration {
	return reachabilityTimeout + 2*l.getNodeDelay()
}

func (s *session) forwardSignal(sender wire.Role, signal *wire.Signal) {
	if signal.RequestsTicket {
		sendRelayTicket(s, sender)
		return
	}
	signal.Descriptions = slices.DeleteFunc(signal.Descriptions, func(description *wire.Description) bool {
		return s.state.FindPlacement(description.Path) == nil
	})
	if sender == wire.Role_EXPERT {
		for _, description := range signal.Descriptions {
			s.storeCredentials(description)
		}
	} else {
		signal.Acknowledgements = slices.DeleteFunc(signal.Acknowledgements, s.deferAcknowledgement)
	}
	s.sendMessage(s.getPeer(sender.Other()).socket, &wire.ServerMessage{Signal: signal})
}

func (s *session) sendMessage(socket socketAddress, message *wire.ServerMessage) {
	for index := range s.peers {
		if peer := &s.peers[index]; peer.socket == socket && message.Update != nil {
			peer.sentVersion = message.Update.Version
		}
	}
	s.shard.deliver(socket, &nodewire.Delivery{Message: message, OtherSocket: s.findOtherSocket(socket, message)})
}
