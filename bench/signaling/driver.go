package main

import (
	"context"
	"crypto/tls"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/galewright/galewright/internal/harness/registrytest"
	"github.com/galewright/galewright/internal/server/keys"
	"github.com/galewright/galewright/internal/server/wsloop"
	"github.com/galewright/galewright/internal/wire"
	"github.com/galewright/galewright/internal/wire/token"
)

const (
	// The incident of scenarios/regional-flap.yaml: outages start within
	// incidentSpread and last from minOutage to maxOutage.
	incidentSpread       = 2 * time.Second
	minOutage, maxOutage = 3 * time.Second, 10 * time.Second
	// progressTimeout fails a phase in which no session recovers. It is twice an attempt's longest deadline.
	progressTimeout = 2 * wire.MaxAttemptTimeout
	pollInterval    = 50 * time.Millisecond
	// tokenLifetime outlasts any run.
	tokenLifetime = 6 * time.Hour
)

// driver runs the sessions of this process.
type driver struct {
	urls       []string
	keys       *token.KeySet
	tlsConfig  *tls.Config
	sockets    *wsloop.Group
	wheel      *timerWheel
	results    *results
	fieldPeers []*peer
	// pendingCount is the number of sessions that have not reached the goal of the current phase.
	pendingCount atomic.Int64
}

// startDriver returns a driver without sessions that runs until ctx ends.
func startDriver(ctx context.Context, urls []string, key token.Key) (_ *driver, err error) {
	d := &driver{urls: urls, wheel: new(timerWheel), results: &results{samples: map[string][]time.Duration{}}}
	if d.keys, err = token.NewKeySet(key); err != nil {
		return nil, err
	}
	if *caFile != "" {
		authorities, err := keys.ReadAuthorities(*caFile)
		if err != nil {
			return nil, err
		}
		d.tlsConfig = &tls.Config{RootCAs: authorities.BuildPool()}
	}
	if d.sockets, err = wsloop.NewGroup(wire.MaxServerMessageSize); err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, d.sockets.Close)
	go d.wheel.runSlots(
		ctx, func(dueAt time.Time) { d.results.recordSample(lagMetric, dueAt.Add(-d.sockets.GetLag())) },
	)
	return d, nil
}

// joinSessions starts sessions at joinRate and waits until all are healthy. With -join-wait it
// waits that long instead, and later incidents affect only the sessions that have joined by then.
func (d *driver) joinSessions(ctx context.Context, count int, joinRate, fileShare float64) error {
	if err := d.startSessions(ctx, count, joinRate, fileShare); err != nil {
		return err
	}
	if *joinWait == 0 {
		return d.waitForGoals()
	}
	time.Sleep(*joinWait)
	d.fieldPeers = slices.DeleteFunc(d.fieldPeers, (*peer).abandonGoal)
	fmt.Printf("admitted=%d offered=%d\n", len(d.fieldPeers), count)
	return nil
}

// offerExcessSessions starts sessions that keep trying to join, and for which no phase waits.
func (d *driver) offerExcessSessions(ctx context.Context, count int, joinRate, fileShare float64) error {
	excess := &driver{
		urls:      d.urls,
		keys:      d.keys,
		tlsConfig: d.tlsConfig,
		sockets:   d.sockets,
		wheel:     d.wheel,
		results:   d.results,
	}
	return excess.startSessions(ctx, count, joinRate, fileShare)
}

func (d *driver) startSessions(ctx context.Context, count int, joinRate, fileShare float64) error {
	prefix, start := rand.Uint32(), time.Now()
	d.pendingCount.Store(int64(count))
	for index := range count {
		time.Sleep(time.Until(start.Add(time.Duration(float64(index) / joinRate * float64(time.Second)))))
		id, hasFile := fmt.Sprintf("bench-%x-%d", prefix, index), isInShare(index, fileShare)
		field, err := d.startSession(ctx, id, hasFile)
		if err != nil {
			return err
		}
		d.fieldPeers = append(d.fieldPeers, field)
	}
	return nil
}

// isInShare selects share of all indexes, evenly spaced.
func isInShare(index int, share float64) bool {
	return int(float64(index+1)*share) > int(float64(index)*share)
}

// startSession returns the field peer.
func (d *driver) startSession(ctx context.Context, sessionID string, hasFile bool) (*peer, error) {
	var peers []*peer
	mutex := new(sync.Mutex)
	for _, role := range []token.Role{token.RoleField, token.RoleExpert} {
		peerToken, err := d.keys.Issue(sessionID, role, time.Now(), tokenLifetime)
		if err != nil {
			return nil, err
		}
		peers = append(peers, &peer{
			ctx: ctx, driver: d, isExpert: role == token.RoleExpert, sessionID: sessionID, mutex: mutex,
			goal: &goal{metric: "join", step: wire.Step_REJOIN, minEpoch: 1, startedAt: time.Now()},
			hello: &wire.Hello{
				ProtocolVersion: wire.ProtocolVersion,
				Token:           peerToken,
				Instance:        registrytest.NewInstance(wire.GenerateID()),
			},
		})
	}
	peers[0].other, peers[1].other = peers[1], peers[0]
	for _, p := range peers {
		go p.dialSocket()
		d.wheel.callPeriodically(ctx, wire.ReportInterval, p.sendReport)
		if hasFile {
			d.wheel.callPeriodically(ctx, saveInterval, p.advanceTransfer)
		}
	}
	return peers[0], nil
}

// runIncident calls affect for a share of the sessions within incidentSpread, and waits for their recovery.
func (d *driver) runIncident(share float64, affect func(field *peer)) error {
	affected := d.fieldPeers[:int(share*float64(len(d.fieldPeers)))]
	d.pendingCount.Store(int64(len(affected)))
	for _, field := range affected {
		time.AfterFunc(rand.N(incidentSpread), func() { affect(field) })
	}
	return d.waitForGoals()
}

// flapLink takes the field peer offline. On its return it resumes and completes a wait attempt.
func flapLink(field *peer) {
	outage := minOutage + rand.N(maxOutage-minOutage)
	field.disconnect(outage)
	time.AfterFunc(outage, func() { field.startGoal("recovery", wire.Step_WAIT) })
}

func forceRejoin(field *peer) { field.startGoal("rejoin", wire.Step_REJOIN) }

func (d *driver) waitForGoals() error {
	previous, progressAt := d.pendingCount.Load(), time.Now()
	for previous > 0 {
		time.Sleep(pollInterval)
		if count := d.pendingCount.Load(); count < previous {
			previous, progressAt = count, time.Now()
		} else if time.Since(progressAt) > progressTimeout {
			return fmt.Errorf("%d sessions made no progress for %s", count, progressTimeout)
		}
	}
	return nil
}
