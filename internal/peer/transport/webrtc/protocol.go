package webrtc

import (
	"crypto/hpke"
	"crypto/tls"
	"fmt"

	"github.com/pion/srtp/v3"

	"github.com/galewright/galewright/internal/peer/transport"
	"github.com/galewright/galewright/internal/peer/transport/driver"
	"github.com/galewright/galewright/internal/peer/transport/ice"
	"github.com/galewright/galewright/internal/wire"
)

// protocol implements [driver.Protocol].
type protocol struct {
	core        *driver.Core
	role        wire.Role
	certificate tls.Certificate
	// privateKey belongs to the expert's offer, and is discarded when the answer arrives.
	privateKey  hpke.PrivateKey
	description string
	// srtp is nil until the path has its keys.
	srtp *srtpSession
	// browser is nil unless the other peer is a browser.
	browser *browserSession
}

func newProtocol(core *driver.Core, role wire.Role, certificate tls.Certificate) (driver.Protocol, error) {
	p := &protocol{core: core, role: role, certificate: certificate}
	if role == wire.Role_EXPERT {
		var err error
		if p.privateKey, err = keyEncapsulation.GenerateKey(); err != nil {
			return nil, fmt.Errorf("webrtc: generate the path's key: %w", err)
		}
		p.description = formatKey(p.privateKey.PublicKey().Bytes()) +
			formatBrowserLines(certificate.Certificate[0], offeredPayloadType)
	}
	return p, nil
}

func (p *protocol) FormatDescription() string { return p.description }

// isClient reports whether this end has the DTLS client's role and SRTP key.
func (p *protocol) isClient() bool { return p.role == wire.Role_FIELD }

func (p *protocol) SetRemoteDescription(text string) error {
	defer func() { p.privateKey = nil }()
	remote, err := parseDescription(text)
	if err != nil {
		return err
	}
	if len(remote.key) > 0 {
		return p.agreeOnKeys(remote.key)
	}
	if p.isClient() {
		p.description = formatBrowserLines(p.certificate.Certificate[0], remote.payloadType)
	}
	p.browser = newBrowserSession(p, remote)
	return nil
}

func (p *protocol) agreeOnKeys(remoteKey []byte) (err error) {
	var exporter keyExporter
	if p.isClient() {
		var answerKey []byte
		answerKey, exporter, err = acceptOffer(remoteKey)
		p.description = formatKey(answerKey)
	} else {
		exporter, err = acceptAnswer(p.privateKey, remoteKey)
	}
	if err != nil {
		return fmt.Errorf("%w: x-key: %w", ice.ErrInvalidDescription, err)
	}
	p.srtp, err = newSRTPSession(srtpConfig{
		exporter: exporter, profile: srtp.ProtectionProfileAeadAes128Gcm,
		payloadType: offeredPayloadType, isClient: p.isClient(), isNative: true,
	})
	if err == nil {
		p.core.KeysEstablished(p.srtp.overhead)
	}
	return err
}

func (p *protocol) RouteAuthenticated(transport.RouteID) {
	if p.browser != nil {
		p.browser.start()
	}
}

// PacketReceived tells DTLS from SRTP by the first byte (RFC 7983).
func (p *protocol) PacketReceived(route transport.RouteID, packet []byte) {
	const firstRTPByte = 128
	if packet[0] < firstRTPByte {
		if p.browser != nil {
			p.browser.handleRecord(route, packet)
		}
	} else if p.srtp != nil {
		switch payload := p.srtp.decryptPacket(packet); {
		case len(payload) == 0:
		case p.browser != nil:
			p.browser.handlePayload(route, payload, false)
		default:
			p.core.DatagramReceived(route, wire.Datagram{Bytes: payload})
		}
	}
}

func (p *protocol) SendDatagrams(route transport.RouteID, datagrams []wire.Datagram, isCombined bool) {
	var runEnd, runSize int
	for index, datagram := range datagrams {
		if isCombined && index == runEnd {
			runEnd, runSize = findSimilarSizes(datagrams, index)
		}
		if datagram.ElidedSize > 0 {
			p.core.Fail(ErrElidedBytes)
			return
		}
		if p.browser != nil && p.browser.usesChannel {
			p.browser.channel.enqueueDatagram(route, datagram.Bytes)
		} else if !p.sendOnSRTP(route, datagram.Bytes, max(runSize-len(datagram.Bytes), 0)) {
			return
		}
	}
}

// CheckRoute resends one checkpoint, since the browser may be unable to decrypt the probe that follows.
func (p *protocol) CheckRoute(route transport.RouteID) {
	if packet := p.srtp.checkpoints.takeNextPacket(); packet != nil {
		p.core.WritePacket(route, packet)
	}
}

// sendOnSRTP returns false if the path has failed.
func (p *protocol) sendOnSRTP(route transport.RouteID, payload []byte, paddingSize int) bool {
	packet, err := p.srtp.encryptDatagram(route, payload, paddingSize)
	if err == nil {
		p.core.WritePacket(route, packet)
		packet, err = p.srtp.encryptDueCheckpoint()
	}
	if err != nil {
		p.core.Fail(fmt.Errorf("webrtc: encrypt a datagram: %w", err))
		return false
	}
	if packet != nil {
		p.core.WritePacket(route, packet)
	}
	return true
}

func (p *protocol) Close() {
	if p.browser != nil {
		p.browser.cancel()
	}
}
