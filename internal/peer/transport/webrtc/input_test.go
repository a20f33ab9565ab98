package webrtc

import (
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/pion/rtcp"
	"github.com/pion/rtp"
	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/testsupport"
	"github.com/galewright/galewright/internal/harness/transporttest"
	"github.com/galewright/galewright/internal/peer/transport/driver"
	"github.com/galewright/galewright/internal/wire"
)

func FuzzDecryptedMediaPackets(f *testing.F) {
	video := &rtp.Packet{Header: rtp.Header{Version: 2, PayloadType: offeredVideoPayloadType, Marker: true}}
	video.Payload = wire.AppendFrameHeader([]byte{vp8StartOfPartition}, wire.FrameHeader{Keyframe: true})
	require.NoError(f, video.SetExtension(1, []byte{0, 1}))
	for _, seed := range []interface{ Marshal() ([]byte, error) }{
		video, &rtcp.SenderReport{}, &rtcp.PictureLossIndication{},
		&rtcp.TransportLayerNack{Nacks: []rtcp.NackPair{{PacketID: 1}}},
		&rtcp.ApplicationDefined{Name: parityName, Data: make([]byte, 16)},
		&rtcp.ApplicationDefined{Name: datagramName, Data: make([]byte, 5)},
	} {
		encoded, err := seed.Marshal()
		require.NoError(f, err)
		f.Add(encoded)
	}
	f.Fuzz(func(t *testing.T, packet []byte) {
		transporttest.CheckInputIsHarmless(t, newProtocol, func(tested driver.Protocol) {
			expert := tested.(*protocol)
			expert.formats = formats{videoPayloadType: offeredVideoPayloadType, audioPayloadType: offeredAudioPayloadType, sequenceExtensionID: 1}
			expert.handleRTP(0, packet)
			expert.handleRTCP(packet)
		})
	})
}

func FuzzReplaceCandidatesKeepsOnlyTheNewCandidate(f *testing.F) {
	f.Add("v=0\nm=video 9\na=candidate:1 1 udp 1 127.0.0.1 9 typ host\r\n\r\nm=audio 9\n a=candidate:2")
	f.Fuzz(func(t *testing.T, text string) {
		replaced := "\n" + replaceCandidates(text, aliasCandidate)
		require.Equal(t, 1, strings.Count(replaced, "\na=candidate:"))
		require.Contains(t, replaced, aliasCandidate)
	})
}

func TestCertificateThatDiffersFromTheDescriptionFailsThePath(t *testing.T) {
	expert, field := openEchoPeer(t, wire.Role_EXPERT), openEchoPeer(t, wire.Role_FIELD)
	field.path.SetRemoteDescription(<-expert.descriptions)
	answer := <-field.descriptions
	require.NotContains(t, string(answer), localAlias.IP.String())
	wrongFingerprint := "a=fingerprint:sha-256 00" + strings.Repeat(":00", 31)
	expert.path.SetRemoteDescription(regexp.MustCompile(`a=fingerprint:\S+ \S+`).ReplaceAll(answer, []byte(wrongFingerprint)))
	select {
	case err := <-expert.failures:
		require.ErrorIs(t, err, ErrConnectionFailed)
	case <-time.After(testsupport.Timeout):
		t.Fatal("the path did not fail")
	}
}
