package mutation_test

import (
	"os"
	"os/exec"
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// deepMutations break liveness or need faults that the load test's scenario lacks. They name no invariant.
var deepMutations = []mutation{
	{name: "a relay keeps the paths that a grant omits", edits: []edit{{"internal/server/relay/reservation/table.go",
		"t.owner.RemovePath(previous.Username)", ""}}},
	{name: "a lost update counts as known", edits: []edit{{"internal/peer/engine/signaling.go",
		"if !hasGap && ", "if "}}},
	{name: "a stale batch of transfer changes is never repeated", edits: []edit{{"internal/peer/engine/signaling.go",
		`e.plane.ChangesAnswered(e.now, wire.Result_STALE, "")`, ""}}},
	{name: "a replaced instance can register again", edits: []edit{{"internal/server/registry/instance.go",
		"previous.hasReplaced(command):", "false:"}}},
	{name: "a cancellation overrides a verified file", edits: []edit{{"internal/server/registry/transfer.go",
		"transfer.GetState() == wire.TransferState_TRANSFER_ACTIVE", "transfer != nil && !transfer.State.IsTerminal()"}}},
	{name: "the admission leader ignores the budget", edits: []edit{{"internal/server/signaling/leader/admitter.go",
		"admission.NewQueue(led.config.Admission,", "admission.NewQueue(admission.Config{},"}}},
}

func TestSimulationCatchesMutations(t *testing.T) {
	for _, current := range slices.Concat(mutations, deepMutations) {
		t.Run(current.name, func(t *testing.T) {
			overlayPath := writeOverlay(t, current.edits)
			if os.Getenv(enableVariable) == "" {
				t.Skipf("set %s=1 to simulate the mutant", enableVariable)
			}
			output, err := exec.CommandContext(t.Context(), "go", "test", "-C", moduleRoot, "-overlay", overlayPath, "-vet=off",
				"./internal/harness/simulation", "-run", "TestSeeds$", "-failfast", "-seeds", "5000").CombinedOutput()
			require.Error(t, err, "no seed fails")
			failure := regexp.MustCompile(`seed \d+: .*`).Find(output)
			require.NotNil(t, failure, string(output))
			t.Logf("%s", failure)
		})
	}
}
