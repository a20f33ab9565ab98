package peer

import (
	"context"
	"errors"
	"fmt"
	"math"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/galewright/galewright/internal/harness/conversation"
	"github.com/galewright/galewright/internal/harness/loadtest/history"
	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
	"github.com/galewright/galewright/internal/harness/netem"
	"github.com/galewright/galewright/internal/peer/engine"
	"github.com/galewright/galewright/internal/peer/engine/intent"
	"github.com/galewright/galewright/internal/peer/native"
	"github.com/galewright/galewright/internal/peer/storage/store"
	"github.com/galewright/galewright/internal/platform/network"
	"github.com/galewright/galewright/internal/wire"
	"github.com/galewright/galewright/internal/wire/token"
)

// tokenLifetime is typical of an application's backend. Longer runs renew their tokens.
const tokenLifetime = time.Hour

// instance is one run of a peer's program.
type instance struct {
	peer   *peer
	record *history.Instance
	host   *netem.Host
	clock  *pausableClock
	store  store.Store
	// client is nil until the store is open.
	client atomic.Pointer[native.Session]
	// status is the last reported wire.Status.
	status atomic.Int32
	// ctx ends, under mutex, when the instance stops. Nothing that it reports afterwards is recorded.
	ctx    context.Context
	cancel context.CancelFunc

	// mutex protects the fields below, which hold what the client has reported.
	mutex     sync.Mutex
	epoch     wire.Epoch
	settings  engine.Settings
	players   map[scenario.Side]*conversation.Player // by speaker
	transfers map[wire.TransferID]history.Progress   // unfinished ones only
}

func newInstance(p *peer) *instance {
	s := p.session
	i := &instance{
		peer: p, record: p.recorder.StartInstance(p.side.GetRole()), store: p.disk.NewStore(),
		transfers: map[wire.TransferID]history.Progress{}, players: map[scenario.Side]*conversation.Player{},
		host:  s.environment.Shaper.NewHost(s.planned.Index, p.side),
		clock: &pausableClock{Clock: s.environment.Shaper.WrapClock(s.environment.Clock)},
	}
	i.ctx, i.cancel = context.WithCancel(context.Background())
	return i
}

func (i *instance) getClient() *native.Session { return i.client.Load() }

func (i *instance) isNewest() bool { return i.peer.newest.Load() == i }

// connect starts the client. It stops the instance and returns false if that fails.
func (i *instance) connect() bool {
	session, err := native.Connect(i.ctx, i.buildConfig())
	if err != nil {
		if i.ctx.Err() == nil && !errors.Is(err, syscall.ENOSPC) {
			i.peer.session.environment.recordFailure(fmt.Errorf("start the %s peer of %s: %w",
				i.peer.side, i.peer.session.id, err))
		}
		i.stop()
		return false
	}
	i.client.Store(session)
	if i.ctx.Err() != nil {
		i.stop()
		return false
	}
	if i.peer.side == scenario.Field {
		startCamera(i)
	}
	if speech := i.peer.session.environment.Plan.Scenario.Speech; speech.IsEnabled() {
		startMicrophone(i, speech.Format)
	}
	return true
}

func (i *instance) buildConfig() native.Config {
	s := i.peer.session
	video := s.environment.Plan.Scenario.Video
	access := network.NewAccess(i.host, i.clock)
	config := native.Config{
		URLs: s.profile.listURLs(s.environment.URLs),
		Token: func(context.Context) (string, error) {
			return s.environment.Keys.Issue(i.peer.sessionID, token.Role(strings.ToLower(i.peer.side.GetRole().String())), time.Now(), tokenLifetime)
		},
		Video: engine.VideoConfig{
			FrameRate:  int(math.Ceil(video.FPS)),
			MinBitrate: wire.Bitrate(video.MinKbps * 1000), MaxBitrate: wire.Bitrate(video.MaxKbps * 1000),
		},
		// A scenario's user acts only at its stated times, and so would never resume.
		UnattendedChoices: &intent.MediaChoices{},
		MaxAudioDelay:     s.environment.Plan.Scenario.Speech.MaxDelay,
		Events: native.Events{
			AudioReceived:      wrapCallback(i, i.playAudioLocked),
			StatusChanged:      wrapCallback(i, i.statusChangedLocked),
			SettingsChanged:    wrapCallback(i, i.settingsChangedLocked),
			TransferProgressed: wrapCallback(i, i.transferProgressedLocked),
			GrantAdopted:       wrapCallback(i, i.grantAdoptedLocked),
		},
		Store:            i.record.TapStore(i.store, i.peer.disk.ListDurableChunks),
		OpenSource:       s.files.openSource,
		Decoder:          &decoder{device: &i.peer.media, frameDecoded: i.frameDecoded},
		ThumbnailDecoder: &decoder{device: &i.peer.media, frameDecoded: i.frameDecoded},
		Transport:        i.record.TapTransport(s.profile.newTransport(access, i.clock)),
		Dialer:           dialerTap{native.NewWebSocketDialer(access, network.NewStaticTLSSource(s.environment.TLS)), i.record},
		Access:           access,
		Clock:            i.clock,
		Tuning:           s.profile.newTuning(s.environment.Plan.NewRandom("policy", s.planned.Index, string(i.peer.side))),
	}
	if s.planned.IsRecorded {
		config.RecordingDirectory = s.getRecordingDirectory()
	}
	if s.profile.Transport == WebRTC {
		// The other transport already delivers each burst as one event, and gains nothing.
		config.Loop = s.environment.Shaper
	}
	if s.isGroupCall() {
		config.Events.ParticipantAudioReceived = func(participantID string, audio wire.AudioPacket) {
			wrapCallback(i, func(audio wire.AudioPacket) { i.playSpeakerLocked(scenario.Side(participantID), audio) })(audio)
		}
	}
	return config
}

func (i *instance) setPaused(paused bool) {
	if i.ctx.Err() != nil || paused == i.clock.isPaused() {
		return
	}
	event := history.Resumed
	if paused {
		event = history.Suspended
	}
	i.record.RecordEvent(event)
	i.host.SetPaused(paused)
	i.clock.setPaused(paused)
}

// disconnect ends the instance as the network and the history see it.
func (i *instance) disconnect() {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.ctx.Err() == nil {
		i.cancel()
		i.host.Crash()
		i.record.RecordEvent(history.Stopped)
	}
}

// stop disconnects the instance and releases its memory.
func (i *instance) stop() {
	i.disconnect()
	i.clock.setPaused(false)
	if session := i.getClient(); session != nil {
		go session.Close()
	}
}

// wrapCallback returns an event callback that calls handle with the mutex held, until the instance stops.
func wrapCallback[Event any](i *instance, handle func(Event)) func(Event) {
	return func(event Event) {
		i.mutex.Lock()
		defer i.mutex.Unlock()
		if i.ctx.Err() == nil {
			handle(event)
		}
	}
}
