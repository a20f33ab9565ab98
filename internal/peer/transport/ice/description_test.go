package ice

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"
)

const browserDescription = `m=video 9 UDP/TLS/RTP/SAVPF 96
a=ice-ufrag:abcd
a=ice-pwd:secret
a=candidate:1 1 UDP 100 127.0.0.1 5000 typ srflx raddr 0.0.0.0 rport 0 generation 0
a=candidate:2 1 udp 200 0a1b.local 5001 typ host
a=candidate:3 1 tcp 300 127.0.0.1 9 typ host tcptype active
a=candidate:4 2 udp 400 127.0.0.1 5002 typ host
a=candidate:5 1 udp 500 0.0.0.0 5003 typ host
m=audio 9 UDP/TLS/RTP/SAVPF 111
a=candidate:1 1 udp 100 127.0.0.1 5000 typ srflx
`

func TestParseDescriptionKeepsOnlyUsableCandidates(t *testing.T) {
	parsed, err := ParseDescription(browserDescription)
	require.NoError(t, err)
	expected := Candidate{ServerReflexive, netip.MustParseAddrPort("127.0.0.1:5000"), 100}
	require.Equal(t, Description{Credentials{"abcd", "secret"}, false, []Candidate{expected}}, parsed)
}

func FuzzDescriptionRoundTrip(f *testing.F) {
	f.Add(browserDescription)
	f.Fuzz(func(t *testing.T, text string) {
		parsed, err := ParseDescription(text)
		if err != nil {
			require.ErrorIs(t, err, ErrInvalidDescription)
			return
		}
		reparsed, err := ParseDescription(parsed.Format())
		require.NoError(t, err)
		require.Equal(t, parsed, reparsed)
	})
}
