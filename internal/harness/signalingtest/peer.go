package signalingtest

import (
	"context"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/registrytest"
	"github.com/galewright/galewright/internal/harness/testsupport"
	"github.com/galewright/galewright/internal/server/mesh"
	"github.com/galewright/galewright/internal/wire"
	"github.com/galewright/galewright/internal/wire/token"
)

// Peer is one WebSocket that sends only what its test tells it to.
type Peer struct {
	Conn *websocket.Conn
	// Grant and PathConfigs accumulate the updates received so far.
	Grant       *wire.Grant
	PathConfigs map[uint32]*wire.PathConfig

	t             testing.TB
	knownVersion  uint64
	lastRequestID uint64
}

// NewHello returns the hello of a new instance on a new store.
func (c *Cluster) NewHello(sessionID string, role token.Role) *wire.Hello {
	return &wire.Hello{
		ProtocolVersion: wire.ProtocolVersion, Token: c.IssueToken(sessionID, role, time.Now()),
		Instance: registrytest.NewInstance(wire.GenerateID()),
	}
}

// OpenSocket connects to node id without sending anything.
func (c *Cluster) OpenSocket(id mesh.NodeID) *Peer {
	conn, response, err := websocket.Dial(c.t.Context(), c.GetURL(id), &websocket.DialOptions{HTTPClient: c.HTTPClient})
	require.NoError(c.t, err)
	if response.Body != nil {
		response.Body.Close()
	}
	conn.SetReadLimit(wire.MaxServerMessageSize)
	c.t.Cleanup(func() { _ = conn.CloseNow() })
	return &Peer{Conn: conn, PathConfigs: map[uint32]*wire.PathConfig{}, t: c.t}
}

// Connect opens a socket to node id and sends hello, after raising its socket sequence.
func (c *Cluster) Connect(id mesh.NodeID, hello *wire.Hello) *Peer {
	peer := c.OpenSocket(id)
	hello.SocketSequence++
	peer.Send(&wire.ClientMessage{Hello: hello})
	return peer
}

// Join is a new session whose expert has asked for admission.
type Join struct {
	Field, Expert *Peer
	request       *wire.Request
}

// BeginJoin connects both peers of a new session and submits the join.
func (c *Cluster) BeginJoin(sessionID string, fieldNode, expertNode mesh.NodeID) *Join {
	field := c.Connect(fieldNode, c.NewHello(sessionID, token.RoleField))
	expert := c.Connect(expertNode, c.NewHello(sessionID, token.RoleExpert))
	return &Join{Field: field, Expert: expert, request: expert.Submit(registrytest.NewJoin())}
}

// Complete waits for the admission and marks the attempt recovered on the direct path.
func (j *Join) Complete() {
	j.Expert.Receive(func(message *wire.ServerMessage) bool {
		result := message.Reply.GetResult()
		if result == wire.Result_UNAVAILABLE {
			j.Expert.Send(&wire.ClientMessage{Requests: []*wire.Request{j.request}})
		}
		if message.Reply != nil && !result.IsFinal() {
			// Only peers that were heard recently are admitted.
			j.Field.Send(&wire.ClientMessage{Report: &wire.Report{}})
			j.Expert.Send(&wire.ClientMessage{Report: &wire.Report{}})
		}
		return result.IsFinal()
	})
	j.Expert.Call(registrytest.NewCompletion(1))
	j.Field.WaitForGrant(func(grant *wire.Grant) bool { return grant.GetOutcome() == wire.Outcome_RECOVERED })
}

// JoinSession begins and completes a join.
func (c *Cluster) JoinSession(sessionID string, fieldNode, expertNode mesh.NodeID) (field, expert *Peer) {
	join := c.BeginJoin(sessionID, fieldNode, expertNode)
	join.Complete()
	return join.Field, join.Expert
}

// Send sends message with the peer's known version. The peer's clock is the Unix time.
func (p *Peer) Send(message *wire.ClientMessage) {
	p.t.Helper()
	message.KnownVersion, message.SentAtMs = p.knownVersion, time.Now().UnixMilli()
	payload, err := message.MarshalVT()
	require.NoError(p.t, err)
	require.NoError(p.t, p.Conn.Write(p.t.Context(), websocket.MessageBinary, payload))
}

// Receive reads messages until one matches, and returns it.
func (p *Peer) Receive(matches func(*wire.ServerMessage) bool) *wire.ServerMessage {
	p.t.Helper()
	ctx, cancel := context.WithTimeout(p.t.Context(), testsupport.Timeout)
	defer cancel()
	for {
		_, payload, err := p.Conn.Read(ctx)
		require.NoError(p.t, err)
		message := new(wire.ServerMessage)
		require.NoError(p.t, message.UnmarshalVT(payload))
		p.applyUpdate(message.Update)
		if matches(message) {
			return message
		}
		require.Nil(p.t, message.Error)
	}
}

func (p *Peer) applyUpdate(update *wire.Update) {
	if update.GetBaseVersion() <= p.knownVersion {
		p.knownVersion = max(p.knownVersion, update.GetVersion())
	}
	if update.GetGrant().GetVersion() > p.Grant.GetVersion() {
		p.Grant = update.Grant
	}
	for _, config := range update.GetPathConfigs() {
		p.PathConfigs[config.Id] = config
	}
}

// ReceiveError returns the error that closes the socket.
func (p *Peer) ReceiveError() *wire.SocketError {
	p.t.Helper()
	return p.Receive(func(message *wire.ServerMessage) bool { return message.Error != nil }).Error
}

// WaitForGrant reads messages until Grant, which may be nil, matches.
func (p *Peer) WaitForGrant(matches func(*wire.Grant) bool) {
	p.t.Helper()
	if !matches(p.Grant) {
		p.Receive(func(*wire.ServerMessage) bool { return matches(p.Grant) })
	}
}

// Submit gives request an ID and the epoch of Grant, sends it and returns it.
func (p *Peer) Submit(request *wire.Request) *wire.Request {
	p.t.Helper()
	p.lastRequestID++
	request.Id, request.Epoch = p.lastRequestID, p.Grant.GetEpoch()
	p.Send(&wire.ClientMessage{Requests: []*wire.Request{request}})
	return request
}

// WaitForReply returns the next reply to request, final or not.
func (p *Peer) WaitForReply(request *wire.Request) *wire.Reply {
	p.t.Helper()
	return p.Receive(func(message *wire.ServerMessage) bool { return message.Reply.GetRequestId() == request.Id }).Reply
}

// WaitForResult returns the final reply to request, which it resends after UNAVAILABLE.
func (p *Peer) WaitForResult(request *wire.Request) *wire.Reply {
	p.t.Helper()
	for {
		reply := p.WaitForReply(request)
		require.NotEqual(p.t, wire.Result_RETRY_LATER, reply.Result, reply.Message)
		if reply.Result.IsFinal() {
			return reply
		}
		if reply.Result == wire.Result_UNAVAILABLE {
			p.Send(&wire.ClientMessage{Requests: []*wire.Request{request}})
		}
	}
}

// Call submits request and returns its final reply.
func (p *Peer) Call(request *wire.Request) *wire.Reply {
	p.t.Helper()
	return p.WaitForResult(p.Submit(request))
}
