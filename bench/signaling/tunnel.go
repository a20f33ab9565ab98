package main

import (
	"flag"
	"time"

	"github.com/galewright/galewright/internal/wire"
	"github.com/galewright/galewright/internal/wire/token"
	"github.com/galewright/galewright/internal/wire/tunnel"
)

// usesTunnel measures the best case of one socket for each session: the peers always reach each other. It halves the
// sockets and spares a flap its handshakes. The SDK does not work this way; see journal/one-socket.md.
var usesTunnel = flag.Bool("tunnel", false, "after the join, the field peer signals through the expert's socket")

// socketOverlap is how long the field peer's own socket stays after its tunnel has opened.
const socketOverlap = time.Second

// tunnelEnd is the field peer's end of a tunnel through its expert.
type tunnelEnd struct {
	// authenticator is nil until a tunnel is requested, and has no nonce until that isOpen.
	authenticator *tunnel.Authenticator
	// isUsed is true from the first open tunnel on.
	isOpen, isUsed bool
}

// requestTunnelLocked does nothing unless p is a field peer without a tunnel, whose expert has a socket.
func (p *peer) requestTunnelLocked() {
	if !*usesTunnel || p.isExpert || p.tunnel.authenticator != nil || p.other.socket == nil {
		return
	}
	keys, instanceID := p.driver.keys, p.hello.Instance.Id
	p.hello.SocketSequence++
	p.tunnel.authenticator = &tunnel.Authenticator{
		Side: tunnel.PeerSide, Sequence: p.hello.SocketSequence,
		Secret: keys.DeriveTunnelSecret(keys.GetSigningKeyID(), p.sessionID, token.RoleField, instanceID),
	}
	open := &wire.TunnelOpen{InstanceId: instanceID, TokenKeyId: keys.GetSigningKeyID()}
	p.other.sendMessageLocked(&wire.ClientMessage{
		Tunnel: &wire.TunnelFrame{Sequence: p.hello.SocketSequence, Content: &wire.TunnelFrame_Open{Open: open}},
	})
}

// reopenTunnelLocked follows the loss of a tunnel, or of the socket that carried it.
func (p *peer) reopenTunnelLocked() {
	if p.tunnel.authenticator != nil {
		p.tunnel.authenticator, p.tunnel.isOpen = nil, false
		p.requestTunnelLocked()
	}
}

// handleTunnelFrameLocked handles a frame that the expert has received for the field peer p.
func (p *peer) handleTunnelFrameLocked(frame *wire.TunnelFrame) {
	authenticator := p.tunnel.authenticator
	if authenticator == nil || frame.Sequence != authenticator.Sequence {
		return
	}
	if nonce, isOpening := frame.Content.(*wire.TunnelFrame_Nonce); isOpening {
		authenticator.Nonce, p.tunnel.isOpen, p.tunnel.isUsed = nonce.Nonce, true, true
		p.sendHelloLocked()
		if p.socket != nil {
			time.AfterFunc(socketOverlap, p.socket.Abort)
		}
		return
	}
	var message wire.ServerMessage
	if encoded, isValid := authenticator.VerifyMessage(frame.GetSignedMessage()); isValid && message.UnmarshalVT(encoded) == nil {
		p.handleMessageLocked(&message)
		p.advanceLocked()
		return
	}
	p.driver.results.recordSample("error: tunnel lost", time.Now())
	time.AfterFunc(retryDelay, func() { p.updateState(p.reopenTunnelLocked) })
}

// signMessageLocked returns message as the next frame of the tunnel of p.
func (p *peer) signMessageLocked(message *wire.ClientMessage) *wire.TunnelFrame {
	message.KnownVersion = p.knownVersion
	encoded, _ := message.MarshalVT() // Generated encoders have no failure case.
	return p.tunnel.authenticator.SignMessage(encoded)
}

// canSendLocked reports whether p has a socket, or a tunnel and a working link.
func (p *peer) canSendLocked() bool {
	if p.tunnel.isUsed {
		return p.tunnel.isOpen && !time.Now().Before(p.offlineUntil)
	}
	return p.socket != nil
}
