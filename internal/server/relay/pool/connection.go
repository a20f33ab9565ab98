package pool

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/platform/wakeup"
	"github.com/galewright/galewright/internal/server/relay/control"
	"github.com/galewright/galewright/internal/server/tcp"
)

const (
	// maxConnections limits control connections; ten times the target has 300 relays.
	maxConnections = 2048
	// maxBridgeCount of them may carry browsers, so that those cannot keep a restarted relay out.
	maxBridgeCount = maxConnections - 512
	// confirmTimeout bounds one Leadership.Confirm call. Heartbeats repeat a lost ReadIndex message, so a retry
	// gains nothing. It must exceed a round among starved nodes, or the relay would get no reservation.
	confirmTimeout = 15 * time.Second
	// confirmRetryDelay keeps a deposed leader from calling Confirm in a busy loop.
	confirmRetryDelay = 100 * time.Millisecond
)

var errDuplicateID = errors.New("pool: duplicate relay ID")

// syncPhase is the progress of one shard on one connection.
type syncPhase int

const (
	phaseConfirming syncPhase = iota // Leadership.Confirm is running
	phaseConfirmed                   // the next command carries a snapshot
	phaseStreaming                   // commands carry changed sessions
)

type shardSync struct {
	phase           syncPhase
	changedSessions map[string]struct{}
}

// connection is one relay's control connection, and what remains to be sent on it.
// It queues session IDs, not messages, so a slow relay needs bounded memory.
type connection struct {
	pool    *Pool
	relayID string
	host    string
	cancel  context.CancelFunc
	wakeup  wakeup.Signal

	syncs                        map[*Shard]*shardSync
	failureCount, complaintCount uint32
	draining                     *bool
	tickets                      ticketCommands
	// uptime is that of the latest report. drainRequestedAt is the uptime at which draining was set.
	uptime, drainRequestedAt time.Duration
}

func (p *Pool) serveConnection(ctx context.Context, socket net.Conn) {
	connectionContext, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(connectionContext, func() { socket.Close() })
	stream := tcp.SecureServer(socket, p.config.TLS)
	c := &connection{pool: p, cancel: cancel, wakeup: wakeup.NewSignal(), syncs: map[*Shard]*shardSync{}}
	c.host, _, _ = net.SplitHostPort(socket.RemoteAddr().String())
	err := c.readReports(connectionContext, control.NewConn(stream))
	// A duplicate redials without end, so runMaintenance logs it once.
	if err != nil && ctx.Err() == nil && !errors.Is(err, errDuplicateID) {
		p.config.Logger.Warn(
			"relay control connection ended", "relay", c.relayID, "address", socket.RemoteAddr(), "error", err,
		)
	}
}

// serveBridge returns at once at the limit. The browser then dials again, and the relay selects a random node.
func (p *Pool) serveBridge(ctx context.Context, conn *control.Conn, firstMessage []byte) {
	defer p.bridgeCount.Add(-1)
	if p.bridgeCount.Add(1) <= maxBridgeCount {
		p.config.ServeBridge(ctx, conn, firstMessage)
	}
}

// readReports runs the connection until it fails.
func (c *connection) readReports(ctx context.Context, conn *control.Conn) error {
	var first control.Report
	if err := conn.Read(&first); err != nil {
		return err
	}
	if first.BridgedMessage != nil && c.pool.config.ServeBridge != nil {
		c.pool.serveBridge(ctx, conn, first.BridgedMessage)
		return nil
	}
	if err := validateHello(first.Hello); err != nil {
		return err
	}
	c.relayID = first.Hello.RelayId
	r := c.attachRelay(&first)
	if r == nil {
		refusal := &control.Command{Refusal: fmt.Sprintf("another running relay has the ID %q", c.relayID)}
		return errors.Join(errDuplicateID, conn.Write(refusal))
	}
	defer c.detachRelay(r)
	c.pool.goroutines.Go(func() { c.writeCommands(ctx, conn) })
	for {
		var report control.Report
		if err := conn.Read(&report); err != nil {
			return err
		}
		c.pool.mutex.Lock()
		c.applyReportLocked(r, &report)
		c.pool.mutex.Unlock()
		c.checkTickets(report.Tickets)
		if record := c.pool.config.RecordPathTotals; record != nil && len(report.PathTotals) > 0 {
			record(report.PathTotals)
		}
	}
}

func validateHello(hello *control.Hello) error {
	if hello.GetProtocolVersion() != control.ProtocolVersion {
		return fmt.Errorf("protocol_version is %d, expected %d", hello.GetProtocolVersion(), control.ProtocolVersion)
	}
	if hello.RelayId == "" || hello.EgressLimit <= 0 || hello.MaxPathRate <= 0 || hello.MaxAllocations == 0 {
		return errors.New("hello lacks relay_id, egress_limit, max_path_rate or max_allocations")
	}
	return nil
}

