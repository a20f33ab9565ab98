package driver

import (
	"crypto/tls"
	"fmt"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/peer/transport"
	"github.com/galewright/galewright/internal/peer/transport/ice"
	"github.com/galewright/galewright/internal/peer/transport/media"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/platform/network"
	"github.com/galewright/galewright/internal/wire"
)

// maxAudioPacketSize is the largest Opus frame (RFC 6716 section 3.2.1) with its TOC byte.
const maxAudioPacketSize = 1276

// Transport implements [transport.Transport].
type Transport struct {
	// RelayTLS verifies turns: servers. Nil selects the system's roots.
	RelayTLS *tls.Config

	network     network.Network
	clock       clock.Clock
	newProtocol func(*Core, wire.Role) Protocol
}

// NewTransport returns a transport whose packets are encoded by the results of newProtocol.
func NewTransport(sockets network.Network, timeSource clock.Clock, newProtocol func(*Core, wire.Role) Protocol) *Transport {
	return &Transport{network: sockets, clock: timeSource, newProtocol: newProtocol}
}

// OpenPath implements [transport.Transport].
func (t *Transport) OpenPath(role wire.Role, config *wire.PathConfig, handler transport.Handler) (transport.Path, error) {
	core := &Core{
		clock: t.clock, role: role, handler: handler, sender: media.NewSender(),
		describeAt: clock.Never, timerAt: clock.Never,
	}
	core.receiver = media.NewReceiver(&core.events)
	core.protocol = t.newProtocol(core, role)

	now, _ := core.Enter()
	defer core.mutex.Unlock()
	var err error
	if core.agent, err = ice.NewAgent(now, ice.Config{Network: t.network, TLS: t.RelayTLS, Role: role, Path: config}, core); err != nil {
		core.state = stateClosed
		return nil, err
	}
	local, _ := core.agent.DescribeLocal()
	core.protocol.Start(local)
	// The timer does the first work, so that no event is delivered from inside OpenPath.
	core.CandidatesChanged(now)
	core.armTimer()
	return path{core}, nil
}

// path is the engine's view of a core.
type path struct{ core *Core }

// runConnected calls action with the core locked, if the path is connected.
func (p path) runConnected(action func(now time.Duration)) {
	if now, open := p.core.Enter(); open {
		if p.core.state == stateConnected {
			action(now)
		}
		p.core.Leave()
	}
}

func (p path) SetRemoteDescription(payload []byte) {
	if now, open := p.core.Enter(); open {
		if err := p.core.setRemoteDescription(now, payload); err != nil {
			p.core.Fail(err)
		}
		p.core.Leave()
	}
}

func (c *Core) setRemoteDescription(now time.Duration, payload []byte) error {
	if len(payload) > wire.MaxDescriptionSize {
		return fmt.Errorf("%w: %d bytes exceed the limit of %d", ice.ErrInvalidDescription, len(payload), wire.MaxDescriptionSize)
	}
	text := string(payload)
	remote, err := ice.ParseDescription(text)
	if err != nil {
		return err
	}
	if !c.hasRemoteDescription {
		c.protocol.SetRemoteDescription(now, text)
		c.hasRemoteDescription = true
		c.CandidatesChanged(now)
	}
	return c.agent.SetRemoteDescription(now, remote)
}

func isOutOfRange(datagram wire.Datagram) bool {
	return len(datagram.Bytes) == 0 || len(datagram.Bytes) > wire.MaxDatagramSize
}

// SendDatagrams drops empty datagrams and those over wire.MaxDatagramSize.
func (p path) SendDatagrams(datagrams []wire.Datagram) {
	if slices.ContainsFunc(datagrams, isOutOfRange) {
		datagrams = slices.DeleteFunc(slices.Clone(datagrams), isOutOfRange)
	}
	p.runConnected(func(now time.Duration) { p.core.protocol.SendDatagrams(now, datagrams) })
}

func (p path) SendFrame(frame wire.Frame) {
	p.runConnected(func(now time.Duration) { p.core.sender.EnqueueFrame(now, frame) })
}

// SendAudio drops a packet over maxAudioPacketSize.
func (p path) SendAudio(packet []byte, duration time.Duration) {
	if len(packet) <= maxAudioPacketSize {
		p.runConnected(func(now time.Duration) { p.core.protocol.SendAudio(now, packet, duration) })
	}
}

func (p path) SetConditions(conditions transport.Conditions) {
	if now, open := p.core.Enter(); open {
		p.core.sender.SetConditions(now, conditions)
		p.core.receiver.SetRoundTrip(conditions.RoundTrip)
		p.core.Leave()
	}
}

func (p path) Close() {
	if _, open := p.core.Enter(); open {
		p.core.state = stateClosing
		p.core.Leave()
	}
}
