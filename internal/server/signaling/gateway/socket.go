package gateway

import (
	"container/list"
	"errors"
	"fmt"
	"time"

	"github.com/galewright/galewright/internal/server/mesh"
	"github.com/galewright/galewright/internal/server/signaling/nodewire"
	"github.com/galewright/galewright/internal/server/signaling/timerheap"
	"github.com/galewright/galewright/internal/wire"
	"github.com/galewright/galewright/internal/wire/token"
)

// Socket is the gateway's state for one connection.
type Socket struct {
	gateway           *Gateway
	conn              Conn // nil once closed
	id                uint64
	timer             timerheap.Timer[*Socket]
	openedAt, heardAt time.Time

	// client, identity, route and capacityEntry are nil until the hello is accepted.
	client        *client
	identity      *nodewire.Socket
	route         *route
	capacityEntry *list.Element
	// isAttached is true once a leader has accepted the socket, and hasEnded once the session is over.
	isAttached, hasEnded bool
	// isShed is true once the peer has been told to move although the socket stays open.
	isShed bool
	// isUnpaired is true until the session is known to have its other peer.
	isUnpaired bool
	// isBridge is true if a relay forwards the connection.
	isBridge bool
	// expectsRepeatedHello is true from an early hello until the first message.
	expectsRepeatedHello bool

	// attachment is not nil until the current leader has acknowledged the socket.
	attachment *retry
	// knownVersion includes the updates that the socket has been sent, whatever the peer acknowledges.
	knownVersion uint64
	// unfinishedTransfers is from the hello, and kept while knownVersion is 0.
	unfinishedTransfers []uint64
	// pager is nil unless the peer accepts pages.
	pager *pager
	// welcome is the one sent last.
	welcome    *wire.Welcome
	pending    []*pendingRequest
	report     *wire.Report
	reportedAt time.Time
	// evidenceAgeMs is the age of the evidence for report at reportedAt.
	evidenceAgeMs uint32
	// reportNumber counts the changes of report.
	reportNumber uint32
	// pictureTimeMs is the PictureShownAtMs that report arrived with.
	pictureTimeMs int64
	// sharedClockID is the last that a pong has named.
	sharedClockID uint32
	// forwarded is the other peer's open tunnel, or nil.
	forwarded    *tunnelConn
	location     socketLocation
	start        instanceStart
	presence     presenceState
	unregistered unregisteredChoices
	transit      reportTransit
}

// HandleMessage handles one message from the peer. A caller that limits its reads
// passes the first wire.MaxClientMessageSize+1 bytes of an oversized message.
func (s *Socket) HandleMessage(payload []byte) {
	if s.conn == nil || s.answerProbe(payload) {
		return
	}
	now := s.gateway.readClock()
	s.heardAt = now
	s.gateway.stats.ReceivedMessages++
	message, socketError := parseMessage(payload, s.identity == nil || s.expectsRepeatedHello)
	if socketError != nil {
		s.closeWithError(socketError)
		return
	}
	isRepetition := s.expectsRepeatedHello
	if message.Hello != nil && !s.acceptHello(message, now) {
		return
	}
	if !s.client.messages.AllowN(now, 1+len(message.Requests)+len(payload)/bytesPerCost) {
		s.refuseService(overloadRetryAfter,
			fmt.Sprintf("the token exceeded %d messages and requests per second", messageRate))
		return
	}
	s.gateway.countParts(message)
	if message.Farewell {
		s.HandleFarewell()
		return
	}
	response := wire.ServerMessage{
		Pong: message.Ping, Welcome: s.takeUnsentWelcome(), TunnelKey: s.buildTunnelKey(message.Hello),
	}
	if response.Pong != 0 {
		s.datePong(&response)
		response.SocketClockMs = s.getClockMs(now)
		response.NodeDelayMs = nodewire.ToMilliseconds(s.gateway.GetNodeDelay())
	}
	s.gateway.capacity.recordMessage(s)
	if response.Welcome != nil || response.Pong != 0 || response.TunnelKey != nil {
		s.sendMessage(&response)
	}
	s.acknowledgeRecords(message.ReceivedRecordCount, now)
	s.recordLocation(message, now)
	s.recordInstanceStart(message, now)
	s.copyDescriptions(message.Signal, now)
	if isRepetition && len(message.Requests) == 0 && message.Signal == nil {
		// Another forward could overtake the first update, and fetch it again.
		s.recordReport(message, now)
		return
	}
	s.forwardMessage(message, now)
	s.handleTunnelFrame(message.Tunnel)
	s.judgeReport(message, now)
}

func (s *Socket) takeUnsentWelcome() *wire.Welcome {
	if s.welcome == s.gateway.welcome {
		return nil
	}
	s.welcome = s.gateway.welcome
	return s.welcome
}

