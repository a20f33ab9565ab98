package gateway

import (
	"crypto/hmac"
	"errors"
	"time"

	"github.com/galewright/galewright/internal/wire"
	"github.com/galewright/galewright/internal/wire/token"
	"github.com/galewright/galewright/internal/wire/tunnel"
)

var errTunnelHello = errors.New("a tunnel can only resume the instance of its key, with a known_version above 0")

// tunnelConn is the Conn of a socket that the other peer's socket carries. If the
// forwarder closes, the socket is silent until idleTimeout.
type tunnelConn struct {
	forwarder, socket *Socket
	authenticator     tunnel.Authenticator
	// claims and instanceID are what the authenticator's secret was derived from.
	claims     token.Claims
	instanceID uint64
}

func (t *tunnelConn) Send(payload []byte) {
	t.forwarder.sendTunnelFrame(t.authenticator.SignMessage(payload))
}

func (t *tunnelConn) Close() {
	t.forwarder.forwarded = nil
	t.forwarder.sendTunnelFrame(tunnel.NewClosedFrame(t.authenticator.Sequence))
}

func (s *Socket) sendTunnelFrame(frame *wire.TunnelFrame) {
	if s.conn != nil {
		s.sendMessage(&wire.ServerMessage{Tunnel: frame})
	}
}

// authenticateHello returns the claims of the hello in message. A tunnel or a bridge outlives the
// token as an open socket does, so without a valid one it must not register an instance.
func (s *Socket) authenticateHello(message *wire.ClientMessage) (token.Claims, error) {
	conn, isTunnel := s.conn.(*tunnelConn)
	if !isTunnel {
		claims, err := s.gateway.config.Keys.Verify(message.Hello.Token, s.gateway.config.Clock.GetWallTime())
		if err == nil {
			err = selectLeg(&claims, message.Hello)
		}
		if s.isBridge && errors.Is(err, token.ErrExpired) {
			// ErrExpired implies a correct signature.
			if claims, err := token.ParseUnverified(message.Hello.Token); err == nil && selectLeg(&claims, message.Hello) == nil &&
				s.resumesWithKey(claims, message) {
				return claims, nil
			}
		}
		return claims, err
	}
	if message.Hello.Instance.Id != conn.instanceID || message.KnownVersion == 0 {
		return token.Claims{}, errTunnelHello
	}
	return conn.claims, nil
}

// resumesWithKey reports whether the hello in message resumes an instance and has that instance's tunnel key.
func (s *Socket) resumesWithKey(claims token.Claims, message *wire.ClientMessage) bool {
	hello := message.Hello
	secret := s.gateway.config.Keys.DeriveTunnelSecret(
		hello.TunnelKey.GetTokenKeyId(), claims.SessionID, claims.Role, hello.Instance.Id,
	)
	return hello.SessionKnown && message.KnownVersion > 0 && secret != nil && hmac.Equal(secret, hello.TunnelKey.GetSecret())
}

// OpenBridgedSocket is [Gateway.OpenSocket] for a connection that a relay forwards.
func (g *Gateway) OpenBridgedSocket(conn Conn) *Socket {
	s := g.OpenSocket(conn)
	s.isBridge = true
	return s
}

func (s *Socket) isTunnel() bool {
	_, isTunnel := s.conn.(*tunnelConn)
	return isTunnel
}

// buildTunnelKey returns the key for a browser's hello, or nil. In a tunnel, the forwarder could read it.
func (s *Socket) buildTunnelKey(hello *wire.Hello) *wire.TunnelKey {
	if !hello.GetInstance().GetIsBrowser() || s.isTunnel() {
		return nil
	}
	keys, owner := s.gateway.config.Keys, s.client.key
	keyID := keys.GetSigningKeyID()
	key := &wire.TunnelKey{
		TokenKeyId: keyID, Secret: keys.DeriveTunnelSecret(keyID, owner.sessionID, owner.role, hello.Instance.Id),
	}
	if listURLs := s.gateway.config.ListBridgeURLs; listURLs != nil {
		key.BridgeUrls = listURLs()
	}
	return key
}

// handleTunnelFrame passes frame, which may be nil, to the socket that s carries.
func (s *Socket) handleTunnelFrame(frame *wire.TunnelFrame) {
	switch {
	case frame == nil || s.isTunnel():
	case frame.GetOpen() != nil:
		s.openTunnel(frame.Sequence, frame.GetOpen())
	case s.forwarded != nil && s.forwarded.authenticator.Sequence == frame.Sequence:
		if payload, isValid := s.forwarded.authenticator.VerifyMessage(frame.GetSignedMessage()); isValid {
			s.forwarded.socket.HandleMessage(payload)
		} else {
			s.forwarded.socket.Close()
		}
	case !frame.GetClosed():
		s.sendTunnelFrame(tunnel.NewClosedFrame(frame.Sequence))
	}
}

func (s *Socket) openTunnel(sequence uint64, open *wire.TunnelOpen) {
	if s.forwarded != nil {
		s.forwarded.socket.Close()
	}
	g := s.gateway
	// A tunnel has no token. The forwarder's shows when the application last authorized the session.
	claims := token.Claims{
		SessionID: s.client.key.sessionID, Role: token.RoleField,
		IssuedAt: time.Unix(s.identity.TokenIssuedAt, 0), IsFromCluster: !s.identity.IsTokenExternal,
	}
	if s.client.key.role == token.RoleField {
		claims.Role = token.RoleExpert
	}
	secret := g.config.Keys.DeriveTunnelSecret(open.TokenKeyId, claims.SessionID, claims.Role, open.InstanceId)
	if secret == nil {
		s.sendTunnelFrame(tunnel.NewClosedFrame(sequence))
		return
	}
	nonce := g.nextSocketID
	conn := &tunnelConn{
		forwarder: s, claims: claims, instanceID: open.InstanceId,
		authenticator: tunnel.Authenticator{Side: tunnel.NodeSide, Secret: secret, Sequence: sequence, Nonce: nonce},
	}
	s.sendTunnelFrame(&wire.TunnelFrame{Sequence: sequence, Content: &wire.TunnelFrame_Nonce{Nonce: nonce}})
	s.forwarded = conn
	conn.socket = g.OpenSocket(conn)
}
