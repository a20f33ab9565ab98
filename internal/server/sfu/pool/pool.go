// Package pool runs in each signaling node. It tracks the SFUs, places the calls
// of the shards that the node leads, and sends each SFU the calls that it serves.
package pool

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/galewright/galewright/internal/platform/wakeup"
	"github.com/galewright/galewright/internal/server/registry"
	relaycontrol "github.com/galewright/galewright/internal/server/relay/control"
	"github.com/galewright/galewright/internal/server/sfu/control"
	"github.com/galewright/galewright/internal/server/tcp"
	"github.com/galewright/galewright/internal/wire"
)

const (
	// maxConnectionCount is several times the SFUs of 40,000 sessions.
	maxConnectionCount = 1024
	// TokenLifetime is that of a leg's token, which is replaced in each tokenRenewalInterval.
	TokenLifetime        = 24 * time.Hour
	tokenRenewalInterval = 10 * time.Minute
)

// ErrSFUUnavailable reports that this node has no connection to an SFU.
var ErrSFUUnavailable = errors.New("pool: the SFU is not connected")

// Cluster is the signaling node that runs a [Pool].
type Cluster interface {
	// ListSFUCalls returns the immutable calls of the led shards that need an SFU.
	ListSFUCalls(ctx context.Context) ([]*registry.Call, error)
	// AssignSFU proposes an assignment and does not wait.
	AssignSFU(change *registry.CallChange)
	// LocateCalls returns the location of each call, or nil for one that is unknown.
	LocateCalls(ctx context.Context, callIDs []string) ([]*wire.Location, error)
	// IssueLegToken returns a token of role that lasts [TokenLifetime].
	IssueLegToken(ctx context.Context, sessionID string, role wire.Role) (string, error)
	ListTaggedURLs() []string
}

// Config configures a [Pool].
type Config struct {
	Cluster Cluster
	Region  string
	// TLS, if set, secures the SFUs' connections.
	TLS    *tls.Config
	Logger *slog.Logger
	// GetStorageID returns control.Command.StorageId. Only [Pool.Serve] needs it.
	GetStorageID func() string
}

// Pool is safe for concurrent use.
type Pool struct {
	config Config

	// mutex protects the fields below, and those of each connection.
	mutex       sync.Mutex
	placer      *placer
	connections map[*Connection]bool
	// calls is the result of the newest ListSFUCalls.
	calls         []*registry.Call
	proposalCount uint64
}

// Connection is the control connection of one SFU. [Pool.Serve] drives it with sockets, and the simulation directly.
type Connection struct {
	wakeup wakeup.Signal
	// report is the newest, or nil.
	report *control.Report
	// sent holds the newest version that was sent of each call.
	sent        map[slot]sentCall
	setDraining *bool
}

type sentCall struct {
	call   *registry.Call
	sentAt time.Time
}

// Stats describe the calls of the shards that this node leads.
type Stats struct {
	// CallCount counts those that need an SFU, of which UnplacedCallCount have no live one.
	CallCount, UnplacedCallCount int
	// ProposalCount is the total of the assignments that the node has proposed.
	ProposalCount uint64
}

// New returns a pool without SFUs.
func New(config Config) *Pool {
	return &Pool{config: config, placer: newPlacer(config.Region), connections: map[*Connection]bool{}}
}

// Serve accepts SFUs and places calls until ctx ends. It closes listener.
func (p *Pool) Serve(ctx context.Context, listener net.Listener) {
	var server sync.WaitGroup
	defer server.Wait()
	server.Go(func() { tcp.Serve(ctx, listener, maxConnectionCount, p.serveConnection) })
	for ticks := time.Tick(TickInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
			if calls, err := p.config.Cluster.ListSFUCalls(ctx); err == nil {
				p.locateCalls(ctx, calls)
				p.HandleTick(calls)
			}
		}
	}
}

// locateCalls asks for the location of each call that the placer has not seen yet.
func (p *Pool) locateCalls(ctx context.Context, calls []*registry.Call) {
	p.mutex.Lock()
	callIDs := p.placer.listUnlocated(calls)
	p.mutex.Unlock()
	if len(callIDs) == 0 {
		return
	}
	// After an error the next tick asks again.
	locations, _ := p.config.Cluster.LocateCalls(ctx, callIDs)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for index, location := range locations {
		p.placer.setLocation(callIDs[index], location)
	}
}

// HandleTick takes the result of ListSFUCalls in each [TickInterval].
func (p *Pool) HandleTick(calls []*registry.Call) {
	p.mutex.Lock()
	changes := p.placer.placeCalls(calls)
	p.calls, p.proposalCount = calls, p.proposalCount+uint64(len(changes))
	for conn := range p.connections {
		conn.wakeup.Notify()
	}
	p.mutex.Unlock()
	for _, change := range changes {
		assignment := cmp.Or(change.AssignSfu, change.AssignStandbySfu)
		p.config.Logger.Info("assigning an SFU",
			"call", change.CallId, "sfu", assignment.SfuId, "sequence", assignment.Sequence, "standby", change.AssignSfu == nil)
		p.config.Cluster.AssignSFU(change)
	}
}

