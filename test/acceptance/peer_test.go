package acceptance

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/client"
	"github.com/galewright/galewright/internal/harness/loadtest/faultfs"
	models "github.com/galewright/galewright/internal/harness/loadtest/peer"
	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
	"github.com/galewright/galewright/internal/harness/netem"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/platform/network"
	"github.com/galewright/galewright/internal/wire/token"
)

// peer is one side's device. It embeds its newest instance.
type peer struct {
	*instance
	call      *call
	side      scenario.Side
	directory string
	disk      *faultfs.Disk
}

// instance is one run of a peer's program, with everything that it observed.
type instance struct {
	*client.Session
	*transportTap
	*dialerTap
	side           scenario.Side
	host           *netem.Host
	setClockPaused func(bool)
	crashed        bool
	devices        captureDevices
	// hasOwnCamera is true if the test replaces captureMedia.
	hasOwnCamera bool

	statuses     eventLog[client.Status]
	settings     eventLog[client.Settings]
	grants       eventLog[*client.Grant]
	progress     eventLog[client.Progress]
	audio        eventLog[client.AudioPacket]
	received     eventLog[client.Message]
	decoded      eventLog[client.FrameHeader]
	decodedBytes atomic.Uint64
	// decoderMutex blocks the decoder while a test holds it.
	decoderMutex sync.Mutex
	// decoderFailure makes the decoder lose its state before the next frame.
	decoderFailure atomic.Bool
}

func newPeer(c *call, side scenario.Side) *peer {
	directory := c.t.TempDir()
	return &peer{call: c, side: side, directory: directory, disk: faultfs.NewDisk(directory, faultfs.Options{})}
}

// startInstance leaves any earlier instance as it is.
func (p *peer) startInstance() {
	c := p.call
	systemClock, setClockPaused := models.NewPausableClock(clock.NewSystem())
	host := c.shaper.NewHost(0, p.side)
	relayTLS, err := c.cluster.NewRelayTLS()
	require.NoError(c.t, err)
	var sockets client.Network = host
	if c.wrapNetwork != nil {
		sockets = c.wrapNetwork(host)
	}
	transport := c.newTransport(network.NewAccess(sockets, systemClock), systemClock)
	transport.RelayTLS = network.NewStaticTLSSource(relayTLS)
	i := &instance{
		side: p.side, host: host, setClockPaused: setClockPaused,
		transportTap: &transportTap{transport: transport},
		dialerTap:    &dialerTap{dialer: client.NewWebSocketDialer(host, nil)},
	}
	config := client.Config{
		URLs: c.cluster.ListURLs(),
		Token: func(context.Context) (string, error) {
			return c.cluster.IssueToken(c.id, token.Role(p.side), c.tokenLifetime)
		},
		Video: client.VideoConfig{MaxBitrate: client.Bitrate(c.video.MaxKbps * 1000)},
		Events: client.Events{
			StatusChanged:       i.statuses.record,
			SettingsChanged:     i.settings.record,
			GrantAdopted:        i.grants.record,
			TransferProgressed:  i.progress.record,
			AudioPacketReceived: i.audio.record,
			MessageReceived:     i.received.record,
		},
		Store: diskStore{
			p.disk.NewStore(),
		},
		OpenSource: c.files.openSource,
		Decoder:    decoderTap{models.NewDecoder(), i},
		Transport:  i.transportTap,
		Dialer:     i.dialerTap,
		Network:    host,
		Clock:      systemClock,
		Tuning:     c.tuning,
	}
	if c.prepareInstance != nil {
		c.prepareInstance(i, &config)
	}
	i.Session, err = client.Connect(c.t.Context(), config)
	require.NoError(c.t, err)
	p.instance, c.instances = i, append(c.instances, i)
	if p.side == scenario.Field && !i.hasOwnCamera {
		go i.captureMedia(c.video)
	}
}

// captureDevices holds the faults of a camera and a microphone. The zero value has none.
type captureDevices struct {
	// frameInterval and queueDelay are a time.Duration each.
	frameInterval, queueDelay    atomic.Int64
	cameraHung, microphoneSilent atomic.Bool
}

// captureMedia offers video and audio whatever the user has chosen, so that only the client enforces pause and mute.
func (i *instance) captureMedia(video scenario.Video) {
	encodeFrame, encodeThumbnail := models.NewEncoder(video), models.NewEncoder(video)
	capture := client.Capture{Fingerprint: 1}
	for nextAt := time.Now(); !i.hasEnded(); time.Sleep(time.Until(nextAt)) {
		interval := time.Duration(cmp.Or(i.devices.frameInterval.Load(), int64(float64(time.Second)/video.FPS)))
		nextAt = nextAt.Add(interval)
		capture.Time = time.Now().Add(-time.Duration(i.devices.queueDelay.Load()))
		if !i.devices.cameraHung.Load() {
			capture.Fingerprint++
		}
		if plan, encode := i.PlanCapturedFrame(capture); encode {
			i.SendFrame(plan, encodeFrame(plan))
		}
		if plan, encode := i.PlanThumbnail(); encode {
			i.SendFrame(plan, encodeThumbnail(plan))
		}
		if !i.devices.microphoneSilent.Load() {
			i.SendAudio([]byte{0xf8, 0xff, 0xfe}, interval) // An Opus packet of silence.
		}
	}
}

// crash stops the instance without a last packet, and discards its unsynced writes.
func (p *peer) crash() {
	p.host.Crash()
	require.NoError(p.call.t, p.disk.Crash())
	p.crashed = true
	require.NoError(p.call.t, p.stop())
}

func (p *peer) restart() {
	p.crash()
	p.startInstance()
}

// setSuspended stops or resumes the instance's network and timers.
func (i *instance) setSuspended(suspended bool) {
	i.host.SetPaused(suspended)
	i.setClockPaused(suspended)
}

// stop ignores the error of closing a store on a crashed disk.
func (i *instance) stop() error {
	if err := i.Close(); !i.crashed {
		return err
	}
	return nil
}

func (i *instance) hasEnded() bool { return isClosed(i.Done()) }

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}

type decoderTap struct {
	client.Decoder
	instance *instance
}

func (d decoderTap) Decode(frame client.Frame) error {
	d.instance.decoderMutex.Lock()
	defer d.instance.decoderMutex.Unlock()
	if d.instance.decoderFailure.Swap(false) {
		d.Reset()
	}
	err := d.Decoder.Decode(frame)
	if err == nil {
		d.instance.decoded.record(frame.FrameHeader)
		d.instance.decodedBytes.Add(uint64(len(frame.Payload)))
	}
	return err
}
