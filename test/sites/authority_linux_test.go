package sites

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/server/keys"
)

// The site allows only TLS, so the relay needs the new authority as the signaling nodes do.
func TestRunningSendTrustsAnAuthorityAddedToItsFile(t *testing.T) {
	c := newCall(t, ipv4Cluster)
	c.field.addUplink(uplinkOptions{firewall: onlyHTTPS})
	encoded, err := keys.GenerateAuthority("earlier")
	require.NoError(t, err)
	earlier, err := keys.ParseAuthority(encoded)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(c.field.directory, "ca.pem"), []byte(earlier.EncodeCertificate()), 0o600))
	c.writeFile(100_000)
	startProcess(t, "receive", c.expert.buildProgram(binaryPath, "receive", "inbox"))
	const script = `"$0" send --ca-file ca.pem "$1" 2> log &
		until grep -qs "untrusted certificate" log; do sleep 0.1; done; cat "$GALEWRIGHT_CA_FILE" >> ca.pem; wait $!`
	output, err := c.field.buildProgram("timeout", "30", "sh", "-c", script, binaryPath, fileName).CombinedOutput()
	require.NoError(t, err, "%s", output)
	c.requireIdenticalCopy()
}
