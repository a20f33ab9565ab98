package main

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/galewright/galewright/internal/harness/registrytest"
	"github.com/galewright/galewright/internal/server/wsloop"
	"github.com/galewright/galewright/internal/wire"
)

const (
	// saveInterval is how often the SDK commits the saved ranges of a running transfer.
	saveInterval = time.Second
	// retryDelay is the least wait before a refused request or socket is repeated.
	retryDelay = 300 * time.Millisecond
	// refusedDialDelay is the SDK's wait between a failed dial and that to the next node.
	refusedDialDelay = 50 * time.Millisecond
	// dialTimeout equals the SDK's.
	dialTimeout = 6 * time.Second
)

// peer speaks the signaling protocol at the SDK's steady rates, without paths or media.
// The field peer drives attempts and offers files, and the expert saves them.
type peer struct {
	// ctx ends the dials.
	ctx       context.Context
	driver    *driver
	hello     *wire.Hello
	isExpert  bool
	sessionID string
	other     *peer

	mutex  *sync.Mutex // protects the fields below, of both peers of the session
	tunnel tunnelEnd
	// socket is nil between a failure and the next dial.
	socket   *wsloop.Conn
	dialedAt time.Time
	// clockOrigin is the zero of the socket's clock, which dates reports. It is zero until the first pong.
	clockOrigin time.Time
	// offlineUntil delays the next dial.
	offlineUntil time.Time
	knownVersion uint64
	grant        *wire.Grant
	files        fileSequence
	reportCount  uint64
	// request is the one unanswered request, or nil.
	request     *wire.Request
	requestedAt time.Time
	// changeMetric names the latency of request if that changes a transfer.
	changeMetric string
	requestCount uint64
	// goal is nil while the session is healthy.
	goal *goal
}

// goal is an attempt that the session must begin and complete.
type goal struct {
	metric    string
	step      wire.Step
	minEpoch  uint64
	startedAt time.Time
	// isAbandoned is true if no phase waits for the goal any longer.
	isAbandoned bool
}

// dialSocket opens a socket to a random node. Its end or failure schedules the next dial.
func (p *peer) dialSocket() {
	dialedAt, d := time.Now(), p.driver
	ctx, cancel := context.WithTimeout(p.ctx, dialTimeout)
	defer cancel()
	p.updateState(func() { p.dialedAt = dialedAt })
	if d.sockets.Dial(ctx, wire.FormatSocketURL(d.urls[rand.N(len(d.urls))]), d.tlsConfig, p.sendHello) != nil {
		p.HandleClose()
	}
}

func (p *peer) sendHello(socket *wsloop.Conn) wsloop.Handler {
	p.updateState(func() {
		p.socket = socket
		p.hello.SocketSequence++
		p.sendHelloLocked()
		p.other.reopenTunnelLocked()
	})
	return p
}

func (p *peer) sendHelloLocked() {
	p.hello.SessionKnown, p.clockOrigin = p.knownVersion > 0, time.Time{}
	message := p.buildReportLocked()
	message.Hello, message.Ping = p.hello, 1
	p.sendMessageLocked(message)
	p.sendRequestLocked()
}

func (p *peer) HandleClose() {
	if p.ctx.Err() != nil {
		return
	}
	p.updateState(func() {
		delay := time.Until(p.offlineUntil)
		switch {
		case p.tunnel.isUsed:
			p.socket = nil
			return
		case delay > 0:
		case p.socket == nil:
			p.driver.results.recordSample("error: dial failed", p.dialedAt)
			delay = refusedDialDelay
		default:
			p.driver.results.recordSample("error: socket lost", time.Now())
		}
		p.socket = nil
		time.AfterFunc(delay, p.dialSocket)
	})
}

func (p *peer) HandleMessage(payload []byte) {
	var message wire.ServerMessage
	if message.UnmarshalVT(payload) != nil {
		p.driver.results.recordSample("error: malformed", time.Now())
		return
	}
	p.updateState(func() { p.handleMessageLocked(&message) })
}

func (p *peer) handleMessageLocked(message *wire.ServerMessage) {
	results := p.driver.results
	origin := time.Now().Add(-time.Duration(message.SocketClockMs) * time.Millisecond)
	if message.SocketClockMs > 0 && (p.clockOrigin.IsZero() || origin.Before(p.clockOrigin)) {
		p.clockOrigin = origin
	}
	if message.Tunnel != nil {
		p.other.handleTunnelFrameLocked(message.Tunnel)
	}
	if message.Welcome != nil && message.Error == nil && p.hello.SessionKnown {
		results.recordSample("resume", p.dialedAt)
	}
	if failure := message.Error; failure != nil {
		metric := "error: " + failure.Code.String()
		if failure.Code == wire.ErrorCode_NODE_OVERLOADED && p.knownVersion == 0 {
			metric = "refusal"
		}
		results.recordSample(metric, p.dialedAt)
		p.offlineUntil = time.Now().Add(max(retryDelay, time.Duration(failure.RetryAfterMs)*time.Millisecond))
	}
	if update := message.Update; update != nil {
		if update.BaseVersion <= p.knownVersion {
			p.knownVersion = max(p.knownVersion, update.Version)
		}
		if update.Grant != nil && update.Grant.Version >= p.grant.GetVersion() {
			p.grant = update.Grant
		}
		p.files.recordTransfers(update.Transfers)
	}
	if reply := message.Reply; reply != nil && reply.RequestId == p.request.GetId() {
		p.handleReplyLocked(reply)
	}
}