// HandleClose is [Socket.Close] for a connection that the other end has closed.
func (s *Socket) HandleClose() {
	// A proxy also closes the socket of a peer that is cut off, but only after a longer silence.
	s.closeSocket(&nodewire.Forward{ClosedByPeer: !s.isShed && s.gateway.config.Clock.Now().Sub(s.heardAt) < wire.HealthLease})
}

// HandleFarewell is [Socket.Close] for a peer that has announced the end of its program.
func (s *Socket) HandleFarewell() {
	s.closeSocket(&nodewire.Forward{ClosedByPeer: true, HasFarewell: true})
}

// Close closes the socket and tells the shard leader. It may be called repeatedly.
func (s *Socket) Close() { s.closeSocket(new(nodewire.Forward)) }

func (s *Socket) closeSocket(notice *nodewire.Forward) {
	if s.conn == nil {
		return
	}
	s.conn.Close()
	s.conn = nil
	s.gateway.timers.Cancel(&s.timer)
	delete(s.gateway.sockets, s.id)
	if s.identity != nil {
		delete(s.route.sockets, s.id)
		now := s.gateway.config.Clock.Now()
		s.gateway.removeClientSocket(s, now)
		s.gateway.capacity.releaseSocket(s, now)
		notice.Socket, notice.Closed = s.identity, true
		s.gateway.enqueueForward(s.route.leader, notice)
	}
}

// acceptHello authenticates the socket, or closes it and returns false.
func (s *Socket) acceptHello(message *wire.ClientMessage, now time.Time) bool {
	if s.expectsRepeatedHello {
		return s.acceptRepeatedHello(message)
	}
	g, hello := s.gateway, message.Hello
	claims, err := s.authenticateHello(message)
	if err != nil {
		code := wire.ErrorCode_TOKEN_INVALID
		// This node's clock may be wrong, so an error that depends on it must let the peer retry.
		if errors.Is(err, token.ErrExpired) || errors.Is(err, token.ErrNotYetValid) {
			code = wire.ErrorCode_TOKEN_EXPIRED
		}
		s.closeWithError(&wire.SocketError{Code: code, Message: err.Error()})
		return false
	}
	owner := g.loadClient(clientKey{claims.SessionID, claims.Role}, now)
	if !owner.hellos.AllowN(now, 1) {
		s.refuseService(overloadRetryAfter,
			fmt.Sprintf("the token is at its limit of %d hellos per second", clientHelloRate))
		return false
	}
	// Only valid tokens count, so that others cannot use up the limit.
	if !g.allowHello(hello.SessionKnown, now) {
		s.refuseService(
			overloadRetryAfter, fmt.Sprintf("the node is at its limit of %d hellos per second", g.config.ResumeRate),
		)
		return false
	}
	if !g.mayRegister(hello.Instance) {
		s.refuseService(overloadRetryAfter, "a peer whose storage is unreadable can join once every node is upgraded")
		return false
	}
	owner.evictExcessSocket()
	isReserved := g.capacity.lostSockets[owner.key] != nil
	if !g.capacity.admitSocket(s, owner.key, hello.SessionKnown, now) {
		return false
	}
	g.addClientSocket(owner, s)
	if hello.SessionKnown {
		owner.reservedUntil = now // The resume has used a reservation.
	}
	s.unfinishedTransfers = hello.UnfinishedTransfers
	if hello.AcceptsPages {
		s.pager = &pager{resumeCursor: hello.TransferCursor}
	}
	g.stats.Resumes++
	role := wire.Role_EXPERT
	if claims.Role == token.RoleField {
		role = wire.Role_FIELD
	}
	s.identity = &nodewire.Socket{
		Id: s.id, SessionId: claims.SessionID, Role: role, Instance: hello.Instance,
		Sequence: hello.SocketSequence, SessionKnown: hello.SessionKnown, TokenIssuedAt: claims.IssuedAt.Unix(),
		Subject: wire.TruncateText(claims.Subject, token.MaxSubjectBytes), StoredVersion: hello.StoredVersion,
		Site: wire.TruncateText(claims.Site, token.MaxSubjectBytes), ReportsStartTime: hello.ReportsStartTime,
		StoredCreatedAtMs: hello.StoredCreatedAtMs, IsTokenExternal: !claims.IsFromCluster,
	}
	if !hello.SessionKnown {
		s.identity.Shedding = g.overload.getShedding(now)
		if !isReserved && g.capacity.countUsedSockets() > g.capacity.getNewSessionLimit() {
			s.identity.Shedding = nodewire.Shedding_SHED_UNJOINED
		}
	}
	s.trackPairing(message)
	s.route = &g.routes[nodewire.GetShard(claims.SessionID, g.config.ShardCount)]
	s.route.sockets[s.id] = s
	s.beginAttachment(now)
	return true
}

