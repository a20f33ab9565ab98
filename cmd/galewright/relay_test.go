package main

import (
	"bytes"
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/testsupport"
)

// runRelayCommand runs a relay whose context has ended, so it drains as soon as it starts.
func runRelayCommand(t *testing.T, arguments string) (log string, err error) {
	signaling := testsupport.Listen(t).Addr().String()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	var output bytes.Buffer
	root := newRootCommand()
	root.SetErr(&output)
	root.SetArgs(append([]string{"relay", "--id=test", "--listen-tcp=", "--signaling", signaling}, strings.Fields(arguments)...))
	err = root.ExecuteContext(ctx)
	return output.String(), err
}

func TestRelayCommandStartsAndDrains(t *testing.T) {
	log, err := runRelayCommand(t, "--insecure-nodes --listen 127.0.0.1:0 --advertise 127.0.0.9")
	require.NoError(t, err)
	require.Contains(t, log, "turn:127.0.0.9:")
	require.Contains(t, log, "relay is draining")
}

func TestRelayCommandRefusesUnsafeOrInvalidFlags(t *testing.T) {
	for arguments, expected := range map[string]string{
		"--listen 127.0.0.1:0":                                 "node-cert",
		"--insecure-nodes":                                     "advertise is required",
		"--insecure-nodes --listen example":                    "--listen",
		"--insecure-nodes --trusted-network 127.0.0.0/8":       "loopback",
		"--insecure-nodes --trusted-network 0.0.0.0/0":         "loopback",
		"--insecure-nodes --listen 127.0.0.1:0 --max-port 100": "exceeds max-port 100",
	} {
		_, err := runRelayCommand(t, arguments)
		require.ErrorContains(t, err, expected, arguments)
		require.Equal(t, exitBadInput, getExitCode(err), arguments)
	}
}
