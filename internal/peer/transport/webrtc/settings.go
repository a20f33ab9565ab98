package webrtc

import (
	"context"
	"errors"
	"io"
	"math"
	"sync/atomic"
	"time"

	"github.com/pion/dtls/v3"
	pionice "github.com/pion/ice/v4"
	"github.com/pion/interceptor"
	"github.com/pion/logging"
	"github.com/pion/sdp/v3"
	"github.com/pion/stun/v4"
	"github.com/pion/transport/v5/packetio"
	pion "github.com/pion/webrtc/v4"

	"github.com/galewright/galewright/internal/peer/transport/driver"
	"github.com/galewright/galewright/internal/peer/transport/ice"
	"github.com/galewright/galewright/internal/peer/transport/media"
)

const (
	// sctpWindow is both the receive window and the floor of the congestion window,
	// so that only the engine limits the rate. It covers 200 Mbit/s at 600 ms.
	sctpWindow = 16 << 20
	// sctpMaxRTO equals pion's minimum, which disables exponential backoff.
	sctpMaxRTO = time.Second
	// replayWindow is in packets. The default of 64 rejects a retransmitted video
	// packet after 400 ms at 1.5 Mbit/s.
	replayWindow = 2048

	// The payload types of an offer. They equal Chromium's.
	offeredVideoPayloadType = 96
	offeredAudioPayloadType = 111
	opusClockRate           = 48_000
)

var (
	videoCodec = pion.RTPCodecCapability{MimeType: pion.MimeTypeVP8, ClockRate: media.ClockRate, RTCPFeedback: []pion.RTCPFeedback{
		{Type: pion.TypeRTCPFBNACK}, {Type: pion.TypeRTCPFBNACK, Parameter: "pli"}, {Type: pion.TypeRTCPFBTransportCC},
	}}
	audioCodec = pion.RTPCodecCapability{MimeType: pion.MimeTypeOpus, ClockRate: opusClockRate, Channels: 2, SDPFmtpLine: "minptime=10;useinbandfec=1"}
)

// newPeerConnection returns a connection without interceptors, whose decrypted
// RTP and RTCP packets go to receive. journal/webrtc-transport.md gives the reasons for the settings.
func newPeerConnection(ctx context.Context, socket *aliasSocket, local ice.Description, receive func(packetio.BufferPacketType, []byte)) (*pion.PeerConnection, error) {
	settings := pion.SettingEngine{
		// Failures reach the engine as PathFailed; pion's log would repeat them on standard error.
		LoggerFactory: &logging.DefaultLoggerFactory{Writer: io.Discard, DefaultLogLevel: logging.LogLevelDisabled},
		BufferFactory: func(kind packetio.BufferPacketType, _ uint32) io.ReadWriteCloser {
			ctx, cancel := context.WithCancel(ctx)
			return &streamSink{kind: kind, receive: receive, closed: ctx.Done(), cancel: cancel}
		},
	}
	settings.SetFireOnTrackBeforeFirstRTP(true)
	configureICE(&settings, socket, local)
	configureEncryption(&settings)
	configureSCTP(&settings)

	var codecs pion.MediaEngine
	if err := errors.Join(
		codecs.RegisterCodec(pion.RTPCodecParameters{RTPCodecCapability: videoCodec, PayloadType: offeredVideoPayloadType}, pion.RTPCodecTypeVideo),
		codecs.RegisterCodec(pion.RTPCodecParameters{RTPCodecCapability: audioCodec, PayloadType: offeredAudioPayloadType}, pion.RTPCodecTypeAudio),
		codecs.RegisterHeaderExtension(pion.RTPHeaderExtensionCapability{URI: sdp.TransportCCURI}, pion.RTPCodecTypeVideo),
	); err != nil {
		return nil, err
	}
	api := pion.NewAPI(pion.WithSettingEngine(settings), pion.WithMediaEngine(&codecs), pion.WithInterceptorRegistry(&interceptor.Registry{}))
	return api.NewPeerConnection(pion.Configuration{BundlePolicy: pion.BundlePolicyMaxBundle})
}

func configureICE(settings *pion.SettingEngine, socket *aliasSocket, local ice.Description) {
	settings.SetNet(aliasNet{socket: socket})
	settings.SetNetworkTypes([]pion.NetworkType{pion.NetworkTypeUDP4})
	settings.SetICEMulticastDNSMode(pionice.MulticastDNSModeDisabled)
	settings.SetICECredentials(local.Ufrag, local.Password)
	// Package ice sends the keepalives and enforces the timeouts.
	settings.SetICETimeouts(0, 0, 0)
	settings.SetICEMaxBindingRequests(math.MaxUint16 - 1)
	settings.SetPrflxAcceptanceMinWait(0)
	// With one pair there is nothing to choose, so the first authenticated check
	// selects it. Regular nomination would delay DTLS by a round trip.
	var selected atomic.Bool
	settings.SetICEBindingRequestHandler(func(*stun.Message, pionice.Candidate, pionice.Candidate, *pionice.CandidatePair) bool {
		return !selected.Swap(true)
	})
}

func configureEncryption(settings *pion.SettingEngine) {
	// ICE has already verified the client's address, which is all that the cookie exchange does.
	settings.SetDTLSInsecureSkipHelloVerify(true)
	settings.SetDTLSRetransmissionInterval(driver.HandshakeRetryInterval)
	// controlLimiter depends on the record overhead of these suites.
	settings.SetDTLSCipherSuites(dtls.TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256, dtls.TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256)
	settings.SetSRTPProtectionProfiles(dtls.SRTP_AEAD_AES_128_GCM, dtls.SRTP_AES128_CM_HMAC_SHA1_80)
	settings.SetDTLSReplayProtectionWindow(replayWindow)
	settings.SetSRTPReplayProtectionWindow(replayWindow)
	settings.SetSRTCPReplayProtectionWindow(replayWindow)
}

func configureSCTP(settings *pion.SettingEngine) {
	settings.DetachDataChannels()
	settings.EnableSctpSnap(true)
	settings.EnableSCTPZeroChecksum(true)
	settings.SetSCTPMinCwnd(sctpWindow)
	settings.SetSCTPMaxReceiveBufferSize(sctpWindow)
	settings.SetSCTPRTOMax(sctpMaxRTO)
}

// streamSink replaces the buffer of one SRTP or SRTCP stream. It hands over each
// packet on the decrypting goroutine, which saves a goroutine and a copy per stream.
type streamSink struct {
	kind    packetio.BufferPacketType
	receive func(packetio.BufferPacketType, []byte)
	closed  <-chan struct{}
	cancel  context.CancelFunc
}

func (s *streamSink) Write(packet []byte) (int, error) {
	s.receive(s.kind, packet)
	return len(packet), nil
}

func (s *streamSink) Read([]byte) (int, error) {
	<-s.closed
	return 0, io.EOF
}

func (s *streamSink) Close() error {
	s.cancel()
	return nil
}
