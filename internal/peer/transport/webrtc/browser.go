package webrtc

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"time"

	"github.com/pion/dtls/v3"
	"github.com/pion/dtls/v3/pkg/crypto/selfsign"
	"github.com/pion/logging"
	"github.com/pion/srtp/v3"

	"github.com/galewright/galewright/internal/peer/transport"
	"github.com/galewright/galewright/internal/platform/network/recordsocket"
	"github.com/galewright/galewright/internal/wire"
)

const (
	// flightRetryInterval is the first wait before a handshake flight is repeated; it then doubles.
	// On a long route the early copies hide a loss at little cost.
	flightRetryInterval = 200 * time.Millisecond
	// handshakeFragmentSize passes an MTU of 576 with the headers of DTLS, a Send indication, UDP and IPv6.
	handshakeFragmentSize = 440
)

// Link messages, shared with web/src/carrier/link.ts. No engine datagram starts with their prefix.
var (
	linkMessagePrefix = []byte{0x80, 0}
	laneProbe         = []byte{0x80, 0, 1}
	laneProbeAnswer   = []byte{0x80, 0, 2}
)

// silentLoggers discards pion's log. Failures reach the engine as PathFailed.
var silentLoggers = &logging.DefaultLoggerFactory{Writer: io.Discard, DefaultLogLevel: logging.LogLevelDisabled}

func generateCertificate() (tls.Certificate, error) {
	certificate, err := selfsign.GenerateSelfSigned()
	if err != nil {
		err = fmt.Errorf("webrtc: generate the DTLS certificate: %w", err)
	}
	return certificate, err
}

// browserSession is the DTLS connection to a browser, with its data channel. It has no timeout.
type browserSession struct {
	protocol *protocol
	remote   remoteDescription
	// ctx ends when the path is closed.
	ctx    context.Context
	cancel context.CancelFunc
	// start begins the handshake. Further calls do nothing.
	start   func()
	socket  *recordsocket.Socket
	channel *dataChannel

	// The core's lock protects these fields.
	usesChannel bool
	// incomingRoute is the route of the newest record received.
	incomingRoute transport.RouteID
}

func newBrowserSession(p *protocol, remote remoteDescription) *browserSession {
	b := &browserSession{protocol: p, remote: remote, channel: newDataChannel(), usesChannel: !remote.hasLanes}
	b.ctx, b.cancel = context.WithCancel(context.Background())
	b.socket = recordsocket.New(b.writeRecord)
	b.start = sync.OnceFunc(func() {
		go func() {
			err := b.runConnection()
			p.core.RunLocked(func() { p.core.Fail(fmt.Errorf("%w: %w", ErrConnectionFailed, err)) })
		}()
	})
	return b
}

func (b *browserSession) handleRecord(route transport.RouteID, packet []byte) {
	b.incomingRoute = route
	b.socket.DeliverPacket(packet)
}

// writeRecord sends a datagram on the route that the engine named, and SCTP's own packets on the route that the
// browser uses. Handshake flights go on all routes, since nothing is known yet about their delivery.
func (b *browserSession) writeRecord(packet []byte) {
	const applicationData = 23
	core := b.protocol.core
	core.RunLocked(func() {
		switch route := b.channel.getOutgoingRoute(); {
		case packet[0] != applicationData:
			core.BroadcastPacket(packet)
		case route != 0:
			core.WritePacket(route, packet)
		default:
			core.WritePacket(b.incomingRoute, packet)
		}
	})
}

// runConnection returns when the connection has ended.
func (b *browserSession) runConnection() error {
	conn, err := b.createConnection()
	if err != nil {
		return err
	}
	defer conn.Close()
	if err := conn.HandshakeContext(b.ctx); err != nil {
		return err
	}
	defer context.AfterFunc(b.ctx, func() { conn.Close() })()
	if err := b.installSRTPSession(conn); err != nil {
		return err
	}
	core := b.protocol.core
	return b.channel.run(b.ctx, conn, func(datagram []byte) {
		core.RunLocked(func() { b.handlePayload(b.incomingRoute, datagram, true) })
	})
}

func (b *browserSession) createConnection() (*dtls.Conn, error) {
	var clientOptions []dtls.ClientOption
	// ICE has already verified the client's address, which is all that the cookie exchange does.
	serverOptions := []dtls.ServerOption{
		dtls.WithInsecureSkipVerifyHello(true), dtls.WithClientAuth(dtls.RequireAnyClientCert),
	}
	for _, option := range []dtls.Option{
		dtls.WithCertificates(b.protocol.certificate),
		// The fingerprint replaces the verification of a certificate chain (RFC 8827 section 6.5).
		dtls.WithInsecureSkipVerify(true), dtls.WithVerifyPeerCertificate(b.verifyFingerprint),
		dtls.WithSRTPProtectionProfiles(dtls.SRTP_AEAD_AES_128_GCM, dtls.SRTP_AES128_CM_HMAC_SHA1_80),
		dtls.WithCipherSuites(dtls.TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256, dtls.TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256),
		dtls.WithFlightInterval(flightRetryInterval), dtls.WithMTU(handshakeFragmentSize),
		dtls.WithReplayProtectionWindow(browserReplayWindow), dtls.WithLoggerFactory(silentLoggers),
	} {
		clientOptions, serverOptions = append(clientOptions, option), append(serverOptions, option)
	}
	if b.protocol.isClient() {
		return dtls.ClientWithOptions(b.socket, &net.UDPAddr{}, clientOptions...)
	}
	return dtls.ServerWithOptions(b.socket, &net.UDPAddr{}, serverOptions...)
}

func (b *browserSession) verifyFingerprint(certificates [][]byte, _ [][]*x509.Certificate) error {
	if len(certificates) == 0 || !strings.EqualFold(formatFingerprint(certificates[0]), b.remote.fingerprint) {
		return errors.New("the certificate does not match the description's fingerprint")
	}
	return nil
}

func (b *browserSession) installSRTPSession(conn *dtls.Conn) error {
	p := b.protocol
	state, hasState := conn.ConnectionState()
	profile, hasProfile := conn.SelectedSRTPProtectionProfile()
	if !hasState || !hasProfile {
		return errors.New("no SRTP profile was negotiated")
	}
	created, err := newSRTPSession(srtpConfig{
		exporter: &state, profile: srtp.ProtectionProfile(profile),
		payloadType: b.remote.payloadType, isClient: p.isClient(),
	})
	if err != nil {
		return err
	}
	p.core.RunLocked(func() {
		p.srtp = created
		if b.usesChannel {
			p.core.KeysEstablished(channelOverhead)
		} else {
			p.core.KeysEstablished(created.overhead)
		}
	})
	return nil
}

// handlePayload takes what arrived on the data channel or on a lane. This end sends on the carrier that the browser
// last used. It answers a probe on a lane, so that the browser returns to lanes only if they work in both directions.
func (b *browserSession) handlePayload(route transport.RouteID, payload []byte, isOnChannel bool) {
	switch {
	case bytes.Equal(payload, laneProbe):
		b.protocol.sendOnSRTP(route, laneProbeAnswer, 0)
	case bytes.Equal(payload, laneProbeAnswer):
		b.protocol.srtp.checkpoints.handleAnswer()
	case !bytes.HasPrefix(payload, linkMessagePrefix):
		b.usesChannel = isOnChannel
		b.protocol.core.DatagramReceived(route, wire.Datagram{Bytes: payload})
	}
}
