package driver

import (
	"time"

	"github.com/galewright/galewright/internal/peer/transport/ice"
	"github.com/galewright/galewright/internal/peer/transport/media"
	"github.com/galewright/galewright/internal/wire"
)

// HandshakeRetryInterval is the first wait before a handshake flight is repeated;
// it then doubles. On a long path the early copies hide a loss at little cost.
const HandshakeRetryInterval = 200 * time.Millisecond

// Protocol is what differs between transports: the description, the handshake
// and the encoding of packets. Its methods are called with the [Core] locked.
type Protocol interface {
	// Start is called first. local holds the ICE credentials.
	Start(local ice.Description)
	// FormatDescription returns the local description, which includes local. If it
	// returns "", the protocol calls Core.CandidatesChanged when it is ready.
	FormatDescription(local ice.Description) string
	// SetRemoteDescription passes the first remote description.
	SetRemoteDescription(now time.Duration, text string)
	// RouteSelected reports, before the handshake has completed, that packets can be sent.
	RouteSelected(now time.Duration)
	// PacketReceived owns packet. See [ice.Owner] for what it includes.
	PacketReceived(now time.Duration, packet []byte)

	// The Send methods are called after Core.HandshakeCompleted only.
	SendDatagrams(now time.Duration, datagrams []wire.Datagram)
	SendVideo(now time.Duration, packets []media.Packet)
	SendFeedback(now time.Duration, feedback media.Feedback)
	SendAudio(now time.Duration, packet []byte, duration time.Duration)

	// GetDeadline returns when Advance must be called next, or clock.Never.
	GetDeadline() time.Duration
	Advance(now time.Duration)
	// Close must not block.
	Close()
}

// WritePacket sends one UDP payload to the other peer and does not retain it.
func (c *Core) WritePacket(packet []byte) { c.agent.Send(c.now, packet) }

// HandshakeCompleted reports that the protocol can send.
func (c *Core) HandshakeCompleted() {
	if c.state == stateConnecting {
		c.state = stateConnected
		c.sender.SetRoundTrip(c.agent.GetRoundTrip())
		c.receiver.SetRoundTrip(c.agent.GetRoundTrip())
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
