package knownissue

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

const failureVariable = "GALEWRIGHT_TEST_MARKED_FAILURE"

// TestMarked is the subject of TestExpectFailure. It fails with the message in failureVariable, unless that is empty.
func TestMarked(t *testing.T) {
	message, isSet := os.LookupEnv(failureVariable)
	if !isSet {
		t.Skip("runs only as a subprocess of TestExpectFailure")
	}
	t.Run("a subtest (1+1)", func(t *testing.T) {
		ExpectFailure(t, "the stated reason")
		if message != "" {
			t.Fatal(message)
		}
	})
}

func TestExpectFailure(t *testing.T) {
	for failure, expectedOutput := range map[string]string{
		"the stated reason": "--- SKIP: TestMarked/",
		"another reason":    "expected a test failure with the message",
		"":                  "the test passes",
	} {
		command := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run=^TestMarked$")
		command.Env = append(os.Environ(), failureVariable+"="+failure, runVariable+"=")
		output, err := command.CombinedOutput()
		require.Contains(t, string(output), expectedOutput)
		require.Equal(t, failure == "the stated reason", err == nil, "failure %q", failure)
	}
}
