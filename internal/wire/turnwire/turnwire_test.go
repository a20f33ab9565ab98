package turnwire

import (
	"bufio"
	"bytes"
	"encoding/hex"
	"net/netip"
	"testing"
	"testing/iotest"

	"github.com/pion/stun/v4"
	"github.com/stretchr/testify/require"
)

// The test vectors of RFC 5769 section 2.
var (
	shortTermKey = stun.NewShortTermIntegrity("VOkJxbRl1RmTxUk/WvJxBt")
	vectors      = []struct {
		name, packet, mappedAddress string
		key                         stun.MessageIntegrity
	}{
		{
			name: "request", key: shortTermKey,
			packet: "000100582112a442b7e7a701bc34d686fa87dfae802200105354554e207465737420636c69656e74002400046e0001ff" +
				"80290008932ff9b151263b36000600096576746a3a68367659202020" +
				"000800149aeaa70cbfd8cb56781ef2b5b2d3f249c1b571a280280004e57a3bcf",
		},
		{
			name: "IPv4 response", key: shortTermKey, mappedAddress: "192.0.2.1:32853",
			packet: "0101003c2112a442b7e7a701bc34d686fa87dfae8022000b7465737420766563746f7220002000080001a147e112a643" +
				"000800142b91f599fd9e90c38c7489f92af9ba53f06be7d780280004c07d4c96",
		},
		{
			name: "IPv6 response", key: shortTermKey, mappedAddress: "[2001:db8:1234:5678:11:2233:4455:6677]:32853",
			packet: "010100482112a442b7e7a701bc34d686fa87dfae8022000b7465737420766563746f7220" +
				"002000140002a1470113a9faa5d3f179bc25f4b5bed2b9d9" +
				"00080014a382954e4be67bf11784c97c8292c275bfe3ed4180280004c8fb0b4c",
		},
		{
			name: "long-term request", key: stun.NewLongTermIntegrity("マトリックス", "example.org", "TheMatrIX"),
			packet: "000100602112a44278ad3433c6ad72c029da412e00060012e3839ee38388e383aae38383e382afe382b90000" +
				"0015001c662f2f3439396b39353464364f4c33346f4c39465354767936347341" +
				"0014000b6578616d706c652e6f72670000080014f67024656dd64a3e02b8e0712e85c9a28ca89666",
		},
	}
)

func decodeHex(t testing.TB, text string) []byte {
	t.Helper()
	packet, err := hex.DecodeString(text)
	require.NoError(t, err)
	return packet
}

func TestRFC5769Vectors(t *testing.T) {
	for _, vector := range vectors {
		t.Run(vector.name, func(t *testing.T) {
			packet := decodeHex(t, vector.packet)
			var message stun.Message
			require.NoError(t, DecodeMessage(packet, &message))
			require.NoError(t, vector.key.Check(&message))
			require.Equal(t, vector.mappedAddress != "", IsResponse(packet))
			if vector.mappedAddress != "" {
				address, err := GetAddress(&message, stun.AttrXORMappedAddress)
				require.NoError(t, err)
				require.Equal(t, vector.mappedAddress, address.String())
				rebuilt := stun.MustBuild(&message, Address{Type: stun.AttrXORMappedAddress, Value: address})
				require.Contains(t, vector.packet, hex.EncodeToString(rebuilt.Raw[stunHeaderSize:]))
			}
			packet[25] ^= 1
			require.False(t, DecodeMessage(packet, &message) == nil && vector.key.Check(&message) == nil)
		})
	}
}

func TestBuildIndicationDoesNotAllocate(t *testing.T) {
	var message stun.Message
	peer, payload := netip.MustParseAddrPort("[2001:db8::1]:5"), make([]byte, 1201)
	require.Zero(t, testing.AllocsPerRun(100, func() { BuildIndication(&message, stun.MethodData, peer, payload) }))
}

// FuzzStream checks that frames survive a round trip however the stream is split,
// and that no frame makes a decoder panic or an integrity check modify it.
func FuzzStream(f *testing.F) {
	for _, vector := range vectors {
		f.Add(AppendFrame(decodeHex(f, vector.packet), AppendChannelData(nil, MinChannel, []byte("frame"))))
	}
	f.Fuzz(func(t *testing.T, stream []byte) {
		reader := bufio.NewReader(iotest.OneByteReader(bytes.NewReader(stream)))
		for {
			frame, err := ReadFrame(reader)
			if err != nil {
				return
			}
			reread, err := ReadFrame(bufio.NewReader(bytes.NewReader(AppendFrame(nil, frame))))
			require.NoError(t, err)
			if channel, payload, ok := ParseChannelData(frame); ok {
				require.Equal(t, frame, AppendChannelData(nil, channel, payload))
			}
			var message stun.Message
			if DecodeMessage(frame, &message) == nil {
				_ = shortTermKey.Check(&message)
				for _, attribute := range message.Attributes {
					address, err := ParseAddress(&message, attribute.Value)
					require.Equal(t, err == nil, address.IsValid())
				}
			}
			require.Equal(t, reread, frame)
		}
	})
}
