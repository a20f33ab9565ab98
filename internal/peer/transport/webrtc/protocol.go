package webrtc

import (
	"context"
	"strings"
	"time"

	"github.com/pion/stun/v4"
	pion "github.com/pion/webrtc/v4"

	"github.com/galewright/galewright/internal/peer/transport/driver"
	"github.com/galewright/galewright/internal/peer/transport/ice"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/platform/wakeup"
	"github.com/galewright/galewright/internal/wire"
	"github.com/galewright/galewright/internal/wire/turnwire"
)

// writeQueueLength bounds the datagrams and video bursts that wait for
// encryption. It is reached only if the CPU is slower than the link.
const writeQueueLength = 4096

// protocol implements [driver.Protocol].
type protocol struct {
	core *driver.Core
	role wire.Role
	// ctx ends when the path is closed.
	ctx               context.Context
	cancel            context.CancelFunc
	socket            *aliasSocket
	remoteDescription chan string
	// writes holds the calls that runConnection is to make.
	writes  *queue[func()]
	channel datagramChannel

	// These fields belong to runConnection.
	connection   *pion.PeerConnection
	video, audio track

	// The core's lock protects these fields.
	localDescription          string
	connected, remoteIsNative bool
	sendsRTCPDatagrams        bool
	formats                   formats
	limiter                   controlLimiter
	reception                 reception
}

func newProtocol(core *driver.Core, role wire.Role) driver.Protocol {
	p := &protocol{
		core: core, role: role,
		remoteDescription: make(chan string, 1),
		writes:            newQueue[func()](writeQueueLength),
		channel:           datagramChannel{recordWritten: wakeup.NewSignal()},
		video:             track{kind: pion.RTPCodecTypeVideo},
		audio:             track{kind: pion.RTPCodecTypeAudio},
		reception:         reception{feedbackAt: clock.Never},
	}
	p.ctx, p.cancel = context.WithCancel(context.Background())
	p.socket = newAliasSocket(p.ctx, p.writePacket)
	return p
}

func (p *protocol) Start(local ice.Description) { go p.runConnection(local) }

func (p *protocol) FormatDescription(local ice.Description) string {
	if p.localDescription == "" {
		return ""
	}
	return replaceCandidates(p.localDescription, nativeAttribute+rtcpDatagramsAttribute+local.FormatCandidates())
}

func (p *protocol) SetRemoteDescription(_ time.Duration, text string) {
	p.remoteIsNative = strings.Contains(text, nativeAttribute)
	p.sendsRTCPDatagrams = strings.Contains(text, rtcpDatagramsAttribute)
	p.remoteDescription <- text
}

// RouteSelected needs no action, because pion starts DTLS after its own checks.
func (*protocol) RouteSelected(time.Duration) {}

// PacketReceived withholds the checks of a connected path, which concern only the addresses below the alias.
func (p *protocol) PacketReceived(_ time.Duration, packet []byte) {
	if !p.connected || !stun.IsMessage(packet) {
		p.socket.inbound.push(packet)
	}
}

// writePacket sends a packet from pion. Responses to checks are left out: package
// ice has sent them already, with the real address in place of the alias.
func (p *protocol) writePacket(packet []byte) {
	if turnwire.IsResponse(packet) {
		return
	}
	p.channel.packetWritten(packet)
	if now, open := p.core.Enter(); open {
		if p.limiter.allowsPacket(now, packet, p.remoteIsNative) {
			p.core.WritePacket(packet)
		}
		p.core.Leave()
	}
}

func (p *protocol) Close() { p.cancel() }
