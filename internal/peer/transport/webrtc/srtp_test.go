package webrtc

import (
	"bytes"
	"testing"

	"github.com/pion/srtp/v3"
	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/peer/transport"
	"github.com/galewright/galewright/internal/peer/transport/ice"
	"github.com/galewright/galewright/internal/wire"
)

func newSRTPSessions(t testing.TB) (field, expert *srtpSession) { return createSRTPSessions(t, true) }

func createSRTPSessions(t testing.TB, isNative bool) (field, expert *srtpSession) {
	privateKey, err := keyEncapsulation.GenerateKey()
	require.NoError(t, err)
	answerKey, fieldExporter, err := acceptOffer(privateKey.PublicKey().Bytes())
	require.NoError(t, err)
	expertExporter, err := acceptAnswer(privateKey, answerKey)
	require.NoError(t, err)
	createSession := func(exporter keyExporter, isClient bool) *srtpSession {
		created, err := newSRTPSession(srtpConfig{
			exporter: exporter, profile: srtp.ProtectionProfileAeadAes128Gcm, isClient: isClient, isNative: isNative,
		})
		require.NoError(t, err)
		return created
	}
	return createSession(fieldExporter, true), createSession(expertExporter, false)
}

func encryptText(t testing.TB, sender *srtpSession, route transport.RouteID, text string) []byte {
	packet, err := sender.encryptDatagram(route, []byte(text), 0)
	require.NoError(t, err)
	return bytes.Clone(packet)
}

func TestPacketIsReadableOnceAndOnlyByTheOtherPeer(t *testing.T) {
	field, expert := newSRTPSessions(t)
	_, otherPathExpert := newSRTPSessions(t)
	packet := encryptText(t, field, 1, "confidential")
	require.Len(t, packet, len("confidential")+field.overhead)
	require.NotContains(t, string(packet), "confidential")
	require.Empty(t, field.decryptPacket(bytes.Clone(packet)))
	require.Empty(t, otherPathExpert.decryptPacket(bytes.Clone(packet)))
	require.Equal(t, "confidential", string(expert.decryptPacket(bytes.Clone(packet))))
	require.Empty(t, expert.decryptPacket(packet))
}

func TestSlowRouteAndLongGapLoseNothing(t *testing.T) {
	field, expert := newSRTPSessions(t)
	delayed := encryptText(t, field, 2, "delayed")
	require.NotEmpty(t, expert.decryptPacket(encryptText(t, field, 1, "first")))
	for range 100_000 {
		encryptText(t, field, 1, "lost")
	}
	require.Equal(t, "resumed", string(expert.decryptPacket(encryptText(t, field, 1, "resumed"))))
	require.Equal(t, "delayed", string(expert.decryptPacket(delayed)))
}

func TestBrowserPacketFormatSurvivesLongGap(t *testing.T) {
	field, expert := createSRTPSessions(t, false)
	for range 40_000 {
		require.NotEmpty(t, expert.decryptPacket(encryptText(t, field, 1, "received")))
	}
	for range 40_000 {
		encryptText(t, field, 1, "lost")
	}
	resumed := expert.decryptPacket(encryptText(t, field, 1, "resumed"))
	require.Equal(t, "resumed", string(resumed), "the packet after the gap is unreadable")
}

func FuzzUnauthenticatedPacketsAreDropped(f *testing.F) {
	_, expert := newSRTPSessions(f)
	otherPathField, _ := newSRTPSessions(f)
	f.Add(encryptText(f, otherPathField, 1, "data"))
	f.Fuzz(func(t *testing.T, packet []byte) { require.Empty(t, expert.decryptPacket(bytes.Clone(packet))) })
}

func FuzzDescription(f *testing.F) {
	f.Add(formatKey([]byte("key")) + formatBrowserLines(nil, offeredPayloadType))
	f.Fuzz(func(t *testing.T, text string) {
		if remote, err := parseDescription(text); err != nil {
			require.ErrorIs(t, err, ice.ErrInvalidDescription)
		} else {
			require.Less(t, remote.payloadType, uint8(128))
			require.NotEmpty(t, string(remote.key)+remote.fingerprint)
		}
	})
}

func BenchmarkEncryptAndDecrypt(b *testing.B) {
	field, expert := newSRTPSessions(b)
	datagram := make([]byte, wire.MaxDatagramSize)
	b.SetBytes(int64(len(datagram)))
	b.ReportAllocs()
	for b.Loop() {
		if packet, err := field.encryptDatagram(1, datagram, 0); err != nil || len(expert.decryptPacket(packet)) == 0 {
			b.Fatal("the datagram was lost:", err)
		}
	}
}
