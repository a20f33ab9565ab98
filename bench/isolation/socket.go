package main

import (
	"cmp"
	"context"
	"log"
	"sync/atomic"

	"github.com/coder/websocket"

	"github.com/galewright/galewright/internal/harness/localcluster"
	"github.com/galewright/galewright/internal/harness/registrytest"
	"github.com/galewright/galewright/internal/wire"
	"github.com/galewright/galewright/internal/wire/token"
)

// session opens sockets, and records what all of them receive.
type session struct {
	cluster      *localcluster.Cluster
	id           string
	lastID       atomic.Uint64
	receivedSize atomic.Int64
	lastRefusal  atomic.Value
}

func (s *session) getLastRefusal() string {
	refusal, _ := s.lastRefusal.Load().(string)
	return refusal
}

// socket ignores every retry-after, and dials again as soon as it is closed.
type socket struct {
	ctx     context.Context
	session *session
	role    token.Role
	url     string
	conn    *websocket.Conn
	// knownVersion stays 0 if ignoresUpdates.
	knownVersion   uint64
	ignoresUpdates bool
}

func (s *session) openSocket(ctx context.Context, role token.Role, nodeIndex int) *socket {
	urls := s.cluster.ListURLs()
	opened := &socket{ctx: ctx, session: s, role: role, url: wire.FormatSocketURL(urls[nodeIndex%len(urls)])}
	opened.dialNode()
	return opened
}

func (s *socket) dialNode() {
	issued, tokenErr := s.session.cluster.IssueToken(s.session.id, s.role, 100**duration)
	conn, _, err := websocket.Dial(s.ctx, s.url, nil)
	if s.conn = conn; s.ctx.Err() != nil {
		return
	}
	if err := cmp.Or(tokenErr, err); err != nil {
		log.Fatal(err)
	}
	context.AfterFunc(s.ctx, func() { _ = conn.CloseNow() })
	conn.SetReadLimit(wire.MaxServerMessageSize)
	s.sendMessage(&wire.ClientMessage{Hello: &wire.Hello{
		ProtocolVersion: wire.ProtocolVersion, Token: issued,
		Instance: registrytest.NewInstance(1), SocketSequence: s.session.lastID.Add(1),
	}})
}

// sendMessage leaves errors to the next read.
func (s *socket) sendMessage(message *wire.ClientMessage) {
	message.KnownVersion = s.knownVersion
	if payload, err := message.MarshalVT(); err == nil && s.conn != nil {
		_ = s.conn.Write(s.ctx, websocket.MessageBinary, payload)
	}
}

// callRequests sends requests in one message, and returns after their replies or the loss of the socket.
func (s *socket) callRequests(requests ...*wire.Request) {
	for _, request := range requests {
		request.Id = s.session.lastID.Add(1)
	}
	s.sendMessage(&wire.ClientMessage{Requests: requests})
	for replyCount := 0; replyCount < len(requests) && s.ctx.Err() == nil; {
		var message wire.ServerMessage
		_, payload, err := s.conn.Read(s.ctx)
		if err != nil || message.UnmarshalVT(payload) != nil {
			s.dialNode()
			return
		}
		s.session.receivedSize.Add(int64(len(payload)))
		if refusal := cmp.Or(message.Error.GetMessage(), message.Reply.GetMessage()); refusal != "" {
			s.session.lastRefusal.Store(refusal)
		}
		if !s.ignoresUpdates {
			s.knownVersion = max(s.knownVersion, message.Update.GetVersion())
		}
		if message.Reply != nil {
			replyCount++
		}
	}
}
