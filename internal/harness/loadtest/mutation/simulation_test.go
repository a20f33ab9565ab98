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
		`e.plane.HandleChangesReply(e.now, wire.Result_STALE, "")`, ""}}},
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
			output, err := runSeeds(t, "-overlay", overlayPath, "-seeds", "5000")
			require.Error(t, err, "no seed fails")
			failure := regexp.MustCompile(`seed (\d+): .*`).FindStringSubmatch(output)
			require.NotNil(t, failure, output)
			t.Log(failure[0])
			output, err = runSeeds(t, "-first-seed", failure[1], "-seeds", "1")
			require.NoError(t, err, "the seed also fails without the mutation: %s", output)
		})
	}
}

func runSeeds(t *testing.T, flags ...string) (output string, err error) {
	arguments := []string{
		"test", "-C", moduleRoot, "./internal/harness/simulation", "-vet=off", "-run", "TestSeeds$", "-failfast",
	}
	combined, err := exec.CommandContext(t.Context(), "go", append(arguments, flags...)...).CombinedOutput()
	return string(combined), err
}
