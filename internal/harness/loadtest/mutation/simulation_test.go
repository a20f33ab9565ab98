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
	{name: "a restart on an intact store is paused", edits: []edit{{"internal/peer/engine/intent/succession.go",
		"isProven := t.succession.coversPredecessors(peer)", "isProven := peer.Generation == 1"}}},
	{name: "a cancellation overrides a verified file", edits: []edit{{"internal/server/registry/transfer.go",
		"transfer.GetState() == wire.TransferState_TRANSFER_ACTIVE", "transfer != nil && !transfer.State.IsTerminal()"}}},
	{name: "the admission leader ignores the budget", edits: []edit{{"internal/server/signaling/leader/admitter.go",
		"admission.NewQueue(led.config.Admission,", "admission.NewQueue(admission.Config{},"}}},
}

// deviceMutations need the frequent changes of device, restores and full disks of deviceTest.
var deviceMutations = []mutation{
	{name: "another device continues with the committed choices", edits: []edit{{"internal/peer/engine/intent/succession.go",
		"isProven := t.succession.coversPredecessors(peer)", "isProven := true"}}},
	{name: "a restore proves that no other device has registered", edits: []edit{{"internal/server/registry/succession.go",
		"s.precedesRollback(previous.RegisteredVersion)", "false"}}},
}

const deviceTest = "TestChoicesHoldAcrossRandomDeviceChanges"

// scriptedMutation is keyed by a script that must fail with message.
type scriptedMutation struct {
	mutation
	testName, message string
}

// ticketMutations break the budget, the fence and the revocation of ticket paths.
var ticketMutations = []scriptedMutation{
	{mutation{name: "the admission leader also spends the shares of silent relays", edits: []edit{{"internal/server/signaling/leader/admitter.go",
		"tickets.CountUnlentShares()", "0"}}}, "TestBudgetHoldsWhileSomeRelaysHearTheLeader", "exceed the budget"},
	{mutation{name: "a relay ignores its share", edits: []edit{{"internal/server/relay/rendezvous/budget.go",
		"b.countRecentGrants(now) >= int(limit)", "limit == 0"}}}, "TestBudgetHoldsWhileSomeRelaysHearTheLeader", "exceed the budget"},
	{mutation{name: "a ticket path carries frames of older epochs", edits: []edit{{"internal/peer/engine/datagrams.go",
		"isCurrent := e.acceptEpoch(epoch); e.paths", "isCurrent := e.acceptEpoch(epoch) || path.IsFromTicket(); e.paths"}}},
		"TestTicketPathIsFenced", "invariant 3"},
	{mutation{name: "the ticket of a replaced instance stays valid", edits: []edit{{"internal/server/signaling/leader/relay_tickets.go",
		"state != nil && isRevoked(state, &claims)", "state.HasEnded()"}}}, "TestReplacedInstanceLosesItsTicketPath", "a revoked ticket"},
}

func checkScriptedMutations(t *testing.T, list []scriptedMutation) {
	for _, current := range list {
		t.Run(current.name, func(t *testing.T) {
			overlayPath := writeOverlay(t, current.edits)
			if os.Getenv(enableVariable) == "" {
				t.Skipf("set %s=1 to simulate the mutant", enableVariable)
			}
			output, err := runSeeds(t, simulationPackage, current.testName, "-overlay", overlayPath)
			require.Error(t, err, "the script passes")
			require.Contains(t, output, current.message)
		})
	}
}

// replicationMutations make a change of voters unsafe.
var replicationMutations = []mutation{
	{name: "a restart omits the voters that it does not hear", edits: []edit{{"internal/server/replication/core/restart.go",
		"anyLogCount, logCount, startedCount := 0, 0, 0",
		"anyLogCount, logCount, startedCount := 0, 0, 0; voters = filterNodes(voters, func(id uint64) bool { return !c.isDown(id) })"}}},
	{name: "a restart relies on an uncommitted demotion", edits: []edit{{"internal/server/replication/core/restart.go",
		"r.intersectsMajorities(replicas.Voters) && ", "r.intersectsMajorities(replicas.Voters) || false && "}}},
	{name: "every voter that is down is demoted", edits: []edit{{"internal/server/replication/core/healing.go",
		"|| !isDemotable ||", "|| false && !isDemotable ||"}}},
}

// endorsementMutations let two admission leaders grant at once.
var endorsementMutations = []mutation{
	{name: "an admission leader needs no endorsement", edits: []edit{{"internal/server/signaling/leader/admitter.go",
		" && a.endorsements.isEndorsed(now)\n", "\n"}}},
	{name: "a shard endorses another before its leases expire", edits: []edit{{"internal/server/signaling/leader/endorser.go",
		" && !now.Before(e.shards[led.id].leasedUntil)", ""}}},
	{name: "a successor ignores the long lease", edits: []edit{{"internal/server/signaling/leader/long_lease.go",
		"led.leader.endorser.shards[led.id].inheritedUntil", "time.Time{}"}}},
}

const leaderPackage = "./internal/server/signaling/leader"

const simulationPackage, replicationPackage = "./internal/harness/simulation", "./internal/server/replication/core"

func TestSimulationCatchesMutations(t *testing.T) {
	checkMutations(t, simulationPackage, "TestSeeds", slices.Concat(mutations, deepMutations))
	checkMutations(t, simulationPackage, deviceTest, deviceMutations)
	checkScriptedMutations(t, slices.Concat(ticketMutations, groupMutations))
	checkMutations(t, replicationPackage, "TestRandomOutages", replicationMutations)
	checkMutations(t, leaderPackage, "TestBudgetHoldsThroughRandomFaults", endorsementMutations)
}

func checkMutations(t *testing.T, packagePath, testName string, list []mutation) {
	for _, current := range list {
		t.Run(current.name, func(t *testing.T) {
			overlayPath := writeOverlay(t, current.edits)
			if os.Getenv(enableVariable) == "" {
				t.Skipf("set %s=1 to simulate the mutant", enableVariable)
			}
			output, err := runSeeds(t, packagePath, testName, "-overlay", overlayPath, "-seeds", "5000")
			require.Error(t, err, "no seed fails")
			failure := regexp.MustCompile(`seed[ _](\d+)(: | \(.*\n).*`).FindStringSubmatch(output)
			require.NotNil(t, failure, output)
			t.Log(failure[0])
			output, err = runSeeds(t, packagePath, testName, "-first-seed", failure[1], "-seeds", "1")
			require.NoError(t, err, "the seed also fails without the mutation: %s", output)
		})
	}
}

func runSeeds(t *testing.T, packagePath, testName string, flags ...string) (output string, err error) {
	arguments := []string{
		"test", "-C", moduleRoot, packagePath, "-vet=off", "-run", testName + "$", "-failfast",
	}
	combined, err := exec.CommandContext(t.Context(), "go", append(arguments, flags...)...).CombinedOutput()
	return string(combined), err
}
