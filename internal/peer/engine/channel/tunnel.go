package channel

import (
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/galewright/galewright/internal/wire"
	"github.com/galewright/galewright/internal/wire/tunnel"
)

// tunnelURL takes the place of a node's URL for a tunnel, which ends at the node of the other peer's socket.
const tunnelURL = "of the other peer"

// A forwarder forwards at most a third of what a node accepts from one client, so that the other peer can
// exhaust neither its allowance nor the size limit of its socket. A cost unit is a frame or tunnelCostSize bytes.
const (
	maxForwardedSize                = wire.MaxClientMessageSize - 64
	tunnelCostRate, tunnelCostBurst = 60, 200
	tunnelCostSize                  = 4 << 10
)

type tunnelState struct {
	// key is nil unless a node has sent one.
	key        *wire.TunnelKey
	nextDialAt time.Duration
	// outgoing holds the encoded frames for the other peer.
	outgoing [][]byte
	// forwarded limits the cost of the frames that were forwarded to the node.
	forwarded *rate.Limiter
}

// TakeFrames returns the frames that the owner must send to the other peer, reliably and in order.
func (c *Channel) TakeFrames() [][]byte {
	frames := c.tunnel.outgoing
	c.tunnel.outgoing = nil
	return frames
}

// HandleTunnelFrame handles a frame from the other peer. It returns the message in it for HandleMessage, or nil.
func (c *Channel) HandleTunnelFrame(now time.Duration, encoded []byte) (SocketID, *wire.ServerMessage) {
	frame := new(wire.TunnelFrame)
	if frame.UnmarshalVT(encoded) != nil {
		return 0, nil
	}
	id := SocketID(frame.Sequence)
	isDial := slices.ContainsFunc(c.dials.pending, func(d dial) bool { return d.id == id && d.isTunnel() })
	switch {
	case !frame.IsFromNode:
		c.forwardToNode(now, frame)
	case isDial && frame.GetClosed():
		c.removeDial(id)
	case isDial:
		c.adoptDial(now, id, "", &tunnel.Authenticator{
			Side: tunnel.PeerSide, Secret: c.tunnel.key.Secret, Sequence: frame.Sequence, Nonce: frame.GetNonce(),
		})
	case c.isTunnelled() && id == c.socket.id:
		message := new(wire.ServerMessage)
		payload, isValid := c.socket.authenticator.VerifyMessage(frame.GetSignedMessage())
		if isValid && message.UnmarshalVT(payload) == nil {
			return id, message
		}
		c.socket.id = 0
	}
	return 0, nil
}

func (c *Channel) isTunnelled() bool { return c.socket.id != 0 && c.socket.authenticator != nil }

func (d dial) isTunnel() bool { return d.nodeURL == tunnelURL }

func (c *Channel) isPeerHeard() bool { return c.media.uplink != "" && c.media.state != MediaSilent }

// dialTunnelIfDue lets a tunnel compete with the WebSocket dials while the other peer is heard.
func (c *Channel) dialTunnelIfDue(now time.Duration) {
	t := &c.tunnel
	if t.key == nil || !c.isPeerHeard() || now < max(t.nextDialAt, c.refusals.retryAt) ||
		slices.ContainsFunc(c.dials.pending, dial.isTunnel) {
		return
	}
	t.nextDialAt = now + dialInterval
	c.sendFrame(&wire.TunnelFrame{
		Sequence: uint64(c.addDial(now, tunnelURL, c.getDialTimeout())),
		Content: &wire.TunnelFrame_Open{
			Open: &wire.TunnelOpen{InstanceId: c.Hello.Instance.Id, TokenKeyId: t.key.TokenKeyId},
		},
	})
}

// forwardToNode closes the tunnel of a frame that it cannot forward. Its peer then dials again.
func (c *Channel) forwardToNode(now time.Duration, frame *wire.TunnelFrame) {
	size := frame.SizeVT()
	if c.socket.id != 0 && !c.isTunnelled() && size <= maxForwardedSize && c.tunnel.chargeCost(now, 1+size/tunnelCostSize) {
		c.sendMessage(&wire.ClientMessage{KnownVersion: c.KnownVersion, Tunnel: frame})
	} else if !frame.GetClosed() {
		c.forwardToPeer(tunnel.NewClosedFrame(frame.Sequence))
	}
}

// chargeCost reports whether the rate limit allows cost at now.
func (t *tunnelState) chargeCost(now time.Duration, cost int) bool {
	if t.forwarded == nil {
		t.forwarded = rate.NewLimiter(tunnelCostRate, tunnelCostBurst)
	}
	return t.forwarded.AllowN(time.Unix(0, int64(now)), cost)
}

func (c *Channel) forwardToPeer(frame *wire.TunnelFrame) {
	frame.IsFromNode = true
	c.sendFrame(frame)
}

func (c *Channel) sendFrame(frame *wire.TunnelFrame) {
	encoded, _ := frame.MarshalVT() // Generated encoders have no failure case.
	c.tunnel.outgoing = append(c.tunnel.outgoing, encoded)
}

// sendMessage sends on the current socket, which is a WebSocket or a tunnel.
func (c *Channel) sendMessage(message *wire.ClientMessage) {
	if !c.isTunnelled() {
		c.output.SendMessage(c.socket.id, message)
		return
	}
	encoded, _ := message.MarshalVT()
	c.sendFrame(c.socket.authenticator.SignMessage(encoded))
}

func (c *Channel) closeSocket(id SocketID, nodeURL string) {
	if nodeURL == tunnelURL {
		c.sendFrame(tunnel.NewClosedFrame(uint64(id)))
	} else {
		c.output.CloseSocket(id)
	}
}
