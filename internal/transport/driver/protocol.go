package driver

import (
	"time"

	"github.com/galewright/galewright/internal/transport/ice"
	"github.com/galewright/galewright/internal/transport/media"
	"github.com/galewright/galewright/internal/wire"
)

// Protocol is what differs between transports: the description, the handshake
// and the encoding of packets. Its methods are called with the [Core] locked.
type Protocol interface {
	// FormatDescription returns the local description, which includes local.
	FormatDescription(local ice.Description) string
	// SetRemoteDescription reads the attributes other than those of ICE. It is called once.
	SetRemoteDescription(text string) error
	// StartHandshake is called once, when a route and the remote description exist.
	StartHandshake(now, retransmitInterval time.Duration)
	// PacketReceived is called after StartHandshake only, and owns packet.
	PacketReceived(now time.Duration, packet []byte)

	// The Send methods are called after Core.HandshakeCompleted only.
	SendDatagrams(now time.Duration, datagrams []wire.Datagram)
	SendVideo(now time.Duration, packets []media.Packet)
	SendFeedback(now time.Duration, feedback media.Feedback)
	SendAudio(now time.Duration, packet []byte, duration time.Duration)

	// Deadline returns when Advance must be called next, or clock.Never.
	Deadline() time.Duration
	Advance(now time.Duration)
	// Close must not block.
	Close()
}

// WritePacket sends one UDP payload to the other peer and does not retain it.
func (c *Core) WritePacket(packet []byte) { c.agent.Send(c.now, packet) }

// HandshakeCompleted reports that the protocol can send.
func (c *Core) HandshakeCompleted() {
	if c.state == stateHandshaking {
		c.state = stateConnected
		c.events.add(event{kind: eventConnected})
	}
}

// DatagramReceived passes datagram to the handler.
func (c *Core) DatagramReceived(datagram wire.Datagram) { c.events.addDatagram(datagram) }

// AudioReceived passes an Opus packet to the handler.
func (c *Core) AudioReceived(packet []byte) { c.events.add(event{kind: eventAudio, audio: packet}) }

// VideoPacketReceived passes packet to reassembly, which retains its payload.
func (c *Core) VideoPacketReceived(packet media.Packet) { c.receiver.PacketReceived(c.now, packet) }

// FeedbackReceived passes a repair request to the video sender.
func (c *Core) FeedbackReceived(feedback media.Feedback) { c.sender.FeedbackReceived(c.now, feedback) }