func (p *peer) handleReplyLocked(reply *wire.Reply) {
	switch reply.Result {
	case wire.Result_QUEUED:
	case wire.Result_APPLIED, wire.Result_STALE:
		if p.request.GetChangeTransfers() != nil && reply.Result == wire.Result_APPLIED {
			p.driver.results.recordSample(p.changeMetric, p.requestedAt)
			p.files.requestedInterval = time.Duration(reply.DelayMs) * time.Millisecond
		}
		p.request = nil
	default:
		p.driver.results.recordSample("error: "+reply.Result.String(), p.requestedAt)
		time.AfterFunc(
			max(retryDelay, time.Duration(reply.DelayMs)*time.Millisecond),
			func() { p.updateState(p.sendRequestLocked) },
		)
	}
}

// updateState calls change with the mutex held, and then takes the next step toward the goal or of a file.
func (p *peer) updateState(change func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	change()
	p.advanceLocked()
}

func (p *peer) advanceLocked() {
	if p.request != nil || p.grant == nil || !p.canSendLocked() {
		return
	}
	switch grant := p.grant; {
	case p.goal == nil:
		p.requestTunnelLocked()
		if change, metric := p.files.takeChange(p.isExpert); change != nil {
			p.changeMetric, p.files.changedAt = metric, time.Now()
			p.submitLocked(registrytest.NewChanges(change))
		}
	case grant.Epoch == 0:
		p.submitLocked(registrytest.NewJoin())
	case grant.Epoch >= p.goal.minEpoch && grant.Outcome == wire.Outcome_RECOVERED:
		if !p.isExpert {
			p.driver.results.recordSample(p.goal.metric, p.goal.startedAt)
			if !p.goal.isAbandoned {
				p.driver.pendingCount.Add(-1)
			}
		}
		p.goal = nil
	case p.isExpert:
	case grant.Outcome == wire.Outcome_OPEN:
		p.submitLocked(registrytest.NewCompletion(grant.PreferredPath))
	default:
		p.submitLocked(registrytest.NewAttempt(grant.Outcome, p.goal.step, 0))
	}
}

// startGoal must be called for a healthy field peer.
func (p *peer) startGoal(metric string, step wire.Step) {
	p.updateState(func() {
		p.goal = &goal{metric: metric, step: step, minEpoch: p.grant.GetEpoch() + 1, startedAt: time.Now()}
	})
}

// abandonGoal reports whether the peer has a goal. The peer keeps pursuing it, but no phase waits for it.
func (p *peer) abandonGoal() (hasGoal bool) {
	p.updateState(func() {
		if hasGoal = p.goal != nil; hasGoal {
			p.goal.isAbandoned = true
		}
	})
	return hasGoal
}

// disconnect closes the socket and dials again after outage.
func (p *peer) disconnect(outage time.Duration) {
	p.updateState(func() {
		if p.offlineUntil = time.Now().Add(outage); p.socket != nil {
			p.socket.Abort()
		}
	})
}

// sendReport pings with every second report, as the SDK does.
func (p *peer) sendReport() {
	p.updateState(func() {
		if p.tunnel.isUsed {
			return // The expert's message carries this report.
		}
		p.reportCount++
		message := p.buildReportLocked()
		message.Ping = p.reportCount % 2
		if field := p.other; field.tunnel.isUsed && field.canSendLocked() {
			message.Tunnel = field.signMessageLocked(field.buildReportLocked())
		}
		p.sendMessageLocked(message)
	})
}

func (p *peer) buildReportLocked() *wire.ClientMessage {
	message := &wire.ClientMessage{Report: &wire.Report{Epoch: p.grant.GetEpoch(), Status: wire.Status_HEALTHY}}
	if p.goal != nil {
		message.Report.Status = wire.Status_RECOVERING
	}
	if !p.clockOrigin.IsZero() {
		message.SocketClockMs = time.Since(p.clockOrigin).Milliseconds()
	}
	return message
}

func (p *peer) advanceTransfer() { p.updateState(func() { p.files.isDue = true }) }

func (p *peer) submitLocked(request *wire.Request) {
	p.requestCount++
	request.Id, request.Epoch = p.requestCount, p.grant.Epoch
	p.request, p.requestedAt = request, time.Now()
	p.sendRequestLocked()
}

func (p *peer) sendRequestLocked() {
	if p.request != nil {
		p.sendMessageLocked(&wire.ClientMessage{Requests: []*wire.Request{p.request}})
	}
}

func (p *peer) sendMessageLocked(message *wire.ClientMessage) {
	if p.tunnel.isUsed {
		if p.tunnel.isOpen {
			p.other.sendMessageLocked(&wire.ClientMessage{Tunnel: p.signMessageLocked(message)})
		}
		return
	}
	message.KnownVersion = p.knownVersion
	if encoded, err := message.MarshalVT(); err == nil && p.socket != nil {
		p.socket.Send(encoded)
	}
}
