package simulation

import (
	"cmp"
	"errors"
	"strconv"
	"time"

	"github.com/galewright/galewright/internal/peer/transport"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/wire"
)

const (
	// checkInterval separates connectivity checks and allocation requests during setup.
	checkInterval = 200 * time.Millisecond
	// keepaliveInterval separates them on a connected path.
	keepaliveInterval = time.Second
	// pathExpiry fails a path whose checks or allocation requests are unanswered, as ICE does.
	pathExpiry = 15 * time.Second
	// maxLateCallbackDelay is how long after Close a path may still call its handler.
	maxLateCallbackDelay = 10 * time.Second
	packetOverhead       = 60
)

var errPathExpired = errors.New("simulation: the path has expired")

// path is a model of one end of an ICE path. It implements transport.Path.
type path struct {
	instance *instance
	config   *wire.PathConfig
	handler  transport.Handler
	// index is the position in the session's paths, and the content of the description.
	index int
	// address is the peer's address on which the path works.
	address int
	route   routeSet
	// relay is nil for a direct path. The expert's allocation exists in relayIncarnation only.
	relay            *relay
	relayIncarnation uint64

	remote                *path
	expiresAt             time.Duration
	isConnected, isClosed bool
	// callbackAt keeps delayed callbacks in order.
	callbackAt time.Duration
	// minDelay is the least delay of the datagrams received, or 0.
	minDelay time.Duration
	// probeSentAt is when the newest control datagram that the path has delivered was sent.
	probeSentAt time.Duration
	video       pathVideo
}

// modelTransport implements transport.Transport.
type modelTransport struct{ instance *instance }

func (t modelTransport) OpenPath(role wire.Role, config *wire.PathConfig, handler transport.Handler) (transport.Path, error) {
	i, s := t.instance, t.instance.peer.session
	p := &path{instance: i, config: config, handler: handler, index: len(s.paths), route: routeDirect, expiresAt: i.getTime() + pathExpiry}
	p.video.initialize(p)
	s.paths = append(s.paths, p)
	for _, r := range i.world.relays {
		if r.id == config.RelayId {
			p.relay, p.route = r, routeRelay
		}
	}
	if role == wire.Role_EXPERT {
		i.scheduleTask(2*i.peer.up.delay, p.gatherCandidates)
	}
	return p, nil
}

// gatherCandidates produces the local description, for which the expert of a relay path needs an allocation.
func (p *path) gatherCandidates() {
	owner := p.instance.peer
	if p.checkEnded() {
		return
	}
	if p.relay != nil && owner.role == wire.Role_EXPERT {
		_, requestCount := owner.up.drawDelay(routeRelay, packetOverhead)
		_, responseCount := owner.down.drawDelay(routeRelay, packetOverhead)
		if p.relayIncarnation = p.relay.incarnation; requestCount == 0 || responseCount == 0 || !p.hasAllocation() {
			p.instance.scheduleTask(checkInterval, p.gatherCandidates)
			return
		}
	}
	p.address = owner.address
	p.postCallback(p.reportDescription)
}

func (p *path) reportDescription() {
	text := strconv.Itoa(p.index)
	p.handler.DescriptionChanged(transport.LocalDescription{Payload: []byte(text), ICEUfrag: text, ICEPassword: text})
}

func (p *path) hasAllocation() bool {
	return p.relay.incarnation == p.relayIncarnation && p.relay.paths[p.config.Username] != nil && !p.relay.dropsPackets
}

func (p *path) SetRemoteDescription(payload []byte) {
	i := p.instance
	index, err := strconv.Atoi(string(payload))
	checkError(err)
	remote := i.peer.session.paths[index]
	if remote.config.Id != p.config.Id || p.remote != nil && p.remote != remote {
		i.world.reportf("%s applied the description of path %d of %s to path %d", i.name, remote.config.Id, remote.instance.name, p.config.Id)
	}
	if p.remote != nil {
		return
	}
	p.remote, p.expiresAt = remote, i.getTime()+pathExpiry
	if i.peer.role == wire.Role_FIELD {
		p.gatherCandidates()
	}
	p.sendChecks()
}

// checkEnded fails the path if it has expired, and reports whether it has failed or is closed.
func (p *path) checkEnded() bool {
	if !p.isClosed && p.instance.getTime() >= p.expiresAt {
		p.isClosed = true
		p.instance.logf("path %d expired", p.config.Id)
		p.postCallback(func() { p.handler.PathFailed(errPathExpired) })
	}
	return p.isClosed
}

