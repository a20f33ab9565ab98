//go:build linux

package main

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"path/filepath"
	"sync"
	"time"

	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
	"github.com/galewright/galewright/internal/harness/localcluster"
	"github.com/galewright/galewright/internal/harness/netem"
	"github.com/galewright/galewright/internal/peer/engine"
	"github.com/galewright/galewright/internal/peer/engine/intent"
	"github.com/galewright/galewright/internal/peer/native"
	"github.com/galewright/galewright/internal/peer/storage/chunkstore"
	"github.com/galewright/galewright/internal/peer/storage/store"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/platform/network"
	"github.com/galewright/galewright/internal/server/admin/api"
	"github.com/galewright/galewright/internal/wire"
)

const (
	videoBitrate = 1_500_000
	// joinInterval separates the joins of two calls.
	joinInterval = 300 * time.Millisecond
	// linkScenario has one session for each peer. startPeer varies the round trips of the viewers.
	linkScenario = `{
  version: 1, name: sfu, seed: 1, duration_s: 3600, region: 1, events: [], expect: [],
  cluster: {signaling: 3, relay: 3, admission_per_s: 400, relay_mbps: 1000},
  video: {fps: %d, min_kbps: 250, max_kbps: 1500, keyframe_ratio: 4},
  groups: {call: {sessions: %d, field_links: [%s], expert_link: %s}},
  links: {
    cellular: {up_kbps: 3000, down_kbps: 3000, rtt_ms: 60, jitter_ms: 4, loss: 0.01, nat_timeout_s: 30},
    office: {up_kbps: 50000, down_kbps: 50000, rtt_ms: 50, nat_timeout_s: 30},
    unshaped: {up_kbps: 1000000, down_kbps: 1000000, rtt_ms: 1, nat_timeout_s: 30}}}`
)

// peerSet runs the peers of all calls. It is also the native.Decoder of every viewer.
type peerSet struct {
	cluster   *localcluster.Cluster
	directory string
	video     scenario.Video
	shapers   []*netem.Shaper
	sessions  []*native.Session

	mutex  sync.Mutex // protects sample
	sample frameSample
}

// frameSample describes the frames that the viewers have decoded since the previous sample.
type frameSample struct {
	decodedBytes int
	frameAges    []time.Duration
	lag          time.Duration
}

func startPeers(ctx context.Context, cluster *localcluster.Cluster, directory string, shaperCount int) (*peerSet, error) {
	fieldLink, expertLink := "cellular", "office"
	if *isUnshaped {
		fieldLink, expertLink = "unshaped", "unshaped"
	}
	plan, err := scenario.ParsePlan(fmt.Appendf(nil, linkScenario, *frameRate, *callCount*(viewersPerCall+1), fieldLink, expertLink))
	if err != nil {
		return nil, err
	}
	p := &peerSet{cluster: cluster, directory: directory, video: plan.Scenario.Video}
	for index := range min(shaperCount, *callCount) {
		shaper, err := netem.New(netem.Config{
			Plan: plan, PublicPrefix: netip.PrefixFrom(netip.AddrFrom4([4]byte{127, byte(1 + index), 0, 0}), 16),
			Classify: func(netip.AddrPort) scenario.Path { return scenario.PathDirect },
		})
		if err != nil {
			return nil, errors.Join(err, p.close())
		}
		p.shapers = append(p.shapers, shaper)
	}
	for index := range *callCount {
		if err := p.startCall(ctx, fmt.Sprint("call-", index), p.shapers[index%len(p.shapers)]); err != nil {
			return nil, errors.Join(err, p.close())
		}
		// The random part spreads the frames of the calls over the frame interval.
		time.Sleep(joinInterval + rand.N(time.Second/time.Duration(*frameRate)))
	}
	return p, nil
}

func (p *peerSet) startCall(ctx context.Context, callID string, shaper *netem.Shaper) error {
	client, err := p.cluster.NewAPIClient()
	if err != nil {
		return err
	}
	participants := []api.NewParticipant{{ID: "field", Name: "Technician", Role: string(scenario.Field)}}
	for index := range viewersPerCall {
		participants = append(participants, api.NewParticipant{ID: fmt.Sprint("expert-", index), Name: "Expert", Role: string(scenario.Expert)})
	}
	invitations, err := client.CreateCall(ctx, api.CreateCallRequest{ID: callID, Topology: "sfu", Participants: participants})
	if err != nil {
		return err
	}
	for _, participant := range participants {
		if err := p.startPeer(ctx, shaper, scenario.Side(participant.Role), invitations.Tokens[participant.ID].Token); err != nil {
			return err
		}
	}
	return nil
}

