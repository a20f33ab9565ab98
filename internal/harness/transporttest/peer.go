package transporttest

import (
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/netem"
	"github.com/galewright/galewright/internal/peer/transport"
	"github.com/galewright/galewright/internal/wire"
)

// probeInterval is the engine's probe interval in a stall.
const probeInterval = 100 * time.Millisecond

// probeSize is the datagram kind and the send time.
const probeSize = 1 + 8

// observations is what a peer's handler has received. Its slices only grow.
type observations struct {
	connectedCount, routeChangeCount, keyframeRequestCount int

	failures []error
	// datagrams excludes probes.
	datagrams []wire.Datagram
	frames    []wire.Frame
	arrivals  []transport.VideoArrival
	audio     [][]byte

	newestProbeSentAt time.Time
	maxProbeDelay     time.Duration
}

func (o observations) hasFrame(number uint32) bool {
	return slices.ContainsFunc(o.frames, func(frame wire.Frame) bool { return frame.Number == number })
}

// peer stands in for the engine: it forwards descriptions, sends probes and records events.
type peer struct {
	role           wire.Role
	host           *netem.Host
	remote         *peer
	signalingDelay time.Duration
	onDescription  func(transport.LocalDescription)
	// actions serializes the calls of the path's methods.
	actions      chan func(transport.Path)
	probesPaused atomic.Bool

	// mutex protects observed.
	mutex    sync.Mutex
	observed observations
}

func newPeer(role wire.Role, host *netem.Host, signalingDelay time.Duration) *peer {
	return &peer{
		role: role, host: host, signalingDelay: signalingDelay,
		onDescription: func(transport.LocalDescription) {}, actions: make(chan func(transport.Path), 1024),
	}
}

func (p *peer) openPath(t *testing.T, tested transport.Transport, config *wire.PathConfig) {
	path, err := tested.OpenPath(p.role, config, p)
	require.NoError(t, err)
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() {
		defer path.Close()
		for probeTicks := time.Tick(probeInterval); ; {
			select {
			case <-t.Context().Done():
				return
			case action := <-p.actions:
				action(path)
			case <-probeTicks:
				if !p.probesPaused.Load() {
					sendProbe(path)
				}
			}
		}
	})
}

func sendProbe(path transport.Path) {
	probe := binary.BigEndian.AppendUint64([]byte{byte(wire.KindControl)}, uint64(time.Now().UnixNano()))
	path.SendDatagrams([]wire.Datagram{{Bytes: probe}})
}

func (p *peer) sendFrame(frame wire.Frame) {
	p.actions <- func(path transport.Path) { path.SendFrame(frame) }
}

func (p *peer) sendDatagrams(datagrams []wire.Datagram) {
	p.actions <- func(path transport.Path) { path.SendDatagrams(datagrams) }
}

func (p *peer) getObservations() observations {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.observed
}

func (p *peer) recordEvent(update func(*observations)) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	update(&p.observed)
}

func (p *peer) DescriptionChanged(description transport.LocalDescription) {
	p.onDescription(description)
	time.AfterFunc(p.signalingDelay, func() {
		p.remote.actions <- func(path transport.Path) { path.SetRemoteDescription(description.Payload) }
	})
}

func (p *peer) PathConnected()  { p.recordEvent(func(o *observations) { o.connectedCount++ }) }
func (p *peer) RouteChanged()   { p.recordEvent(func(o *observations) { o.routeChangeCount++ }) }
func (p *peer) KeyframeNeeded() { p.recordEvent(func(o *observations) { o.keyframeRequestCount++ }) }

func (p *peer) PathFailed(err error) {
	p.recordEvent(func(o *observations) { o.failures = append(o.failures, err) })
}

func (p *peer) FrameReceived(frame wire.Frame) {
	p.recordEvent(func(o *observations) { o.frames = append(o.frames, frame) })
}

func (p *peer) VideoPacketsReceived(arrival transport.VideoArrival) {
	p.recordEvent(func(o *observations) { o.arrivals = append(o.arrivals, arrival) })
}

func (p *peer) AudioReceived(packet []byte) {
	p.recordEvent(func(o *observations) { o.audio = append(o.audio, packet) })
}

func (p *peer) DatagramsReceived(datagrams []wire.Datagram) {
	p.recordEvent(func(o *observations) {
		for _, datagram := range datagrams {
			if len(datagram.Bytes) != probeSize || wire.DatagramKind(datagram.Bytes[0]) != wire.KindControl {
				o.datagrams = append(o.datagrams, datagram)
				continue
			}
			o.newestProbeSentAt = time.Unix(0, int64(binary.BigEndian.Uint64(datagram.Bytes[1:])))
			o.maxProbeDelay = max(o.maxProbeDelay, time.Since(o.newestProbeSentAt))
		}
	})
}
