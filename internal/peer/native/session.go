// Package native drives the engine with goroutines, sockets and disks. Package client
// publishes it with plain types. The load generator uses it directly, because it
// also has the controls for byte scaling and for measuring single mechanisms.
package native

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/galewright/galewright/internal/peer/bitstream"
	"github.com/galewright/galewright/internal/peer/call"
	"github.com/galewright/galewright/internal/peer/engine"
	"github.com/galewright/galewright/internal/peer/storage/store"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/wire"
	"github.com/galewright/galewright/internal/wire/token"
)

// Session is one instance of one peer. Its methods are safe for concurrent use.
type Session struct {
	// LocalTrack is the field peer's camera.
	LocalTrack
	config Config
	role   wire.Role
	// ctx ends when the engine stops; done is closed once everything is released.
	ctx    context.Context
	cancel context.CancelFunc
	done   chan struct{}

	sockets     socketOutput
	paths       pathOutput
	storage     storageOutput
	application applicationOutput
	recording   recordingOutput
	media       mediaState

	// mutex protects the fields below, and the outputs, which only the engine calls.
	mutex  sync.Mutex
	engine *call.Device
	// leg is nil unless Config.IsSFU.
	leg   *engine.Leg
	timer clock.Timer
	// timerDeadline is when timer fires, or clock.Never.
	timerDeadline time.Duration
	rounds        roundState
	// uplinkCosts holds the costs that the application has set.
	uplinkCosts map[string]wire.UplinkCost
	// transferWaiters are closed once the engine is not loading transfers.
	transferWaiters []chan struct{}
}

// output joins the parts of engine.Output.
type output struct {
	*socketOutput
	*pathOutput
	*storageOutput
	*applicationOutput
}

// Connect opens the session that the token names, and returns without waiting
// for the network. It replaces any earlier instance of the same role. ctx bounds
// only the first call of config.Token.
func Connect(ctx context.Context, config Config) (*Session, error) {
	if err := config.applyDefaults(); err != nil {
		return nil, err
	}
	session := &Session{config: config, done: make(chan struct{})}
	// A slow token callback or store counts toward the degraded status.
	startedAt := session.getTime()
	peerToken, err := config.Token(ctx)
	if err != nil {
		return nil, fmt.Errorf("client: get token: %w", err)
	}
	claims, err := token.ParseUnverified(peerToken)
	if err != nil {
		return nil, err
	}
	role := wire.Role_FIELD
	if claims.Role == token.RoleExpert {
		role = wire.Role_EXPERT
	}
	if role == wire.Role_EXPERT && config.Decoder == nil && !config.Video.Disabled {
		return nil, fmt.Errorf("%w: an expert needs a Decoder unless Video.Disabled is set", engine.ErrInvalidConfig)
	}
	session.role = role
	session.config.Logger = config.Logger.With("session", claims.SessionID, "role", claims.Role)
	if err := session.start(startedAt, peerToken, claims.SessionID); err != nil {
		return nil, err
	}
	return session, nil
}

