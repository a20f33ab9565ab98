package sites

import (
	"context"
	"crypto/tls"
	"log/slog"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/galewright/galewright/client"
	models "github.com/galewright/galewright/internal/harness/loadtest/peer"
	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
	"github.com/galewright/galewright/internal/harness/subprocess"
	"github.com/galewright/galewright/internal/server/keys"
)

const (
	frameRate = 15
	// audioInterval and audioPacketSize are those of Opus at 12 kbit/s.
	audioInterval, audioPacketSize = 60 * time.Millisecond, 90
)

// peerProgram is an application of the Go SDK, which the test binary runs on a machine.
var peerProgram = &subprocess.Program{
	Name:       "site-peer",
	NewService: func() any { return &PeerService{Decoder: models.NewDecoder()} },
}

// PeerOptions are the parts of client.Config that the environment does not give.
type PeerOptions struct {
	Video       client.VideoConfig
	UplinkCosts map[string]client.UplinkCost
	Uplinks     []client.Uplink
}

// PeerState is what the application has observed.
type PeerState struct {
	Status                 client.Status
	Routes                 []client.RouteStatistics
	FrameCount, AudioCount int
	LongestFrameGap        time.Duration
	// AudioCapturedAt is the timestamp of the newest audio packet, which arrived at AudioReceivedAt.
	AudioCapturedAt time.Duration
	AudioReceivedAt time.Time
	SavedBytes      uint64
	TransferState   client.TransferState
}

// PeerService is the RPC service of peerProgram.
type PeerService struct {
	client.Decoder
	session *client.Session

	// mutex guards the fields below.
	mutex     sync.Mutex
	state     PeerState
	decodedAt time.Time
}

func (p *PeerService) Connect(options PeerOptions, _ *subprocess.Empty) error {
	authorities, err := keys.ReadAuthorities(os.Getenv("GALEWRIGHT_CA_FILE"))
	if err != nil {
		return err
	}
	config := client.Config{
		URLs:        strings.Split(os.Getenv("GALEWRIGHT_URL"), ","),
		Token:       client.StaticToken(os.Getenv("GALEWRIGHT_TOKEN")),
		Store:       client.NewDirectoryStore("inbox"),
		TLS:         &tls.Config{RootCAs: authorities.BuildPool()},
		Logger:      slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelDebug})),
		Video:       options.Video,
		UplinkCosts: options.UplinkCosts,
		Decoder:     p,
		Events:      client.Events{AudioPacketReceived: p.recordAudio, TransferProgressed: p.recordProgress},
	}
	if options.Uplinks != nil {
		config.ListUplinks = func() ([]client.Uplink, error) { return options.Uplinks, nil }
	}
	if p.session, err = client.Connect(context.Background(), config); err == nil {
		go p.sendMedia(p.session.GetRole() == client.Field && !options.Video.Disabled)
	}
	return err
}

func (p *PeerService) sendMedia(hasCamera bool) {
	encodeFrame := models.NewEncoder(scenario.Video{FPS: frameRate, MinKbps: 250, MaxKbps: 1500, KeyframeRatio: 6})
	for frameTicks, audioTicks := time.Tick(time.Second/frameRate), time.Tick(audioInterval); ; {
		select {
		case <-audioTicks:
			p.session.SendAudio(make([]byte, audioPacketSize), audioInterval)
		case <-frameTicks:
			if !hasCamera {
				continue
			}
			if plan, encode := p.session.PlanCapturedFrame(client.Capture{Time: time.Now()}); encode {
				p.session.SendFrame(plan, encodeFrame(plan))
			}
		}
	}
}

func (p *PeerService) SendFile(path string, _ *subprocess.Empty) error {
	_, err := p.session.SendFile(path)
	return err
}

func (p *PeerService) SetMuted(muted bool, _ *subprocess.Empty) error {
	return p.session.SetMuted(muted)
}

func (p *PeerService) GetState(_ subprocess.Empty, state *PeerState) error {
	status, routes := p.session.GetStatus(), p.session.GetStatistics().Routes
	p.mutex.Lock()
	defer p.mutex.Unlock()
	*state = p.state
	state.Status, state.Routes = status, routes
	return nil
}

func (p *PeerService) Decode(frame client.Frame) error {
	if err := p.Decoder.Decode(frame); err != nil {
		return err
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.state.FrameCount++; p.state.FrameCount > frameRate {
		p.state.LongestFrameGap = max(p.state.LongestFrameGap, time.Since(p.decodedAt))
	}
	p.decodedAt = time.Now()
	return nil
}

func (p *PeerService) recordAudio(packet client.AudioPacket) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.state.AudioCount++
	p.state.AudioCapturedAt, p.state.AudioReceivedAt = packet.CapturedAt, time.Now()
}

func (p *PeerService) recordProgress(progress client.Progress) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.state.SavedBytes, p.state.TransferState = progress.SavedBytes, progress.State
}
