package call_test

import (
	"bytes"
	"log/slog"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/peer/call"
	"github.com/galewright/galewright/internal/peer/engine"
	"github.com/galewright/galewright/internal/peer/engine/channel"
	"github.com/galewright/galewright/internal/peer/transport"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/wire"
)

// maxEpoch exceeds the attempts and switches of any test.
const maxEpoch = 100

var discardLogger = slog.New(slog.DiscardHandler)

// link is a host's access to the network, in each direction. The zero value is perfect.
type link struct {
	delay time.Duration
	rate  wire.Bitrate
	loss  float64
}

var (
	office   = link{25 * time.Millisecond, 20_000_000, 0}
	cellular = link{30 * time.Millisecond, 4_000_000, 0.01}
	geo      = link{300 * time.Millisecond, 2_000_000, 0.01}
)

// host is one machine, with a clock of its own.
type host struct {
	cluster *cluster
	link
	clockOffset time.Duration
	// isOffline drops all datagrams and delays signaling, and isKilled ends all work.
	isOffline, isKilled bool
	// blocked is a host with which no datagram is exchanged, or nil.
	blocked *host
	// idleAt is when the uplink has sent what it holds.
	idleAt                   time.Duration
	sentBytes, receivedBytes int
}

func (c *cluster) newHost(access link) host {
	return host{cluster: c, link: access, clockOffset: time.Hour + c.DrawDuration(100*time.Hour)}
}

func (h *host) Now() time.Duration { return h.clockOffset + h.cluster.Now() }

func (h *host) schedule(delay time.Duration, task func()) {
	h.cluster.Schedule(delay, func() {
		if !h.isKilled {
			task()
		}
	})
}

// transmitDatagram calls deliver at the other host, unless either link loses the datagram.
func (h *host) transmitDatagram(other *host, size int, deliver func()) {
	c := h.cluster
	h.idleAt, h.sentBytes = max(h.idleAt, c.Now()), h.sentBytes+size
	if h.rate > 0 {
		h.idleAt += time.Duration(8*size) * time.Second / time.Duration(h.rate)
	}
	if !h.isOffline && !other.isOffline && h.blocked != other && other.blocked != h && c.Random.Float64() >= h.loss+other.loss {
		other.receivedBytes += size
		other.schedule(h.idleAt-c.Now()+h.delay+other.delay, deliver)
	}
}

// peer drives a device, and implements the commands that a call without files and tickets gives.
type peer struct {
	engine.Output
	*host
	device *call.Device
	// advance is device.Advance, unless a test replaces it.
	advance func(now time.Duration) time.Duration
	// wakeAt is the deadline of the scheduled Advance.
	wakeAt   time.Duration
	sockets  map[channel.SocketID]*socket
	paths    map[wire.PathID]*pathEnd
	signals  []func()
	status   engine.Status
	settings engine.Settings
	grant    *wire.Grant

	instance   *wire.Instance
	savedState []byte

	onFrame            func(wire.Frame)
	onAudio            func(wire.AudioPacket)
	onMessage          func(wire.Message)
	onStatus           func()
	onSettings, onStop func()
}

type pathEnd struct {
	*peer
	id     wire.PathID
	key    string
	remote *pathEnd
}

func (h *host) startPeer(config engine.Config) *peer {
	ignore := func() {}
	p := &peer{
		host: h, sockets: map[channel.SocketID]*socket{}, paths: map[wire.PathID]*pathEnd{},
		onStatus: ignore, onSettings: ignore, onStop: ignore, instance: config.Instance,
	}
	config.NodeURLs, config.Instance.Id = nodeURLs, h.cluster.Random.Uint64()|1
	var err error
	p.device, err = call.New(h.Now(), config, p)
	require.NoError(h.cluster.t, err)
	p.advance = p.device.Advance
	p.device.AnnounceFeatures(wire.FeatureThumbnail)
	p.scheduleEvent(0, func(time.Duration) {})
	return p
}

func (p *peer) handleEvent(event func(now time.Duration)) {
	now := p.Now()
	event(now)
	if deadline := p.advance(now); deadline != clock.Never && (deadline < p.wakeAt || p.wakeAt <= now) {
		deadline = max(deadline, now+time.Microsecond)
		p.wakeAt = deadline
		p.schedule(deadline-now, func() {
			if p.wakeAt == deadline {
				p.handleEvent(func(time.Duration) {})
			}
		})
	}
}

func (p *peer) scheduleEvent(delay time.Duration, event func(now time.Duration)) {
	p.schedule(delay, func() { p.handleEvent(event) })
}

