package peer

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/galewright/galewright/client"
	"github.com/galewright/galewright/internal/harness/loadtest/history"
	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
	"github.com/galewright/galewright/internal/harness/netem"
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
	store  client.Store
	// client is nil until the store is open.
	client atomic.Pointer[client.Session]
	// status is the last reported wire.Status.
	status atomic.Int32
	// ctx ends, under mutex, when the instance stops. Nothing that it reports afterwards is recorded.
	ctx    context.Context
	cancel context.CancelFunc

	// mutex protects the fields below, which hold what the client has reported.
	mutex     sync.Mutex
	epoch     wire.Epoch
	settings  client.Settings
	transfers map[wire.TransferID]history.Progress // unfinished ones only
}

func newInstance(p *peer) *instance {
	s, role := p.session, client.Field
	if p.side == scenario.Expert {
		role = client.Expert
	}
	i := &instance{
		peer: p, record: s.recorder.StartInstance(role), store: p.disk.NewStore(), transfers: map[wire.TransferID]history.Progress{},
		host:  s.environment.Shaper.NewHost(s.planned.Index, p.side),
		clock: &pausableClock{Clock: s.environment.Shaper.WrapClock(s.environment.Clock)},
	}
	i.ctx, i.cancel = context.WithCancel(context.Background())
	return i
}

func (i *instance) getClient() *client.Session { return i.client.Load() }

func (i *instance) isNewest() bool { return i.peer.newest.Load() == i }

// connect starts the client. It stops the instance and returns false if that fails.
func (i *instance) connect() bool {
	session, err := client.Connect(i.ctx, i.buildConfig())
	if err != nil {
		if i.ctx.Err() == nil && !errors.Is(err, syscall.ENOSPC) {
			i.peer.session.environment.recordFailure(fmt.Errorf("start the %s peer of %s: %w", i.peer.side, i.peer.session.id, err))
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
	return true
}

func (i *instance) buildConfig() client.Config {
	s := i.peer.session
	video := s.environment.Plan.Scenario.Video
	return client.Config{
		URLs: s.environment.URLs,
		Token: func(context.Context) (string, error) {
			return s.environment.Keys.Issue(s.id, token.Role(i.peer.side), time.Now(), tokenLifetime)
		},
		ReadWallClock: func() time.Time { return time.Now().Add(time.Duration(i.peer.wallClockOffset.Load())) },
		Video: client.VideoConfig{
			FrameRate: int(math.Ceil(video.FPS)), MinBitrate: client.Bitrate(video.MinKbps * 1000), MaxBitrate: client.Bitrate(video.MaxKbps * 1000),
		},
		Events: client.Events{
			StatusChanged:      wrapCallback(i, i.statusChangedLocked),
			SettingsChanged:    wrapCallback(i, i.settingsChangedLocked),
			TransferProgressed: wrapCallback(i, i.transferProgressedLocked),
			GrantAdopted:       wrapCallback(i, func(grant *client.Grant) { i.epoch = wire.Epoch(grant.Epoch) }),
		},
		Store:      i.record.TapStore(i.store, i.peer.disk.ListDurableChunks),
		OpenSource: s.files.openSource,
		Decoder:    &decoder{device: &i.peer.media, frameDecoded: i.frameDecoded},
		Transport:  i.record.TapTransport(s.profile.newTransport(i.host, i.clock)),
		Dialer:     dialerTap{client.NewWebSocketDialer(i.host, nil), i.record},
		Network:    i.host,
		Clock:      i.clock,
		Tuning:     s.profile.newTuning(s.environment.Plan.NewRandom("policy", s.planned.Index, string(i.peer.side))),
	}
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