// attachRelay makes c the relay's connection, and ends its previous one.
// It returns nil if another process with the same ID still reports.
func (c *connection) attachRelay(first *control.Report) *relay {
	p := c.pool
	p.mutex.Lock()
	defer p.mutex.Unlock()
	index, found := p.searchRelaysLocked(c.relayID)
	if !found {
		p.relays = slices.Insert(p.relays, index, &relay{})
	}
	r := p.relays[index]
	if now := time.Now(); r.isAlive(now) && r.hello.Incarnation != first.Hello.Incarnation {
		r.duplicateAddress, r.duplicateAt = c.host, now
		return nil
	}
	if r.connection != nil {
		r.connection.cancel()
	}
	r.hello, r.connection = first.Hello, c
	c.applyReportLocked(r, first)
	c.wakeup.Notify()
	return r
}

func (c *connection) detachRelay(r *relay) {
	c.pool.mutex.Lock()
	defer c.pool.mutex.Unlock()
	if r.connection == c {
		r.connection = nil
	}
}

func (c *connection) applyReportLocked(r *relay, report *control.Report) {
	if r.connection != c {
		return
	}
	now := time.Now()
	r.load, r.draining, r.isStopping, r.reportedAt = report.Load, report.Draining, report.Stopping, now
	previousUptime := c.uptime
	if c.uptime = time.Duration(report.UptimeUs) * time.Microsecond; previousUptime != 0 {
		c.pool.recordReportGapLocked(now, r, c.uptime-previousUptime)
	}
	r.failures.add(now, report.FailureCount)
	c.applyTicketReportLocked(now, r.hello, report)
	r.evidence.AddComplaints(now, int(report.ComplaintCount))
	for shard := range c.syncs {
		if slices.Contains(report.RejectedShards, shard.leadership.Shard) {
			delete(c.syncs, shard) // The next command starts again with Confirm.
		}
	}
}

func (c *connection) markChangedLocked(shard *Shard, sessionID string) {
	if state := c.syncs[shard]; state != nil && state.phase == phaseStreaming {
		state.changedSessions[sessionID] = struct{}{}
		c.wakeup.Notify()
	}
}

func (c *connection) writeCommands(ctx context.Context, conn *control.Conn) {
	defer c.cancel()
	renewals := time.NewTicker(control.RenewalInterval)
	defer renewals.Stop()
	for {
		renew := false
		select {
		case <-ctx.Done():
			return
		case <-renewals.C:
			renew = true
		case <-c.wakeup:
		}
		command := c.buildCommand(ctx, renew)
		if (renew || command.SizeVT() > 0) && conn.Write(command) != nil {
			return
		}
	}
}

// buildCommand takes everything that is pending. With renew, it names unchanged
// shards too: one renewal per shard covers all of its reservations.
func (c *connection) buildCommand(ctx context.Context, renew bool) *control.Command {
	p := c.pool
	p.mutex.Lock()
	defer p.mutex.Unlock()
	command := &control.Command{FailureCount: c.failureCount, Draining: c.draining, RequestedAtUs: c.drainRequestedAt.Microseconds()}
	c.failureCount, c.draining, c.drainRequestedAt = 0, nil, 0
	c.tickets.fillCommand(command)
	command.ComplaintCount, c.complaintCount = c.complaintCount, 0
	maps.DeleteFunc(c.syncs, func(shard *Shard, _ *shardSync) bool { return p.shards[shard.leadership.Shard] != shard })
	for _, shard := range p.shards {
		state := c.syncs[shard]
		switch {
		case state == nil:
			state = &shardSync{changedSessions: map[string]struct{}{}}
			c.syncs[shard] = state
			p.goroutines.Go(func() { c.confirmLeadership(ctx, shard, state) })
		case state.phase == phaseConfirming:
		case state.phase == phaseConfirmed || renew || len(state.changedSessions) > 0:
			command.Updates = append(command.Updates, c.buildUpdateLocked(shard, state))
		}
	}
	return command
}

func (c *connection) buildUpdateLocked(shard *Shard, state *shardSync) *control.ShardUpdate {
	update := &control.ShardUpdate{Shard: shard.leadership.Shard, Term: shard.leadership.Term}
	if state.phase == phaseConfirmed {
		state.phase = phaseStreaming
		update.Snapshot, update.Reservations = true, shard.encodeSnapshotLocked(c.relayID)
	}
	for sessionID := range state.changedSessions {
		update.Reservations = append(update.Reservations, shard.encodeReservationLocked(sessionID, c.relayID))
	}
	clear(state.changedSessions)
	return update
}

// confirmLeadership moves state to phaseConfirmed, or discards it for a retry.
func (c *connection) confirmLeadership(ctx context.Context, shard *Shard, state *shardSync) {
	confirmContext, cancel := context.WithTimeout(ctx, confirmTimeout)
	err := shard.leadership.Confirm(confirmContext)
	cancel()
	if err != nil {
		select {
		case <-ctx.Done():
		case <-time.After(confirmRetryDelay):
		}
	}
	c.pool.mutex.Lock()
	defer c.pool.mutex.Unlock()
	if err == nil {
		state.phase = phaseConfirmed
	} else if c.syncs[shard] == state {
		delete(c.syncs, shard)
	}
	c.wakeup.Notify()
}
