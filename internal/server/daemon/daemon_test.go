package daemon

import (
	"context"
	"io"
	"os"
	"strings"
	"testing"

	"github.com/natefinch/atomic"
	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/testsupport"
)

const (
	signalingArguments = "--id=1 --cluster-id=test --member=1=127.0.0.1:0 --data-dir=data --shards=1 " +
		"--listen=127.0.0.1:0 --listen-mesh=127.0.0.1:0 --listen-relay=127.0.0.1:0 "
	insecureArguments = "--insecure-clients --insecure-nodes --token-key=1=valid "
)

func parseFlags(t *testing.T, kind Kind, arguments string) *pflag.FlagSet {
	flags := pflag.NewFlagSet("", pflag.ContinueOnError)
	kind.NewSettings().AddFlags(flags)
	require.NoError(t, flags.Parse(strings.Fields(arguments)))
	return flags
}

func writeFile(t *testing.T, path, content string) {
	require.NoError(t, atomic.WriteFile(path, strings.NewReader(content)))
}

func TestSignalingNodeRefusesUnsafeConfiguration(t *testing.T) {
	t.Chdir(t.TempDir())
	writeFile(t, "valid", strings.Repeat("k", 32))
	writeFile(t, "short", "changeme")
	for arguments, expected := range map[string]string{
		"--insecure-clients --insecure-nodes":            "token-key is required",
		"--token-key=1=valid --insecure-nodes":           "tls-cert is required unless insecure-clients",
		"--token-key=1=valid --insecure-clients":         "node-cert is required unless insecure-nodes",
		insecureArguments + "--tls-cert=valid":           "tls-cert and insecure-clients exclude each other",
		insecureArguments + "--listen-admin=127.0.0.1:0": "requires insecure-admin",
		insecureArguments +
			"--token-key=2=short": `token-key: token: invalid key: the secret of key "2" has 8 bytes`,
		insecureArguments + "--admin-key=short":               "short has 8 characters",
		insecureArguments + "--read-only-key=absent":          "read-only-key: open",
		insecureArguments + "--webhook-url=https://127.0.0.1": "webhook-url requires webhook-secret",
		insecureArguments + "--admission-rate=0.001":          "rate 0.001/s is outside",
		insecureArguments + "--session-retention=1s":          "must be at least 5s",
		insecureArguments + "--lost-node=2":                   "lost-node requires assume-disk-intact",
		insecureArguments + "--id=2":                          "member has no entry for id 2",
	} {
		err := Signaling.CheckConfig(parseFlags(t, Signaling, signalingArguments+arguments), io.Discard)
		require.ErrorContains(t, err, expected)
		require.True(t, IsConfigError(err))
	}
}

func TestCheckRefusesTwoRelayAddressesOfOneFamily(t *testing.T) {
	flags := parseFlags(t, Relay, "--id=test --insecure-nodes --signaling=127.0.0.1:0 --listen=127.0.0.1:0,127.0.0.2:0")
	require.ErrorContains(t, Relay.CheckConfig(flags, io.Discard), "one of each")
}

func TestInvalidReloadIsLoggedAndLaterOneSucceeds(t *testing.T) {
	t.Chdir(t.TempDir())
	writeFile(t, "valid", strings.Repeat("k", 32))
	writeFile(t, "node.yaml", "")
	log, err := os.Create("log")
	require.NoError(t, err)
	defer log.Close()
	waitForLog := func(expected string) {
		testsupport.WaitUntil(t, "the log contains "+expected, func() bool {
			content, err := os.ReadFile("log")
			return err == nil && strings.Contains(string(content), expected)
		})
	}
	flags := parseFlags(t, Signaling, signalingArguments+insecureArguments+"--config=node.yaml")
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error, 1)
	go func() { result <- Signaling.Run(ctx, flags, log) }()
	waitForLog("signaling node started")

	writeFile(t, "node.yaml", "max-socket: 5")
	waitForLog("node.yaml:1: max-socket: unknown key")
	writeFile(t, "node.yaml", "{max-sockets: 5, log-level: debug}")
	waitForLog(`"settings":["max-sockets"]`)
	waitForLog("configuration reloaded")
	cancel()
	require.NoError(t, <-result)
}

func TestEverySettingIsDocumented(t *testing.T) {
	page, err := os.ReadFile("../../../docs/configuration.md")
	require.NoError(t, err)
	for _, kind := range []Kind{Signaling, Relay, SFU} {
		parseFlags(t, kind, "").VisitAll(func(flag *pflag.Flag) {
			require.Regexp(t, "`(--)?"+flag.Name+"`", string(page))
		})
	}
}
