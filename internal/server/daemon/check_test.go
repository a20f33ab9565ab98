package daemon

import (
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCheckRefusesWhatAStartRefuses(t *testing.T) {
	const relayArguments = "--id=test --insecure-nodes --signaling=127.0.0.1:0 --listen=127.0.0.1:0 "
	for arguments, expected := range map[string]string{
		"--min-port=1000": "starts below 1024", "--advertise=0.0.0.0": "advertised address", "--advertise=::1": "of its family",
	} {
		require.ErrorContains(t, Relay.CheckConfig(parseFlags(t, Relay, relayArguments+arguments), io.Discard), expected)
	}
	require.NoError(t, Relay.CheckConfig(parseFlags(t, Relay, relayArguments+"--advertise=relay.invalid"), io.Discard))

	t.Chdir(t.TempDir())
	writeFile(t, "valid", strings.Repeat("k", 32))
	flags := parseFlags(t, Signaling, signalingArguments+insecureArguments+
		"--listen-admin=127.0.0.1:0 --insecure-admin --admin-key=valid --read-only-key=valid")
	require.ErrorContains(t, Signaling.CheckConfig(flags, io.Discard), "a read-only key is also listed")
}
