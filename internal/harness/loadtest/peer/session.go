// Package peer simulates the two peers of a session: applications that use the
// Go SDK's driver behind the link shaper, on crashable disks, with a model
// camera and decoder and pseudo-random files. It applies a plan's peer events and
// records what the peers observe. The client is never told of a fault.
package peer

import (
	"context"
	"crypto/tls"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/galewright/galewright/internal/harness/loadtest/calls"
	"github.com/galewright/galewright/internal/harness/loadtest/history"
	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
	"github.com/galewright/galewright/internal/harness/netem"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/wire"
	"github.com/galewright/galewright/internal/wire/token"
)

const (
	// counterInterval is the period of the byte counter samples, between which metrics interpolate.
	counterInterval = time.Second
	// leaveTimeout bounds the wait for a leave to be committed, since the link may still be down.
	leaveTimeout = 3 * time.Second
)

// Environment is what the sessions of one process share.
type Environment struct {
	Plan   *scenario.Plan
	Shaper *netem.Shaper
	// Clock is the generator's clock, on which everything is measured.
	Clock clock.Clock
	URLs  []string
	// TLS verifies the signaling nodes. If it is nil, the system's roots do.
	TLS  *tls.Config
	Keys *token.KeySet
	// ShardCount is that of the registry. Only group calls need it.
	ShardCount int
	// StorageDirectory is the cluster's. Only group calls with files need it.
	StorageDirectory string
	// Directory gets one subdirectory per peer.
	Directory string
	// SkipDeviceSync has the meaning of faultfs.Options.SkipDeviceSync.
	SkipDeviceSync bool

	failure atomic.Pointer[error]
}

// GetFailure returns the first failure of the generator itself, which invalidates the run.
func (e *Environment) GetFailure() error {
	if failure := e.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

func (e *Environment) recordFailure(err error) {
	if err != nil {
		e.failure.CompareAndSwap(nil, &err)
	}
}

// Session is one simulated session. Its methods are safe for concurrent use,
// except that Finish must follow Start and Stop.
type Session struct {
	environment *Environment
	planned     scenario.Session
	id          string
	profile     Profile
	// ctx ends at Stop.
	ctx    context.Context
	cancel context.CancelFunc

	field *peer
	// peers is indexed by participant number.
	peers    []*peer
	files    fileTable
	timeZero time.Duration
	// counterPhase repeats timeZero for sampleCounters, which may already run when Start sets it.
	counterPhase atomic.Int64
}

// NewSession returns the plan's session with the given index, not yet joined.
func NewSession(environment *Environment, index int, id string, profile Profile) *Session {
	s := &Session{
		environment: environment, planned: environment.Plan.Sessions[index], id: id, profile: profile,
	}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.files = fileTable{session: s, byName: map[string]*sourceFile{}, completedUploads: map[wire.TransferID]*peer{}}
	recorder := history.NewRecorder(environment.Clock.Now)
	for _, side := range environment.Plan.ListSides(index) {
		added := newPeer(s, side, filepath.Join(environment.Directory, id+"-"+string(side)))
		if added.sessionID, added.recorder = id, recorder; s.isGroupCall() {
			added.sessionID, added.recorder = calls.FormatLegID(id, side, environment.ShardCount), history.NewRecorder(environment.Clock.Now)
		}
		s.peers = append(s.peers, added)
	}
	s.field = s.peers[0]
	return s
}

func (s *Session) isGroupCall() bool { return s.environment.Plan.IsGroupCall(s.planned.Index) }

// JoinAfter starts all peers after delay.
func (s *Session) JoinAfter(delay time.Duration) {
	joinAt := s.environment.Clock.Now() + delay
	go func() {
		if s.sleepUntil(joinAt) {
			for _, p := range slices.Backward(s.peers) {
				p.setJoined(true)
			}
			s.sampleCounters()
		}
	}()
}

// Start schedules the session's join, files and peer events. timeZero is on the environment's clock.
func (s *Session) Start(timeZero time.Duration) {
	s.timeZero = timeZero
	s.counterPhase.Store(int64(timeZero % counterInterval))
	joinAt := timeZero + s.planned.JoinAt
	if !s.planned.Initial {
		s.JoinAfter(joinAt - s.environment.Clock.Now())
	}
	if s.planned.SendsFiles {
		go s.field.sendFilesFrom(joinAt)
	}
	for _, p := range s.peers {
		go p.applyEvents()
	}
}

// HasDecoded reports whether every expert has decoded a frame.
func (s *Session) HasDecoded() bool {
	return !slices.ContainsFunc(s.peers[1:], func(p *peer) bool { return !p.hasDecoded.Load() })
}

// CountStatuses adds the last status of each expert that runs to counts.
func (s *Session) CountStatuses(counts map[wire.Status]int) {
	for _, expert := range s.peers[1:] {
		if newest := expert.newest.Load(); newest != nil {
			counts[wire.Status(newest.status.Load())]++
		}
	}
}

// Leave ends the session, so that it does not stay on a cluster that outlives the run.
func (s *Session) Leave() {
	ctx, cancel := context.WithTimeout(s.ctx, leaveTimeout)
	defer cancel()
	if running := s.peers[1].waitForInstance(ctx); running != nil {
		running.performAction(scenario.Leave)
		select {
		case <-running.getClient().Done():
		case <-ctx.Done():
		}
	}
}

// Stop stops all peers and waits until every completed file is verified.
func (s *Session) Stop() {
	s.cancel()
	for _, p := range s.peers {
		p.setJoined(false)
	}
	s.files.verifications.Wait()
}

// Finish returns the session's history. descriptions has one entry for each leg.
func (s *Session) Finish(descriptions []history.Description) *history.Session {
	s.environment.recordFailure(s.files.recordStoredDigests())
	if s.planned.IsRecorded {
		var err error
		descriptions[0].Recording, err = s.readRecording()
		s.environment.recordFailure(err)
	}
	finished := s.field.recorder.Finish(s.timeZero, descriptions[0])
	for number := 1; number < len(descriptions); number++ {
		finished.ViewerLegs = append(finished.ViewerLegs, s.peers[number].recorder.Finish(s.timeZero, descriptions[number]))
	}
	return finished
}

// findNextSampleTime returns the next whole second of the run. Events and windows
// usually start there, so interpolation moves no bytes across them.
func (s *Session) findNextSampleTime(previous time.Duration) time.Duration {
	phase := time.Duration(s.counterPhase.Load())
	return (previous + counterInterval - phase).Truncate(counterInterval) + phase
}

func (s *Session) sampleCounters() {
	var goodputBytes float64
	previous := s.environment.Clock.Now()
	for next := previous; s.sleepUntil(next); previous, next = next, s.findNextSampleTime(next) {
		goodputBytes += float64(s.field.getSendGoodput()+s.peers[1].getSendGoodput()) / 8 * (next - previous).Seconds()
		field := s.field.sumCounters()
		for _, p := range s.peers[1:] {
			expert := p.sumCounters()
			p.recorder.RecordCounters(history.Counters{
				FieldSent:      field.SentBytes,
				ExpertReceived: expert.ReceivedDirectBytes + expert.ReceivedRelayBytes,
				ExpertRelayed:  expert.ReceivedRelayBytes,
				GoodputBytes:   int64(goodputBytes),
				FieldLinkBytes: field.LinkBytes,
			})
		}
	}
}

// sleepUntil returns false if the session is stopped first.
func (s *Session) sleepUntil(instant time.Duration) bool {
	select {
	case <-time.After(instant - s.environment.Clock.Now()):
	case <-s.ctx.Done():
	}
	return s.ctx.Err() == nil
}