// transmitSignaling calls deliver after the link's delay, in order, once the host is online.
func (p *peer) transmitSignaling(deliver func()) {
	p.schedule(p.delay, func() {
		if p.signals = append(p.signals, deliver); len(p.signals) == 1 {
			p.flushSignaling()
		}
	})
}

func (p *peer) flushSignaling() {
	for ; len(p.signals) > 0 && !p.isOffline; p.signals = p.signals[1:] {
		p.signals[0]()
	}
	if len(p.signals) > 0 {
		p.schedule(200*time.Millisecond, p.flushSignaling)
	}
}

func (p *peer) DialSocket(id channel.SocketID, _, _ string, _ int) {
	p.sockets[id] = &socket{owner: p, deliver: func(message *wire.ServerMessage) {
		p.transmitSignaling(func() { p.handleEvent(func(now time.Duration) { p.device.HandleMessage(now, id, message.CloneVT()) }) })
	}}
	p.schedule(3*p.delay, func() {
		p.transmitSignaling(func() { p.handleEvent(func(now time.Duration) { p.device.HandleSocketOpen(now, id, "") }) })
	})
}

func (p *peer) SendMessage(id channel.SocketID, message *wire.ClientMessage) {
	s, sent := p.sockets[id], message.CloneVT()
	p.transmitSignaling(func() { p.cluster.handleMessage(s, sent) })
}

func (p *peer) CloseSocket(id channel.SocketID) { delete(p.sockets, id) }

// OpenPath gives both ends a route two round trips after the second has opened.
func (p *peer) OpenPath(config *wire.PathConfig) {
	c, opened := p.cluster, &pathEnd{peer: p, id: wire.PathID(config.Id), key: config.Username}
	p.paths[opened.id], c.pathEnds[opened.key] = opened, append(c.pathEnds[opened.key], opened)
	ends := c.pathEnds[opened.key]
	if len(ends) != 2 {
		return
	}
	roundTrip := 2 * (ends[0].delay + ends[1].delay)
	for index, end := range ends {
		end.scheduleEvent(2*roundTrip, func(now time.Duration) {
			end.remote = ends[1-index]
			end.device.HandleRouteOpen(now, end.id, transport.Route{ID: 1, Uplink: "eth0", Protocol: transport.UDP, RoundTrip: roundTrip})
		})
	}
}

func (p *peer) ClosePath(id wire.PathID) {
	c, closed := p.cluster, p.paths[id]
	c.pathEnds[closed.key] = slices.DeleteFunc(slices.Clone(c.pathEnds[closed.key]), func(end *pathEnd) bool { return end == closed })
	delete(p.paths, id)
}

func (p *peer) SendDatagrams(id wire.PathID, route transport.RouteID, datagrams []wire.Datagram) {
	remote := p.paths[id].remote
	for _, datagram := range datagrams {
		datagram.Bytes = bytes.Clone(datagram.Bytes)
		p.transmitDatagram(remote.host, len(datagram.Bytes)+datagram.ElidedSize, func() {
			remote.handleEvent(func(now time.Duration) { remote.device.HandleDatagram(now, remote.id, route, datagram) })
		})
	}
}

func (p *peer) DecodeFrame(path wire.PathID, frame wire.Frame) {
	p.scheduleEvent(0, func(now time.Duration) {
		p.onFrame(frame)
		p.device.HandleDecodedFrame(now, path, frame.FrameHeader)
	})
}

func (p *peer) PlayAudio(packet wire.AudioPacket) { p.schedule(0, func() { p.onAudio(packet) }) }

func (p *peer) DeliverMessage(message wire.Message) {
	p.scheduleEvent(0, func(time.Duration) {
		if p.onMessage(message); !message.LatestValue {
			p.device.MarkMessageConsumed()
		}
	})
}

func (p *peer) StatusChanged(status engine.Status) {
	p.status = status
	p.onStatus()
}

func (p *peer) SettingsChanged(settings engine.Settings) {
	p.settings = settings
	p.schedule(0, func() { p.onSettings() })
}

func (p *peer) GrantAdopted(grant *wire.Grant) {
	require.GreaterOrEqual(p.cluster.t, grant.Epoch, p.grant.GetEpoch())
	require.Greater(p.cluster.t, grant.Version, p.grant.GetVersion())
	require.Less(p.cluster.t, grant.Epoch, uint64(maxEpoch), "the device switches without end")
	p.grant = grant
}

func (p *peer) SaveState(state []byte) { p.savedState = bytes.Clone(state) }

func (p *peer) EngineStopped() { p.schedule(0, func() { p.onStop() }) }

func (*peer) CheckRoute(wire.PathID, transport.RouteID) {}
func (*peer) RequestStreams(wire.PathID, string)        {}
func (*peer) ResetDecoder()                             {}
func (*peer) FetchToken()                               {}
