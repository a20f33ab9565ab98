package webrtc

import (
	"encoding/binary"
	"errors"

	"github.com/pion/rtp"
	"github.com/pion/srtp/v3"

	"github.com/galewright/galewright/internal/peer/transport"
)

const (
	rtpHeaderSize       = 12
	rolloverCounterSize = 4
	// firstSSRC is the only stream that a browser receives. Browsers reserve the SSRC 1 for their own reports.
	firstSSRC = 2
	// nativeStreamCount is the number of SSRCs over which routes to a Go peer are spread. Each has its own replay
	// window, so the packets of a slow route are not rejected as too old.
	nativeStreamCount = 64
	// Replay windows, in packets. A browser's stream moves between routes that differ in delay by seconds.
	nativeReplayWindow  = 2048
	browserReplayWindow = 8192
	// timestampStep is 10 ms of Opus.
	timestampStep = 480
)

// srtpSession converts between datagrams and SRTP packets.
type srtpSession struct {
	outgoing, incoming *srtp.Context
	payloadType        uint8
	// packetCounts has an element for each outgoing SSRC.
	packetCounts []uint32
	overhead     int
	// checkpoints and rollovers bridge long gaps to and from a browser. Between Go peers, rollovers is nil.
	checkpoints checkpointList
	rollovers   *rolloverSearch

	header                rtp.Header
	plaintext, ciphertext []byte
}

// srtpConfig describes the SRTP session of a path.
type srtpConfig struct {
	exporter    srtp.KeyingMaterialExporter
	profile     srtp.ProtectionProfile
	payloadType uint8
	isClient    bool
	// isNative puts the rollover counter into every packet (RFC 4771), so that no gap can desynchronize the index.
	isNative bool
}

func newSRTPSession(config srtpConfig) (*srtpSession, error) {
	session := srtp.Config{Profile: config.profile}
	if err := session.ExtractSessionKeysFromDTLS(config.exporter, config.isClient); err != nil {
		return nil, err
	}
	tagSize, tagErr := config.profile.AuthTagRTPLen()
	aeadTagSize, aeadErr := config.profile.AEADAuthTagLen()
	c := &srtpSession{payloadType: config.payloadType, overhead: rtpHeaderSize + tagSize + aeadTagSize}
	streamCount, options := 1, []srtp.ContextOption{srtp.SRTPReplayProtection(browserReplayWindow)}
	if config.isNative {
		c.overhead += rolloverCounterSize
		streamCount, options = nativeStreamCount, []srtp.ContextOption{
			srtp.SRTPReplayProtection(nativeReplayWindow), srtp.RolloverCounterCarryingTransform(srtp.RCCMode3, 1),
		}
	}
	c.packetCounts = make([]uint32, streamCount)
	keys := session.Keys
	var outgoingErr, incomingErr, searchErr error
	if !config.isNative {
		c.rollovers, searchErr = newRolloverSearch(keys, config.profile)
	}
	c.outgoing, outgoingErr = srtp.CreateContext(keys.LocalMasterKey, keys.LocalMasterSalt, config.profile, options...)
	c.incoming, incomingErr = srtp.CreateContext(keys.RemoteMasterKey, keys.RemoteMasterSalt, config.profile, options...)
	return c, errors.Join(tagErr, aeadErr, outgoingErr, incomingErr, searchErr)
}

// encryptDatagram returns a packet that is valid until the next call.
func (c *srtpSession) encryptDatagram(route transport.RouteID, datagram []byte, paddingSize int) (packet []byte, err error) {
	const version2 = 2 << 6
	stream := uint32(route) % uint32(len(c.packetCounts))
	c.packetCounts[stream]++
	c.plaintext = append(c.plaintext[:0], version2, c.payloadType)
	c.plaintext = binary.BigEndian.AppendUint16(c.plaintext, uint16(c.packetCounts[stream]))
	c.plaintext = binary.BigEndian.AppendUint32(c.plaintext, c.packetCounts[stream]*timestampStep)
	c.plaintext = binary.BigEndian.AppendUint32(c.plaintext, firstSSRC+stream)
	c.plaintext = appendPadding(append(c.plaintext, datagram...), paddingSize)
	c.ciphertext, err = c.outgoing.EncryptRTP(c.ciphertext, c.plaintext, &c.header)
	return c.ciphertext, err
}

// encryptDueCheckpoint follows each encryptDatagram. It returns nil unless the next packet is a checkpoint.
func (c *srtpSession) encryptDueCheckpoint() (packet []byte, err error) {
	if c.rollovers != nil && c.packetCounts[0]%checkpointInterval == 0 {
		packet, err = c.encryptDatagram(0, laneProbe, 0)
		c.checkpoints.addPacket(packet)
	}
	return packet, err
}

// decryptPacket decrypts in place. It returns nothing for RTCP, and for a forged or replayed packet.
func (c *srtpSession) decryptPacket(packet []byte) (datagram []byte) {
	const payloadTypeMask = 0x7f
	if len(packet) < rtpHeaderSize || packet[1]&payloadTypeMask != c.payloadType {
		return nil
	}
	var plaintext []byte
	var err error
	if c.rollovers == nil {
		plaintext, err = c.incoming.DecryptRTP(packet, packet, &c.header)
	} else {
		plaintext, err = c.rollovers.decryptPacket(c.incoming, packet, &c.header)
	}
	var parsed rtp.Packet
	if err != nil || parsed.Unmarshal(plaintext) != nil {
		return nil
	}
	return parsed.Payload
}
