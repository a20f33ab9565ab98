package leader

import (
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/registrytest"
	"github.com/galewright/galewright/internal/server/signaling/gateway"
	"github.com/galewright/galewright/internal/wire"
	"github.com/galewright/galewright/internal/wire/token"
)

// fakePeer is one socket. Unless isSilent, it repeats its newest report as a real peer does.
type fakePeer struct {
	fixture    *fixture
	sessionID  string
	hello      *wire.Hello
	socket     *gateway.Socket
	isSilent   bool
	report     *wire.Report
	reportedAt time.Time

	knownVersion, lastRequestID uint64
	grant                       *wire.Grant
	pathConfigs                 map[uint32]*wire.PathConfig
	replies                     map[uint64][]*wire.Reply
	transfers                   map[uint64]*wire.Transfer
	endReason                   wire.Reason
	receivedSize                int
	signals                     []*wire.Signal
	socketError                 *wire.SocketError
}

func (f *fixture) connectPeer(sessionID string, role token.Role) *fakePeer {
	issued, err := f.keys.Issue(sessionID, role, f.GetWallTime(), time.Hour)
	require.NoError(f.t, err)
	instance := registrytest.NewInstance(uint64(len(f.peers) + 1))
	return f.openSocket(
		sessionID, &wire.Hello{ProtocolVersion: wire.ProtocolVersion, Token: issued, Instance: instance},
	)
}

func (f *fixture) openSocket(sessionID string, hello *wire.Hello) *fakePeer {
	return f.sendFirstMessage(sessionID, &wire.ClientMessage{Hello: hello})
}

func (f *fixture) sendFirstMessage(sessionID string, message *wire.ClientMessage) *fakePeer {
	hello := message.Hello
	p := &fakePeer{
		knownVersion: message.KnownVersion,
		fixture:      f, sessionID: sessionID, hello: hello, report: &wire.Report{}, reportedAt: f.now,
		pathConfigs: map[uint32]*wire.PathConfig{}, replies: map[uint64][]*wire.Reply{},
		transfers: map[uint64]*wire.Transfer{},
	}
	p.socket = f.gateway.OpenSocket(p)
	f.peers = append(f.peers, p)
	hello.SocketSequence++
	p.sendMessage(message)
	return p
}

// requestJoin connects both peers of a new session, which both ask to join.
func (f *fixture) requestJoin() (field, expert *fakePeer) {
	id := f.newSessionID()
	field, expert = f.connectPeer(id, token.RoleField), f.connectPeer(id, token.RoleExpert)
	field.submitRequest(registrytest.NewJoin())
	expert.submitRequest(registrytest.NewJoin())
	return field, expert
}

// joinSession returns a session that is healthy under epoch 1 on direct path 1.
func (f *fixture) joinSession() (field, expert *fakePeer) {
	field, expert = f.requestJoin()
	f.waitForEpoch(expert, 1)
	expert.submitRequest(registrytest.NewCompletion(1))
	field.sendReport(wire.Status_HEALTHY)
	expert.sendReport(wire.Status_HEALTHY)
	f.events = nil
	return field, expert
}

func (f *fixture) waitForEpoch(p *fakePeer, epoch uint64) {
	f.t.Helper()
	for deadline := f.now.Add(time.Minute); p.grant.GetEpoch() < epoch; f.advanceTime(TickInterval) {
		require.True(f.t, f.now.Before(deadline), "epoch %d did not begin", epoch)
	}
}

func (p *fakePeer) Send(payload []byte) {
	message := new(wire.ServerMessage)
	require.NoError(p.fixture.t, message.UnmarshalVT(payload))
	p.receivedSize += len(payload)
	if update := message.Update; update != nil {
		p.endReason = update.EndReason
		for _, transfer := range update.Transfers {
			p.transfers[transfer.Id] = transfer
		}
		if update.BaseVersion <= p.knownVersion {
			p.knownVersion = update.Version
		}
		if update.Grant != nil {
			p.grant = update.Grant
		}
		for _, config := range update.PathConfigs {
			p.pathConfigs[config.Id] = config
		}
	}
	if reply := message.Reply; reply != nil {
		p.replies[reply.RequestId] = append(p.replies[reply.RequestId], reply)
	}
	if message.Signal != nil {
		p.signals = append(p.signals, message.Signal)
	}
	p.socketError = message.Error
}

func (p *fakePeer) Close() { p.isSilent = true }

// getClockMs returns a clock whose origin the nodes do not know.
func (p *fakePeer) getClockMs() int64 { return p.fixture.now.UnixMilli() - 999e9 }

func (p *fakePeer) sendMessage(message *wire.ClientMessage) {
	message.KnownVersion, message.SentAtMs = p.knownVersion, p.getClockMs()
	payload, err := message.MarshalVT()
	require.NoError(p.fixture.t, err)
	p.socket.HandleMessage(payload)
	p.fixture.runTasks()
}

func (p *fakePeer) submitRequest(request *wire.Request) (id uint64) {
	p.lastRequestID++
	request.Id, request.Epoch = p.lastRequestID, p.grant.GetEpoch()
	p.sendMessage(&wire.ClientMessage{Requests: []*wire.Request{request}})
	return request.Id
}

func (p *fakePeer) beginStep(step wire.Step, usePath uint32) (id uint64) {
	return p.submitRequest(registrytest.NewAttempt(p.grant.Outcome, step, usePath))
}

// getReply returns the newest reply to a request, or nil.
func (p *fakePeer) getReply(id uint64) *wire.Reply {
	if replies := p.replies[id]; len(replies) > 0 {
		return replies[len(replies)-1]
	}
	return nil
}

func (p *fakePeer) sendReport(status wire.Status) {
	p.report, p.reportedAt, p.isSilent = &wire.Report{Epoch: p.grant.GetEpoch(), Status: status}, time.Time{}, false
	p.repeatReport()
}

func (p *fakePeer) repeatReport() {
	if !p.isSilent && p.fixture.now.Sub(p.reportedAt) >= wire.ReportInterval {
		p.reportedAt = p.fixture.now
		p.sendMessage(&wire.ClientMessage{Report: p.report})
	}
}

func (p *fakePeer) getServerStatus() wire.Status {
	return p.fixture.inspectSession(p.sessionID).Summary.Status
}