func (p *Pool) serveConnection(ctx context.Context, socket net.Conn) {
	framed := relaycontrol.NewConn(tcp.SecureServer(socket, p.config.TLS))
	conn := &Connection{wakeup: wakeup.NewSignal()}
	group, groupContext := errgroup.WithContext(ctx)
	context.AfterFunc(groupContext, func() { socket.Close() })
	group.Go(func() error { return p.readReports(framed, conn) })
	group.Go(func() error { return p.writeCommands(groupContext, framed, conn) })
	err := group.Wait()
	if p.HandleDisconnect(conn); ctx.Err() == nil && conn.report != nil {
		p.config.Logger.Warn("the connection of an SFU has ended", "sfu", conn.report.Id, "error", err)
	}
}

func (p *Pool) readReports(framed *relaycontrol.Conn, conn *Connection) error {
	for {
		report := new(control.Report)
		if err := framed.Read(report); err != nil {
			return err
		}
		if report.Id == "" || report.MaxLegCount == 0 {
			return errors.New("the report lacks an ID or max_leg_count")
		}
		p.HandleReport(conn, report)
	}
}

// HandleReport takes a valid report. The first one registers conn.
func (p *Pool) HandleReport(conn *Connection, report *control.Report) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	conn.report, p.connections[conn] = report, true
	p.placer.handleReport(report)
}

// HandleDisconnect follows the last use of conn.
func (p *Pool) HandleDisconnect(conn *Connection) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	delete(p.connections, conn)
	p.placer.handleDisconnect(conn.report)
}

func (p *Pool) writeCommands(ctx context.Context, framed *relaycontrol.Conn, conn *Connection) error {
	for sentAt := (time.Time{}); ; {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-conn.wakeup:
		}
		command, err := p.BuildCommand(ctx, conn)
		if err != nil {
			return err
		}
		if len(command.Assignments) == 0 && command.SetDraining == nil && time.Since(sentAt) < control.KeepaliveInterval {
			continue
		}
		command.StorageId = p.config.GetStorageID()
		command.NodeUrls, sentAt = p.config.Cluster.ListTaggedURLs(), time.Now()
		if err := framed.Write(command); err != nil {
			return err
		}
	}
}

// BuildCommand returns the news for conn, which has reported, without the nodes' URLs.
func (p *Pool) BuildCommand(ctx context.Context, conn *Connection) (*control.Command, error) {
	command, incarnation := p.takeCommand(conn)
	return command, p.addTokens(ctx, command, incarnation)
}

// takeCommand returns the news for conn, without tokens. An SFU also learns that one of its calls has moved.
func (p *Pool) takeCommand(conn *Connection) (command *control.Command, incarnation uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	command, previous := &control.Command{SetDraining: conn.setDraining}, conn.sent
	conn.setDraining, conn.sent = nil, make(map[slot]sentCall, len(previous))
	for _, call := range p.calls {
		for _, key := range listSlots(call) {
			sent, wasSent := previous[key]
			isAssigned := key.getAssignment(call).GetIncarnation() == conn.report.Incarnation
			if (isAssigned || wasSent) && (sent.call != call || time.Since(sent.sentAt) >= tokenRenewalInterval) {
				command.Assignments, sent = append(command.Assignments, key.buildAssignment(call)), sentCall{call, time.Now()}
			}
			if isAssigned {
				conn.sent[key] = sent
			}
		}
	}
	return command, conn.report.Incarnation
}

func (p *Pool) addTokens(ctx context.Context, command *control.Command, incarnation uint64) (err error) {
	for _, assignment := range command.Assignments {
		assignment.Tokens = make([]string, len(assignment.Call.Participants))
		for index, participant := range assignment.Call.Participants {
			if !participant.NeedsLeg() || assignment.Call.Sfu.GetIncarnation() != incarnation {
				continue
			}
			if assignment.Tokens[index], err = p.config.Cluster.IssueLegToken(ctx, participant.SessionId, participant.Role.Other()); err != nil {
				return err
			}
		}
	}
	return nil
}

// ListSFUs returns the SFUs that have reported to this node, sorted by ID.
func (p *Pool) ListSFUs() []Status {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.placer.listStatuses()
}

// HasLiveSFU reports whether an SFU reports to this node.
func (p *Pool) HasLiveSFU() bool {
	return slices.ContainsFunc(p.ListSFUs(), func(status Status) bool { return status.IsAlive })
}

// GetStats returns the current gauges and counters.
func (p *Pool) GetStats() Stats {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return Stats{CallCount: len(p.calls), UnplacedCallCount: p.placer.unplacedCount, ProposalCount: p.proposalCount}
}

// SetDraining asks the SFU id to start or stop draining, until it reports that. Its reports tell every node.
func (p *Pool) SetDraining(ctx context.Context, id string, isDraining bool) error {
	for {
		if !p.requestDraining(id, isDraining) {
			return fmt.Errorf("%w: %s", ErrSFUUnavailable, id)
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("SFU %q has not confirmed the request: %w", id, ctx.Err())
		case <-time.After(2 * control.ReportInterval):
		}
		if slices.ContainsFunc(p.ListSFUs(), func(s Status) bool { return s.Id == id && s.IsAlive && s.IsDraining == isDraining }) {
			return nil
		}
	}
}

func (p *Pool) requestDraining(id string, isDraining bool) (isConnected bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for conn := range p.connections {
		if conn.report.Id == id {
			conn.setDraining, isConnected = &isDraining, true
		}
	}
	return isConnected
}
