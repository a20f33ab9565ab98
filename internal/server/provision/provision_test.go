package provision

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/server/daemon"
)

const (
	clusterFile   = "cluster.yaml"
	sampleCluster = `cluster-id: test
signaling:
  settings: {listen: ":443", max-sockets: 10}
  nodes:
    - {id: 1, host: 10.0.0.1, public-host: one.example.com, zone: a, settings: {max-sockets: 20}}
    - {id: 2, host: "fd00::2", settings: {listen-mesh: ":9001", listen-relay: ":9002"}}
relay:
  nodes:
    - {id: 1, host: 10.0.1.1, public-host: 203.0.113.1, settings: {listen-tls: ":443"}}
`
)

func generateCluster(t *testing.T, content string) error {
	t.Chdir(t.TempDir())
	require.NoError(t, os.WriteFile(clusterFile, []byte(content), 0o600))
	_, err := Generate(clusterFile)
	return err
}

func checkNode(t *testing.T, kind daemon.Kind, name string) string {
	flags := pflag.NewFlagSet("", pflag.ContinueOnError)
	kind.NewSettings().AddFlags(flags)
	require.NoError(t, flags.Set("config", filepath.Join(nodesDirectory, name, configFile)))
	var output strings.Builder
	require.NoError(t, kind.CheckConfig(flags, &output))
	return output.String()
}

// readFiles concatenates the files that match pattern, which only their owner may read.
func readFiles(t *testing.T, pattern string) (content string) {
	paths, err := filepath.Glob(pattern)
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		info, err := os.Stat(path)
		require.NoError(t, err)
		require.Equal(t, fs.FileMode(0o600), info.Mode(), path)
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		content += string(data)
	}
	return content
}

func TestNodesAcceptGeneratedConfiguration(t *testing.T) {
	require.NoError(t, generateCluster(t, sampleCluster))
	signaling, relay := checkNode(t, daemon.Signaling, "signaling-1"), checkNode(t, daemon.Relay, "relay-1")
	require.Contains(t, signaling, `member: "1=10.0.0.1:7401@a,2=[fd00::2]:9001"`)
	require.Contains(t, signaling, `advertise-url: "wss://one.example.com:443"`)
	require.Contains(t, signaling, `max-sockets: "20"`)
	require.Contains(t, checkNode(t, daemon.Signaling, "signaling-2"), `max-sockets: "10"`)
	require.Contains(t, relay, `signaling: "10.0.0.1:7402,[fd00::2]:9002"`)
	require.Contains(t, relay, `advertise: "203.0.113.1"`)
}

func TestSecretsReachOnlyTheirUsers(t *testing.T) {
	require.NoError(t, generateCluster(t, sampleCluster))
	ring, err := readKeyring(keyringFile)
	require.NoError(t, err)
	for _, kind := range Kinds {
		require.Equal(
			t, kind == kindRelayAdminKey,
			strings.Contains(readFiles(t, "nodes/relay-1/*"), ring.Secrets[kind][0].Value), kind,
		)
	}
	_, authorityKey, _ := strings.Cut(ring.Secrets[kindAuthority][0].Value, "BEGIN PRIVATE KEY")
	require.NotContains(t, readFiles(t, "nodes/*/*")+readFiles(t, "operator/*"), authorityKey)
}

func TestSecondRunRenewsCertificatesAndNeverReplacesSecrets(t *testing.T) {
	require.NoError(t, generateCluster(t, sampleCluster))
	secrets, certificate := readFiles(t, "operator/*"), readFiles(t, "nodes/relay-1/node.pem")
	_, err := Generate(clusterFile)
	require.NoError(t, err)
	require.NotEqual(t, certificate, readFiles(t, "nodes/relay-1/node.pem"))

	require.NoError(t, os.Remove(keyringFile))
	_, err = Generate(clusterFile)
	require.ErrorContains(t, err, "keyring.yaml is missing")
	require.Equal(t, secrets, readFiles(t, "operator/*"))
}

func TestRotationEnforcesOrderAndDeletesOldSecret(t *testing.T) {
	require.NoError(t, generateCluster(t, sampleCluster))
	oldSecret, kinds := readFiles(t, "operator/token-key.secret"), []Kind{kindTokenKey}
	phases := []Phase{PhaseAdd, PhasePromote, PhaseRetire}
	for index, phase := range phases {
		_, err := Rotate(clusterFile, phases[(index+1)%len(phases)], kinds)
		require.ErrorIs(t, err, ErrInvalidInput)
		_, err = Rotate(clusterFile, phase, kinds)
		require.NoError(t, err)
		require.Equal(t, phase == PhaseAdd, readFiles(t, "operator/token-key.secret") == oldSecret)
		require.Equal(t, phase != PhaseRetire, strings.Contains(readFiles(t, "nodes/*/*"), oldSecret))
	}
	_, err := Rotate(clusterFile, PhaseAdd, []Kind{"token"})
	require.ErrorContains(t, err, `the kind is "token"`)
}

func TestInvalidClusterFileWritesNothing(t *testing.T) {
	for _, edit := range []struct{ original, replacement, expected string }{
		{"cluster-id: test", "", "cluster-id is required"},
		{"id: 2", "id: 1", "signaling.nodes[1].id is 1"},
		{"10.0.1.1", `"10.0.1.1:3478"`, "relay.nodes[0].host"},
		{"zone:", "rack:", "line 5: field rack not found"},
		{"max-sockets: 10", "max-socket: 10", "cluster.yaml:3: max-socket: unknown key"},
		{"max-sockets: 10", "session-retention: 4s", "must be at least 5s"},
		{"max-sockets: 10", "session-idle-timeout: 4s", "must be at least 5s"},
		{`":9001"`, "9001", `cluster.yaml:6: listen-mesh: invalid value "9001"`},
	} {
		err := generateCluster(t, strings.Replace(sampleCluster, edit.original, edit.replacement, 1))
		require.ErrorIs(t, err, ErrInvalidInput)
		require.ErrorContains(t, err, edit.expected)
		require.NoFileExists(t, keyringFile)
	}
}

func TestKubernetesClusterFileIsValid(t *testing.T) {
	content, err := os.ReadFile("../../../deploy/kubernetes/cluster.yaml")
	require.NoError(t, err)
	require.NoError(t, generateCluster(t, string(content)))
	require.DirExists(t, "nodes/signaling-101")
	require.DirExists(t, "nodes/relay-1")
}
