// Package mutation_test shows that the checker catches a broken product. It builds
// the real source with one defect at a time, through go build -overlay, so the
// product needs no fault switches.
package mutation_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/loadtest/check"
	"github.com/galewright/galewright/internal/harness/loadtest/report"
)

const (
	moduleRoot = "../../../.."
	// enableVariable must be set to run the mutants, each of which takes about 40 s.
	enableVariable = "GALEWRIGHT_TEST_MUTATIONS"
)

func TestMutationsApplyToCurrentSource(t *testing.T) {
	for _, current := range mutations {
		t.Run(current.name, func(t *testing.T) { writeOverlay(t, current.edits) })
	}
	for _, invariant := range check.Invariants {
		isCovered := slices.ContainsFunc(mutations, func(current mutation) bool { return current.invariant == invariant.ID })
		require.True(t, isCovered, "invariant %d has no mutation", invariant.ID)
	}
}

func TestCheckerCatchesMutations(t *testing.T) {
	t.Run("unmodified", func(t *testing.T) {
		result, output := runScenario(t, nil)
		require.True(t, result.Passed, output)
	})
	for _, current := range mutations {
		t.Run(current.name, func(t *testing.T) {
			result, output := runScenario(t, current.edits)
			violated := result.Invariants[current.invariant-1]
			require.NotZero(t, violated.ViolationCount, output)
			require.False(t, result.Passed)
			t.Logf("%d violations, the first: %v", violated.ViolationCount, violated.Examples[0])
		})
	}
}

// writeOverlay returns the path of an overlay file that applies edits.
func writeOverlay(t *testing.T, edits []edit) string {
	directory, replacements := t.TempDir(), map[string]string{}
	for index, current := range edits {
		path, err := filepath.Abs(filepath.Join(moduleRoot, current.path))
		require.NoError(t, err)
		require.NotContains(t, replacements, path, "a mutation can edit each file only once")
		source, err := os.ReadFile(path)
		require.NoError(t, err)
		if count := strings.Count(string(source), current.original); count != 1 {
			t.Fatalf("%s has %d occurrences of %q, expected 1: update mutations_test.go", current.path, count, current.original)
		}
		replacements[path] = filepath.Join(directory, fmt.Sprint(index, ".go"))
		require.NoError(t, os.WriteFile(replacements[path],
			[]byte(strings.Replace(string(source), current.original, current.replacement, 1)), 0o600))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	require.NoError(t, err)
	overlayPath := filepath.Join(directory, "overlay.json")
	require.NoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	return overlayPath
}

func buildBinary(t *testing.T, overlayPath string) string {
	binaryPath := filepath.Join(t.TempDir(), "galewright")
	build := exec.CommandContext(t.Context(), "go", "build", "-C", moduleRoot, "-overlay", overlayPath, "-o",
		binaryPath, "./cmd/galewright")
	output, err := build.CombinedOutput()
	require.NoError(t, err, string(output))
	return binaryPath
}

// runScenario builds the binary with edits and returns the report and the output of its load test.
func runScenario(t *testing.T, edits []edit) (*report.Report, string) {
	if os.Getenv(enableVariable) == "" {
		t.Skipf("set %s=1 to build the mutant and run its load test", enableVariable)
	}
	binaryPath, reportPath := buildBinary(t, writeOverlay(t, edits)), filepath.Join(t.TempDir(), "report.json")
	// Every build precedes every load test, which the compiler would starve.
	t.Parallel()
	output, runErr := exec.CommandContext(t.Context(), binaryPath, "loadtest", "testdata/faults.yaml", "--report",
		reportPath).CombinedOutput()
	reportFile, err := os.Open(reportPath)
	if err != nil {
		t.Fatalf("the load test wrote no report: %v\n%s", errors.Join(runErr, err), output)
	}
	defer reportFile.Close()
	result, err := report.ReadJSON(reportFile)
	require.NoError(t, err)
	return result, string(output)
}
