package gateway

import (
	"container/list"
	"errors"
	"fmt"
	"time"

	"golang.org/x/time/rate"

	"github.com/galewright/galewright/internal/server/mesh"
	"github.com/galewright/galewright/internal/server/signaling/nodewire"
	"github.com/galewright/galewright/internal/server/signaling/timerheap"
	"github.com/galewright/galewright/internal/wire"
	"github.com/galewright/galewright/internal/wire/token"
)

// Socket is the gateway's state for one connection.
type Socket struct {
	gateway *Gateway
	conn    Conn // nil once closed
	id      uint64
	limiter *rate.Limiter
	timer   timerheap.Timer[*Socket]
	heardAt time.Time

	// identity, route and capacityEntry are nil until the hello is accepted.
	identity      *nodewire.Socket
	route         *route
	capacityEntry *list.Element
	// isAttached is true once a leader has accepted the socket, and hasEnded once the session is over.
	isAttached, hasEnded bool

	// attachment is not nil until the current leader has acknowledged the socket.
	attachment   *retry
	knownVersion uint64
	pending      []*pendingRequest
	report       *wire.Report
	reportedAt   time.Time
}

// HandleMessage handles one message from the peer. A caller that limits its reads
// passes the first wire.MaxClientMessageSize+1 bytes of an oversized message.
func (s *Socket) HandleMessage(payload []byte) {
	if s.conn == nil {
		return
	}
	now := s.gateway.config.Clock.Now()
	s.heardAt = now
	s.gateway.stats.ReceivedMessages++
	message, socketError := parseMessage(payload, s.identity == nil)
	if socketError != nil {
		s.closeWithError(socketError)
		return
	}
	if !s.limiter.AllowN(now, 1+len(message.Requests)+len(payload)/bytesPerCost) {
		s.refuseService(overloadRetryAfter, fmt.Sprintf("the socket exceeded %d messages and requests per second", socketRate))
		return
	}
	response := wire.ServerMessage{Pong: message.Ping}
	if message.Hello != nil {
		if !s.acceptHello(message.Hello, now) {
			return
		}
		response.Welcome = &wire.Welcome{NodeUrls: s.gateway.nodeURLs}
	}
	s.gateway.capacity.recordMessage(s)
	if response.Welcome != nil || response.Pong != 0 {
		s.sendMessage(&response)
	}
	s.forwardMessage(message, now)
}

// Close closes the socket and tells the shard leader. It may be called repeatedly.
func (s *Socket) Close() {
	if s.conn == nil {
		return
	}
	s.conn.Close()
	s.conn = nil
	s.gateway.timers.Cancel(&s.timer)
	delete(s.gateway.sockets, s.id)
	if s.identity != nil {
		delete(s.route.sockets, s.id)
		s.gateway.capacity.releaseSocket(s, s.gateway.config.Clock.Now())
		s.gateway.enqueueForward(s.route.leader, &nodewire.Forward{Socket: s.identity, Closed: true})
	}
}

// acceptHello authenticates the socket, or closes it and returns false.
func (s *Socket) acceptHello(hello *wire.Hello, now time.Time) bool {
	g := s.gateway
	claims, err := g.config.Keys.Verify(hello.Token, g.config.Clock.GetWallTime())
	if err != nil {
		code := wire.ErrorCode_TOKEN_INVALID
		// This node's clock may be wrong, so an error that depends on it must let the peer retry.
		if errors.Is(err, token.ErrExpired) || errors.Is(err, token.ErrNotYetValid) {
			code = wire.ErrorCode_TOKEN_EXPIRED
		}
		s.closeWithError(&wire.SocketError{Code: code, Message: err.Error()})
		return false
	}
	// Only valid tokens count, so that others cannot use up the limit.
	if !g.resumeLimiter.AllowN(now, 1) {
		s.refuseService(overloadRetryAfter, fmt.Sprintf("the node is at its limit of %d hellos per second", g.config.ResumeRate))
		return false
	}
	if !g.capacity.admitSocket(s, hello.SessionKnown, now) {
		return false
	}
	g.stats.Resumes++
	role := wire.Role_EXPERT
	if claims.Role == token.RoleField {
		role = wire.Role_FIELD
	}
	s.identity = &nodewire.Socket{
		Id: s.id, SessionId: claims.SessionID, Role: role, Instance: hello.Instance,
		Sequence: hello.SocketSequence, SessionKnown: hello.SessionKnown, TokenIssuedAt: claims.IssuedAt.Unix(),
	}
	if !hello.SessionKnown {
		s.identity.Shedding = g.overload.getShedding(now)
	}
	s.route = &g.routes[nodewire.GetShard(claims.SessionID, g.config.ShardCount)]
	s.route.sockets[s.id] = s
	s.beginAttachment(now)
	return true
}

func (s *Socket) handleDelivery(from mesh.NodeID, delivery *nodewire.Delivery) {
	if delivery.Attached && from == s.route.leader {
		s.attachment, s.isAttached = nil, true
	}
	message := delivery.Message
	if message == nil {
		return
	}
	if message.Error.GetCode() == wire.ErrorCode_NODE_OVERLOADED {
		s.gateway.capacity.refuseNewSession(s, s.gateway.config.Clock.Now(), message.Error.Message)
		return
	}
	if message.Error != nil {
		s.closeWithError(message.Error)
		return
	}
	if message.Update != nil {
		s.identity.SessionKnown = true
		s.hasEnded = s.hasEnded || message.Update.EndReason != wire.Reason_NO_REASON
	}
	if message.Reply != nil {
		s.recordReply(from, message.Reply)
	}
	s.sendMessage(message)
}

func (s *Socket) handleTimer(now time.Time) {
	switch {
	case s.identity == nil:
		s.closeWithError(newMalformedError("no hello arrived within %v", helloTimeout))
	case now.Sub(s.heardAt) >= idleTimeout:
		s.Close()
	case s.attachment != nil && s.attachment.hasExpired(now) && !s.gateway.overload.isOverloaded:
		s.refuseService(overloadRetryAfter, fmt.Sprintf("the registry has not answered this node for %v", attachTimeout))
	default:
		s.resendUnanswered(now)
		s.gateway.timers.Schedule(&s.timer, s.heardAt.Add(idleTimeout))
	}
}

func (s *Socket) sendMessage(message *wire.ServerMessage) {
	payload, _ := message.MarshalVT() // Generated encoders have no failure case.
	s.conn.Send(payload)
}

func (s *Socket) closeWithError(socketError *wire.SocketError) {
	if socketError.Code == wire.ErrorCode_NODE_OVERLOADED {
		s.gateway.stats.OverloadErrors++
	} else {
		s.gateway.stats.ProtocolErrors++
	}
	s.sendMessage(&wire.ServerMessage{Error: socketError})
	s.Close()
}

// refuseService closes the socket with a retry-after from minDelay to twice that.
// Consecutive socket IDs spread the retries evenly.
func (s *Socket) refuseService(minDelay time.Duration, message string) {
	delayMs := nodewire.ToMilliseconds(minDelay)
	s.closeWithError(&wire.SocketError{
		Code: wire.ErrorCode_NODE_OVERLOADED, Message: message, RetryAfterMs: delayMs + uint32(s.id)%delayMs,
	})
}

func (s *Socket) refuseForShutdown() {
	s.refuseService(shutdownRetryAfter, "the node is shutting down")
}