// allowHello charges a hello to the node's limit. Only a resume may borrow tokens, so new sessions cannot starve it.
func (g *Gateway) allowHello(isResume bool, now time.Time) bool {
	if isResume && g.resumeLimiter.TokensAt(now)+float64(g.config.ResumeRate/2) >= 1 {
		return g.resumeLimiter.ReserveN(now, 1).OK()
	}
	return g.resumeLimiter.AllowN(now, 1)
}

func (s *Socket) handleDelivery(from mesh.NodeID, delivery *nodewire.Delivery) {
	if delivery.Attached && from == s.route.leader {
		if s.isShed && s.attachment != nil {
			// The peer waits between its dials, until it learns that the registry answers again.
			s.sendMessage(&wire.ServerMessage{Welcome: s.gateway.welcome})
		}
		s.attachment, s.isAttached, s.route.acceptsRenewals = nil, true, delivery.AcceptsRenewals
	}
	if delivery.NeedsAttachment {
		s.repeatAttachment()
	}
	if delivery.NeedsInstanceAge {
		s.start.isRequested = true
		s.forwardInstanceStart(s.gateway.config.Clock.Now())
	}
	s.recordShortcut(delivery)
	message := delivery.Message
	if message == nil {
		return
	}
	if message.Error.GetCode() == wire.ErrorCode_NODE_OVERLOADED && message.Error.RetryAfterMs == 0 {
		s.gateway.capacity.refuseNewSession(s, s.gateway.config.Clock.Now(), message.Error.Message)
		return
	}
	if message.Error != nil {
		s.closeWithError(message.Error)
		return
	}
	if message.Signal != nil {
		s.presence.deliveredAt = s.gateway.config.Clock.Now()
	}
	hasGap := message.Update.GetBaseVersion() > s.knownVersion
	if message.Update != nil {
		s.recordUpdate(message.Update)
		s.recordPairing(message.Update)
		s.identity.SessionKnown = true
		s.hasEnded = s.hasEnded || message.Update.EndReason != wire.Reason_NO_REASON
	}
	if message.Reply != nil {
		s.recordReply(from, message.Reply)
	}
	if message.Update != nil {
		s.sendUpdate(message, hasGap)
	} else {
		s.sendMessage(message)
	}
}

func (s *Socket) handleTimer(now time.Time) {
	switch {
	case s.identity == nil:
		s.closeWithError(newMalformedError("no hello arrived within %v", helloTimeout))
	case now.Sub(s.heardAt) >= idleTimeout, s.pager.isStalled(now):
		s.Close()
	case s.attachment != nil && s.attachment.hasExpired(now) && !s.gateway.overload.isOverloaded && !s.isShed:
		s.shedUnattached()
	default:
		s.resendUnanswered(now)
		s.gateway.timers.Schedule(&s.timer, s.heardAt.Add(idleTimeout))
	}
}

// shedUnattached sends the peer to another node. A peer in a call dials slowly, and meanwhile
// still needs a socket for the choices on its user's other device.
func (s *Socket) shedUnattached() {
	refusal := s.newOverloadError(overloadRetryAfter, fmt.Sprintf("the registry has not answered this node for %v", attachTimeout))
	if !s.identity.ReportsStartTime || s.report.GetEpoch() == 0 || s.isTunnel() || s.isBridge {
		s.closeWithError(refusal)
		return
	}
	s.isShed, refusal.KeepsSocket, s.pending = true, true, nil
	s.sendError(refusal)
	s.gateway.timers.Schedule(&s.timer, s.heardAt.Add(idleTimeout))
}

func (s *Socket) sendMessage(message *wire.ServerMessage) {
	payload, _ := message.MarshalVT() // Generated encoders have no failure case.
	s.conn.Send(payload)
}

func (s *Socket) closeWithError(socketError *wire.SocketError) {
	s.sendError(socketError)
	s.Close()
}

func (s *Socket) sendError(socketError *wire.SocketError) {
	if socketError.Code == wire.ErrorCode_NODE_OVERLOADED {
		s.gateway.stats.OverloadErrors++
	} else {
		s.gateway.stats.ProtocolErrors++
	}
	message := &wire.ServerMessage{Error: socketError}
	if len(s.gateway.welcome.NodeUrls) > 0 {
		message.Welcome = s.takeUnsentWelcome() // Another node may accept the peer.
	}
	s.sendMessage(message)
}

func (s *Socket) refuseService(minDelay time.Duration, message string) {
	s.closeWithError(s.newOverloadError(minDelay, message))
}

// newOverloadError has a retry-after from minDelay to twice that. Consecutive socket IDs spread the retries evenly.
func (s *Socket) newOverloadError(minDelay time.Duration, message string) *wire.SocketError {
	delayMs := nodewire.ToMilliseconds(minDelay)
	return &wire.SocketError{
		Code: wire.ErrorCode_NODE_OVERLOADED, Message: message, RetryAfterMs: delayMs + uint32(s.id)%delayMs,
	}
}

func (s *Socket) refuseForShutdown() {
	s.refuseService(shutdownRetryAfter, "the node is draining or shutting down")
}
