// Package knownissue marks the test of an open bug as expected to fail.
package knownissue

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

// runVariable is the environment variable that makes a marked test run, and fail, like any other.
const runVariable = "GALEWRIGHT_TEST_KNOWN_ISSUES"

// ExpectFailure runs the calling test or subtest in a subprocess. If that fails with expectedMessage in its output, t is
// skipped. If it passes, or fails for another reason, t fails. Only t.Parallel and conditional skips may precede the call.
func ExpectFailure(t *testing.T, expectedMessage string) {
	t.Helper()
	if os.Getenv(runVariable) != "" {
		return
	}
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.timeout=10m", "-test.run="+buildPattern(t.Name()))
	command.Env = append(os.Environ(), runVariable+"=1")
	output, err := command.CombinedOutput()
	if err := checkFailure(string(output), err, expectedMessage); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	t.Skipf("known issue: the test failed as expected with %q", expectedMessage)
}

// buildPattern returns the value of -test.run that selects only testName.
func buildPattern(testName string) string {
	return "^" + strings.ReplaceAll(regexp.QuoteMeta(testName), "/", "$/^") + "$"
}

func checkFailure(output string, runError error, expectedMessage string) error {
	switch {
	case runError == nil:
		return errors.New("the test passes: remove its call of ExpectFailure, and its row from docs/known-issues.md")
	case expectedMessage == "" || !strings.Contains(output, "--- FAIL") || !strings.Contains(output, expectedMessage):
		return fmt.Errorf("expected a test failure with the message %q: %w", expectedMessage, runError)
	}
	return nil
}
