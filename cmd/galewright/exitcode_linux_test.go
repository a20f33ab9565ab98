package main

import (
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPanicDoesNotExitWithTheCodeOfBadInput(t *testing.T) {
	const childVariable = "GALEWRIGHT_TEST_PANIC"
	if os.Getenv(childVariable) != "" {
		require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_CORE, &syscall.Rlimit{}))
		abortOnPanic()
		panic("broken invariant")
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run", t.Name())
	child.Env = append(os.Environ(), childVariable+"=1")
	output, err := child.CombinedOutput()
	require.ErrorContains(t, err, "signal: aborted")
	require.Contains(t, string(output), "broken invariant")
}