func (p *path) sendChecks() {
	if p.checkEnded() {
		return
	}
	p.migrateRoute()
	p.sendPacket(p.remote, 0, func() { p.remote.sendPacket(p, 0, p.checkAnswered) })
	if p.isConnected {
		p.instance.scheduleTask(keepaliveInterval, p.sendChecks)
	} else {
		p.instance.scheduleTask(checkInterval, p.sendChecks)
	}
}

func (p *path) checkAnswered() {
	p.expiresAt = p.instance.getTime() + pathExpiry
	if !p.isConnected {
		p.isConnected = true
		p.instance.peer.connectedNumber = max(p.instance.peer.connectedNumber, p.instance.number)
		p.instance.logf("path %d connected", p.config.Id)
		p.postCallback(p.handler.PathConnected)
	}
}

// migrateRoute follows the field peer's new address if the relay has the path's ICE credentials.
func (p *path) migrateRoute() {
	owner := p.instance.peer
	if p.address != owner.address && p.relay != nil && owner.role == wire.Role_FIELD && p.relay.paths[p.config.Username].GetIceUfrag() != "" {
		p.address = owner.address
		if p.isConnected {
			p.postCallback(p.handler.RouteChanged)
			p.remote.postCallback(p.remote.handler.RouteChanged)
		}
	}
}

// sendPacket calls arrive in the instance of destination if a packet of size bytes reaches it.
func (p *path) sendPacket(destination *path, size int, arrive func()) {
	sender, receiver := p.instance.peer, destination.instance.peer
	if p.isClosed || p.address != sender.address {
		return
	}
	sender.up.transmitPacket(p.route, size+packetOverhead, func() {
		if destination.address != receiver.address || p.relay != nil && !p.hasAllocation() && !destination.hasAllocation() {
			return
		}
		receiver.down.transmitPacket(p.route, size+packetOverhead, func() {
			if !destination.isClosed && !destination.instance.isClockStopped {
				destination.instance.executeTask(arrive)
			}
		})
	})
}

// sendPayload is sendPacket for the traffic that needs both ends connected.
func (p *path) sendPayload(size int, arrive func(remote *path)) {
	if p.isConnected {
		p.sendPacket(p.remote, size, func() {
			if p.remote.isConnected {
				arrive(p.remote)
			}
		})
	}
}

// postCallback calls the handler after the peer's current callback delay.
func (p *path) postCallback(callback func()) {
	i := p.instance
	p.callbackAt = max(p.callbackAt, i.world.Now()+i.world.DrawDuration(i.peer.maxCallbackDelay))
	i.scheduleEvent(p.callbackAt-i.world.Now(), func(time.Duration) { callback() })
}

func (p *path) SendDatagrams(datagrams []wire.Datagram) {
	w, sentAt := p.instance.world, p.instance.world.Now()
	for _, datagram := range datagrams {
		if len(datagram.Bytes) > wire.MaxDatagramSize {
			w.reportf("%s sent a datagram of %d bytes, limit %d", p.instance.name, len(datagram.Bytes), wire.MaxDatagramSize)
		}
		p.sendPayload(len(datagram.Bytes)+datagram.ElidedSize, func(remote *path) {
			remote.postCallback(func() {
				remote.minDelay = min(w.Now()-sentAt, cmp.Or(remote.minDelay, clock.Never))
				if wire.DatagramKind(datagram.Bytes[0]) == wire.KindControl {
					remote.probeSentAt = max(remote.probeSentAt, sentAt)
				}
				remote.handler.DatagramsReceived([]wire.Datagram{datagram})
			})
		})
	}
}

func (p *path) SendAudio(packet []byte, _ time.Duration) {
	p.sendPayload(len(packet), func(remote *path) { remote.postCallback(func() { remote.handler.AudioReceived(packet) }) })
}

// Close is followed by one late callback of a random kind.
func (p *path) Close() {
	p.isClosed = true
	w, handler := p.instance.world, p.handler
	callback := drawElement(w, handler.PathConnected, handler.RouteChanged, handler.KeyframeNeeded, p.reportDescription,
		func() { handler.PathFailed(errPathExpired) })
	p.instance.scheduleEvent(w.drawLogUniform(time.Millisecond, maxLateCallbackDelay), func(time.Duration) { callback() })
}
