package mutation_test

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

// demoMutations are keyed by a pattern for the report's failed row. The first two violate no invariant.
var demoMutations = map[string]mutation{
	`promise +completed`: {name: "no transfer completes", edits: []edit{{"internal/server/registry/transfer.go",
		"case wire.TransferState_TRANSFER_COMPLETED:", "case -1:"}}},
	`promise +healthy_ratio +all +\S+ +min`: {name: "one session cannot rejoin",
		edits: []edit{{"internal/server/registry/precondition.go",
			"if s.IsAdmitted(role) {", `if s.IsAdmitted(role) || s.Id == "s0" && s.Grant.Epoch > 0 {`}}},
	`3 `: waitCreatesPath,
}

// The release tests rely on the exit code of demo.
func TestCheckerCatchesMutationsInDemo(t *testing.T) {
	for failedRow, current := range demoMutations {
		t.Run(current.name, func(t *testing.T) {
			overlayPath := writeOverlay(t, current.edits)
			if os.Getenv(enableVariable) == "" {
				t.Skipf("set %s=1 to run the mutant's demo", enableVariable)
			}
			binaryPath := buildBinary(t, overlayPath)
			t.Parallel()
			output, err := exec.CommandContext(t.Context(), binaryPath, "demo").CombinedOutput()
			require.Error(t, err, string(output))
			require.Regexp(t, `FAIL +`+failedRow, string(output))
		})
	}
}