func (p *peerSet) startPeer(ctx context.Context, shaper *netem.Shaper, side scenario.Side, token string) error {
	index := len(p.sessions)
	host, timeSource := shaper.NewHost(index, side), shaper.WrapClock(clock.NewSystem())
	if side == scenario.Expert && !*isUnshaped {
		host.ChangeLinks(func(state *scenario.LinkState) { state.RTT = 20*time.Millisecond + rand.N(60*time.Millisecond) })
	}
	session, err := native.Connect(ctx, native.Config{
		URLs: p.cluster.ListURLs(), Token: func(context.Context) (string, error) { return token, nil },
		Store:  unwatchedStore{chunkstore.New(filepath.Join(p.directory, fmt.Sprint("peer-", index)))},
		Access: network.NewAccess(host, timeSource), Clock: timeSource, Loop: shaper, UnattendedChoices: new(intent.MediaChoices),
		Video: engine.VideoConfig{MaxBitrate: videoBitrate, FrameRate: *frameRate}, Decoder: p,
		Events: native.Events{ParticipantAudioReceived: func(string, wire.AudioPacket) {}},
	})
	if err != nil {
		return err
	}
	if p.sessions = append(p.sessions, session); side == scenario.Field {
		go p.captureMedia(session)
	}
	return nil
}

// captureMedia sends frames whose last bytes are their capture time, and audio.
func (p *peerSet) captureMedia(session *native.Session) {
	var audioInterval time.Duration
	if *audioRate > 0 {
		audioInterval = time.Second / time.Duration(*audioRate)
	}
	frameTicks, audioTicks := time.Tick(time.Second/time.Duration(*frameRate)), time.Tick(audioInterval)
	for {
		select {
		case <-session.Done():
			return
		case <-audioTicks:
			session.SendAudio([]byte{0xf8, 0xff, 0xfe}, audioInterval) // An Opus packet of silence.
		case capturedAt := <-frameTicks:
			if plan, isEncoded := session.PlanFrame(native.Capture{Time: capturedAt}); isEncoded {
				session.SendFrame(p.encodeFrame(plan, capturedAt))
			}
			if plan, isEncoded := session.PlanThumbnail(); isEncoded {
				session.SendFrame(p.encodeFrame(plan, capturedAt))
			}
		}
	}
}

func (p *peerSet) encodeFrame(plan engine.FramePlan, capturedAt time.Time) wire.Frame {
	payload := make([]byte, int(p.video.GetFrameSize(plan.FrameHeader, plan.Bitrate)))
	binary.BigEndian.PutUint64(payload[len(payload)-8:], uint64(capturedAt.UnixNano()))
	return wire.Frame{FrameHeader: plan.FrameHeader, Payload: payload}
}

// Decode implements native.Decoder.
func (p *peerSet) Decode(frame wire.Frame) error {
	capturedAt := time.Unix(0, int64(binary.BigEndian.Uint64(frame.Payload[len(frame.Payload)-8:])))
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.sample.decodedBytes += len(frame.Payload)
	p.sample.frameAges = append(p.sample.frameAges, time.Since(capturedAt))
	return nil
}

// Reset implements native.Decoder.
func (*peerSet) Reset() {}

func (p *peerSet) takeSample() (sample frameSample) {
	p.mutex.Lock()
	sample, p.sample = p.sample, frameSample{}
	p.mutex.Unlock()
	for _, shaper := range p.shapers {
		sample.lag = max(sample.lag, shaper.GetLag().P99)
		shaper.Start(time.Now())
	}
	return sample
}

func (p *peerSet) close() (err error) {
	var closing sync.WaitGroup
	for _, session := range p.sessions {
		closing.Go(func() { _ = session.Close() }) // The store is deleted next.
	}
	closing.Wait()
	for _, shaper := range p.shapers {
		err = errors.Join(err, shaper.Close())
	}
	return err
}

// unwatchedStore hides store.ReplacementChecker, whose polling would cost the peers a tenth of their CPU time.
type unwatchedStore struct{ store.Store }

func (s unwatchedStore) OpenSession(sessionID string, role wire.Role) (store.Session, error) {
	session, err := s.Store.OpenSession(sessionID, role)
	return struct{ store.Session }{session}, err
}
