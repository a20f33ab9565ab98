// Package pool is a signaling node's view of the relays. It accepts their control
// connections, places paths on them, and keeps their reservations equal to those
// of the shards that the node leads.
//
// All methods are safe for concurrent use, and none waits for the network.
package pool

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/galewright/galewright/internal/server/relay/control"
	"github.com/galewright/galewright/internal/server/relay/ticketing"
	"github.com/galewright/galewright/internal/server/tcp"
)

var (
	// ErrNoCapacity reports that no relay can take another path.
	ErrNoCapacity = errors.New("pool: no relay has capacity")
	// ErrRelayUnavailable reports that a relay is unknown, dead or draining.
	ErrRelayUnavailable = errors.New("pool: relay is unavailable")
)

// Config configures a [Pool].
type Config struct {
	// ServeBridge, if not nil, serves a connection that carries a browser's signaling, until that ends.
	ServeBridge func(ctx context.Context, conn *control.Conn, firstMessage []byte)
	// AdmissionRate is the cluster's budget in admissions a second, of which each relay gets a share.
	AdmissionRate float64
	// FindRevokedTickets, if not nil, must not block. It calls revoke later if any of tickets is revoked.
	FindRevokedTickets func(tickets [][]byte, revoke func(revoked [][]byte))
	// RecordPathTotals, if not nil, must not block.
	RecordPathTotals func([]*control.PathTotal)
	// Listener accepts the relays' control connections. The pool closes it.
	Listener net.Listener
	// TLS, if not nil, is the server side of mutual TLS. ClientCAs defaults to RootCAs.
	TLS *tls.Config
	// Random makes placement reproducible. The default is randomly seeded.
	Random *rand.Rand
	// Logger defaults to discarding.
	Logger *slog.Logger
}

// Pool tracks the relays that are connected to one signaling node.
type Pool struct {
	config      Config
	cancel      context.CancelFunc
	goroutines  sync.WaitGroup
	bridgeCount atomic.Int32

	// mutex protects the fields below, config.Random, and all mutable fields of
	// every relay, connection and Shard.
	mutex   sync.Mutex
	relays  []*relay // sorted by ID
	shards  map[uint32]*Shard
	tickets *ticketing.Directory
}

// New starts a pool. The caller must call [Pool.Close].
func New(config Config) *Pool {
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	if config.Random == nil {
		config.Random = rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))
	}
	ctx, cancel := context.WithCancel(context.Background())
	p := &Pool{config: config, cancel: cancel, shards: map[uint32]*Shard{}, tickets: ticketing.NewDirectory(config.AdmissionRate)}
	p.goroutines.Go(func() { tcp.Serve(ctx, config.Listener, maxConnections, p.serveConnection) })
	p.goroutines.Go(func() { p.runMaintenance(ctx) })
	return p
}

// Close disconnects from all relays. Their reservations stay until the leases end.
func (p *Pool) Close() {
	p.cancel()
	p.goroutines.Wait()
}

// GetStatus returns the status of a relay. The result is false if the relay has
// not connected since this pool started, which says nothing about its health.
func (p *Pool) GetStatus(relayID string) (Status, bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if r := p.findRelayLocked(relayID); r != nil {
		now := time.Now()
		return r.getStatus(now, p.getTypicalFailureRatioLocked(now)), true
	}
	return Status{}, false
}

// ListRelays returns the status of every known relay, sorted by ID.
func (p *Pool) ListRelays() []Status {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	typicalRatio := p.getTypicalFailureRatioLocked(now)
	statuses := make([]Status, len(p.relays))
	for index, r := range p.relays {
		statuses[index] = r.getStatus(now, typicalRatio)
	}
	return statuses
}

// AddDeadRelay lists a relay whose last report reached another node reportAge ago, unless it is known.
func (p *Pool) AddDeadRelay(relayID string, reportAge time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if index, found := p.searchRelaysLocked(relayID); !found && reportAge < deadRelayRetention {
		dead := &relay{hello: &control.Hello{RelayId: relayID}, reportedAt: time.Now().Add(-reportAge)}
		p.relays = slices.Insert(p.relays, index, dead)
	}
}

// SetDraining asks a relay to start or stop draining. The relay then reports its
// new state to all signaling nodes, this one included. A restart ends draining.
func (p *Pool) SetDraining(relayID string, draining bool) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	r := p.findRelayLocked(relayID)
	if r == nil || r.connection == nil {
		return fmt.Errorf("%w: %q is not connected", ErrRelayUnavailable, relayID)
	}
	if r.isStopping && !draining {
		return fmt.Errorf("%w: %q is shutting down, so its drain cannot be cancelled", ErrRelayUnavailable, relayID)
	}
	r.connection.draining = &draining
	if r.connection.uptime != 0 {
		r.connection.drainRequestedAt = r.connection.uptime + time.Since(r.reportedAt)
	}
	r.connection.wakeup.Notify()
	return nil
}

// ReportFailure records that a path through a relay stalled while there was
// evidence that both peers were reachable. The relay passes the report on to the
// other signaling nodes.
func (p *Pool) ReportFailure(relayID string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	r := p.findRelayLocked(relayID)
	if r == nil {
		return
	}
	r.failures.add(time.Now(), 1)
	if r.connection != nil {
		r.connection.failureCount++
		r.connection.wakeup.Notify()
	}
}

func (p *Pool) searchRelaysLocked(relayID string) (index int, found bool) {
	return slices.BinarySearchFunc(p.relays, relayID, func(r *relay, id string) int {
		return strings.Compare(r.hello.RelayId, id)
	})
}

func (p *Pool) findRelayLocked(relayID string) *relay {
	if index, found := p.searchRelaysLocked(relayID); found {
		return p.relays[index]
	}
	return nil
}

// runMaintenance removes expired relays and logs status changes, until ctx ends.
func (p *Pool) runMaintenance(ctx context.Context) {
	ticker := time.NewTicker(control.ReportInterval)
	defer ticker.Stop()
	var logged map[string]Status
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		p.removeExpiredRelays()
		p.judgeRelays()
		current := make(map[string]Status, len(logged))
		for _, status := range p.ListRelays() {
			current[status.RelayID] = status
			previous, isKnown := logged[status.RelayID]
			if status.DuplicateAddress != "" && previous.DuplicateAddress == "" {
				p.config.Logger.Error("refusing a second relay with the same ID; give it an ID of its own",
					"relay", status.RelayID, "address", status.DuplicateAddress)
			}
			hasRestarted := isKnown && previous.Incarnation != status.Incarnation
			if hasRestarted || previous.Alive != status.Alive || previous.Draining != status.Draining || previous.Degraded != status.Degraded {
				p.config.Logger.Info("relay status changed", "relay", status.RelayID,
					"alive", status.Alive, "restarted", hasRestarted, "draining", status.Draining, "degraded", status.Degraded)
			}
		}
		logged = current
	}
}

func (p *Pool) removeExpiredRelays() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.relays = slices.DeleteFunc(p.relays, func(r *relay) bool {
		return r.connection == nil && time.Since(r.reportedAt) > deadRelayRetention
	})
}