func (s *Session) start(startedAt time.Duration, peerToken, sessionID string) error {
	var stored writableStore
	stored, opened, err := s.openStore(sessionID)
	pending := &pendingStore{cause: err}
	if errors.Is(err, store.ErrUnreadable) {
		s.config.Logger.Warn("the call starts without its store, and its files wait", "error", err)
		stored = pending
	} else if err != nil {
		return err
	}
	s.sockets, s.paths = socketOutput{session: s}, pathOutput{session: s}
	s.storage.initialize(s, stored)
	s.application.session, s.application.decoder.Decoders = s, Decoders{s.config.Decoder, s.config.ThumbnailDecoder}
	s.application.decoder.loop, s.application.audio.loop, s.rounds.advance = s.config.Loop, s.config.Loop, s.advanceAfterEvents
	s.LocalTrack = LocalTrack{session: s, codec: s.config.Video.Codec}

	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.engine, err = call.New(startedAt, enableTickets(s, engine.Config{
		Role: s.role, NodeURLs: s.config.URLs, Token: peerToken, State: opened.State, UnattendedChoices: s.config.UnattendedChoices,
		MayLackChoices: store.IsStateStale(stored),
		Instance: &wire.Instance{
			Id: wire.GenerateID(), StoreId: opened.ID, StartCount: opened.StartCount, IsStoreUnknown: pending.cause != nil,
			SwitchesLegs: !s.config.IsSFU && !s.config.Tuning.DisableSecondaryLegs,
		},
		Video: s.config.Video, Tuning: s.config.Tuning, MaxAudioDelay: s.config.MaxAudioDelay,
		ClockOriginMs: time.Now().Add(-s.getTime()).UnixMilli(), FetchNodeURLs: s.fetchNodeURLs, TracksChanged: s.application.handleTracksChanged,
		GetPossibleSleep: func() time.Duration { return clock.GetPossibleSleep(s.config.Clock) },
		AllocateDatagram: s.paths.getDatagramAllocator(),
	}), output{&s.sockets, &s.paths, &s.storage, &s.application})
	if err != nil {
		_ = stored.Close()
		return err
	}
	s.recording.openLocked(s, sessionID)
	s.engine.SetMeteredFilesAllowed(s.config.AllowMeteredFiles)
	if s.config.ThumbnailDecoder != nil {
		s.engine.AnnounceFeatures(wire.FeatureThumbnail)
	}
	if s.config.IsSFU {
		s.leg = engine.NewLeg(s.engine.Engine)
	} else if s.config.Events.ParticipantAudioReceived != nil {
		s.engine.AnnounceFeatures(wire.FeatureSpeakers)
	}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.startUplinksLocked(startedAt)
	s.timer = s.config.Clock.AfterFunc(0, func() {
		s.handleMediaEvent(func(time.Duration) { s.timerDeadline = clock.Never })
	})
	if pending.cause != nil {
		s.openStoreLater(sessionID, pending)
	}
	if checker, canCheck := stored.(store.ReplacementChecker); canCheck {
		go s.watchReplacement(checker)
	}
	return nil
}

// GetRole returns the role that the token names.
func (s *Session) GetRole() wire.Role { return s.role }

// GetStatus returns the current status.
func (s *Session) GetStatus() engine.Status {
	s.handleEvent(func(time.Duration) {})
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.application.status
}

// Statistics are the current rates and totals.
type Statistics struct {
	engine.Statistics
	// Resolution is that of the newest keyframe sent or received.
	bitstream.Resolution
}

// GetStatistics returns the current rates and totals.
func (s *Session) GetStatistics() Statistics {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return Statistics{s.engine.GetStatistics(s.getTime()), s.media.resolution}
}

// Done is closed when the session has ended or been closed, after the last event.
func (s *Session) Done() <-chan struct{} { return s.done }

// Close stops this instance without ending the session, so a later Connect
// resumes it. It fails if a user action or a transfer could not be stored.
func (s *Session) Close() error {
	s.handleEvent(s.engine.Close)
	<-s.done
	return s.storage.closeErr
}

// handleEvent passes an event to the engine and performs the resulting commands.
func (s *Session) handleEvent(event func(now time.Duration)) {
	s.mutex.Lock()
	now := s.getTime()
	event(now)
	s.finishAdvanceAndUnlock(now, s.engine.Advance(now))
}

// finishAdvanceAndUnlock performs the commands of an Advance that has returned deadline.
func (s *Session) finishAdvanceAndUnlock(now, deadline time.Duration) {
	// Most deadlines move before they are reached. Moving the timer too costs less than a needless Advance.
	if deadline != s.timerDeadline && deadline != clock.Never {
		s.timerDeadline = deadline
		s.timer.Reset(deadline - now)
	}
	s.releaseTransferWaitersLocked()
	s.paths.flushAndUnlock()
}

// releaseResources runs once, after the engine has stopped.
func (s *Session) releaseResources() {
	s.timer.Stop()
	s.sockets.farewell.Wait()
	s.cancel()
	s.mutex.Lock()
	sessionEnded := s.engine.HasSessionEnded()
	s.mutex.Unlock()
	s.recording.close(sessionEnded)
	s.storage.close(sessionEnded)
	s.application.waitForCallbacks()
	close(s.done)
}

// getTime keeps instants positive, as the engine requires.
func (s *Session) getTime() time.Duration { return s.config.Clock.Now() + time.Hour }
