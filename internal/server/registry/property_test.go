package registry_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/registrytest"
	"github.com/galewright/galewright/internal/server/registry"
	"github.com/galewright/galewright/internal/wire"
)

func TestRandomCommandsKeepInvariants(t *testing.T) {
	for seed := range byte(50) {
		choices := make([]byte, 1024)
		_, _ = rand.NewChaCha8([32]byte{seed}).Read(choices)
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { checkCommandSequence(t, choices) })
	}
}

func FuzzCommandSequence(f *testing.F) {
	f.Add([]byte("each byte selects the next part of a command"))
	f.Fuzz(checkCommandSequence)
}

// chooser turns bytes into decisions. Once they are used up, every decision is 0.
type chooser struct{ remaining []byte }

func (c *chooser) chooseBelow(limit uint32) uint32 {
	if len(c.remaining) == 0 {
		return 0
	}
	choice := uint32(c.remaining[0]) % limit
	c.remaining = c.remaining[1:]
	return choice
}

func (c *chooser) chooseRequest(session *registry.Session) *wire.Request {
	grant, pathID, transferID := session.Grant, session.LastPathId-c.chooseBelow(3), uint64(1+c.chooseBelow(6))
	switch c.chooseBelow(11) {
	case 0:
		return registrytest.NewJoin()
	case 1, 2:
		return registrytest.NewAttempt(grant.Outcome, wire.Step(1+c.chooseBelow(4)), 0)
	case 3:
		return registrytest.NewAttempt(grant.Outcome, wire.Step(2+c.chooseBelow(2)), pathID)
	case 4:
		return registrytest.NewCompletion(pathID)
	case 5:
		return registrytest.NewSparePath(wire.PathKind(1+c.chooseBelow(2)), grant.Version)
	case 6:
		return registrytest.NewDrop(pathID)
	case 7:
		return registrytest.NewIntent(
			&wire.Intent{Generation: 1, Sequence: uint64(c.chooseBelow(8)), CancelledTransfers: []uint64{transferID}},
		)
	case 8:
		return registrytest.NewChanges(registrytest.NewOffer(transferID))
	}
	change := registrytest.NewSave(transferID, c.chooseBelow(2), registrytest.ChunkCount+1-c.chooseBelow(3))
	change.State = wire.TransferState(c.chooseBelow(6))
	return registrytest.NewChanges(change)
}

func (c *chooser) chooseCommand(f fixture) *registry.Command {
	session, role := f.getSession(), wire.Role(1+c.chooseBelow(2))
	switch choice := c.chooseBelow(256); {
	case choice == 0:
		return &registry.Command{End: wire.Reason_OPERATOR_ENDED}
	case choice < 8:
		store, startCount := uint64(c.chooseBelow(3)), uint64(c.chooseBelow(4))
		instance := &wire.Instance{
			Id:         100 + 10*store + startCount,
			StoreId:    fmt.Sprint("store-", store),
			StartCount: startCount,
		}
		return &registry.Command{Register: &registry.RegisterInstance{Role: role, Instance: instance}}
	case choice < 20:
		return &registry.Command{TimeOutEpoch: session.Grant.Epoch}
	case choice < 24:
		return &registry.Command{RetirePath: session.LastPathId}
	}
	return f.buildCommand(role, session.Grant.Epoch, c.chooseRequest(session))
}

// checkCommandSequence applies random commands. After each, it repeats an earlier
// one that applied, and compares with a replica restored from the previous snapshot.
func checkCommandSequence(t *testing.T, choices []byte) {
	f, c := newJoiningFixture(t), &chooser{choices}
	var appliedCommands []*registry.Command
	for len(c.remaining) > 0 {
		before, replica := f.getSession().CloneVT(), fixture{registry.New(), t}
		require.NoError(t, replica.Restore(f.takeSnapshot()))
		command := c.chooseCommand(f)
		result := f.applyCommand(command)
		require.Equal(t, result, replica.applyCommand(command))
		if result.Code != wire.Result_APPLIED {
			require.True(t, before.EqualVT(f.getSession()), "a rejected command changed the session")
			continue
		}
		appliedCommands = append(appliedCommands, command)
		// A change that was skipped may apply when it is repeated, unless its epoch has passed.
		repeated := appliedCommands[len(appliedCommands)-1-int(c.chooseBelow(uint32(len(appliedCommands))))]
		if request := repeated.Request.GetRequest(); request.GetChangeTransfers() == nil || repeated == command ||
			request.Epoch < before.Grant.Epoch {
			f.applyCommand(repeated)
		}
		require.Equal(t, replica.takeSnapshot(), f.takeSnapshot())
		checkAttempts(t, before.CloneWithHistory(), f.getSession().CloneWithHistory())
		checkPaths(t, before, f.getSession())
		checkTransfers(t, before, f.getSession())
		checkTransferIndex(t, f, before.Version)
	}
}

func checkAttempts(t *testing.T, before, after *registry.Session) {
	require.Contains(t, []uint64{before.Grant.Epoch, before.Grant.Epoch + 1}, after.Grant.Epoch)
	require.Len(t, after.Attempts, min(int(after.Grant.Epoch), registry.MaxAttemptHistory))
	terminalOutcomes := map[uint64]wire.Outcome{}
	for _, attempt := range before.Attempts {
		if attempt.Outcome != wire.Outcome_OPEN {
			terminalOutcomes[attempt.Epoch] = attempt.Outcome
		}
	}
	for _, attempt := range after.Attempts {
		if outcome, hadEnded := terminalOutcomes[attempt.Epoch]; hadEnded {
			require.Equal(t, outcome, attempt.Outcome)
		}
		if attempt.Epoch < after.Grant.Epoch || after.HasEnded() {
			require.NotEqual(t, wire.Outcome_OPEN, attempt.Outcome)
		}
	}
	if !before.Grant.EqualVT(after.Grant) {
		require.NotNil(t, after.BuildUpdate(before.Version).Grant, "the update omits a changed grant")
	}
}

func checkPaths(t *testing.T, before, after *registry.Session) {
	grant := after.Grant
	require.LessOrEqual(t, len(grant.Paths), 5)
	require.Len(t, after.Placements, len(grant.Paths))
	for _, path := range grant.Paths {
		if before.FindPlacement(path.Id) == nil {
			require.Greater(t, path.Id, before.LastPathId, "a closed path returned")
			require.Contains(t, after.BuildUpdate(before.Version).PathConfigs, after.FindPlacement(path.Id).Config)
		}
	}
	for _, id := range []uint32{grant.ActivePath, grant.PreferredPath} {
		require.Equal(t, id != 0, grant.FindPath(wire.PathID(id)).GetInUse())
	}
}

func checkTransfers(t *testing.T, before, after *registry.Session) {
	for index, old := range before.Transfers {
		current := after.Transfers[index]
		require.Empty(t, wire.Ranges(old.Saved).Subtract(current.Saved), "saved chunks were lost")
		if !old.EqualVT(current) {
			require.False(t, old.State.IsTerminal(), "a finished transfer changed")
			require.Contains(t, after.BuildUpdate(before.Version).Transfers, current)
		}
	}
	for _, transfer := range after.Transfers {
		if transfer.State == finalizing || transfer.State == completed {
			require.Equal(t, []*wire.ChunkRange{{End: registrytest.ChunkCount}}, transfer.Saved)
		}
		if !transfer.State.IsTerminal() {
			awaitsConfirmation := transfer.State == finalizing && transfer.UnconfirmedSince != 0
			require.Equal(t, after.HasEnded(), awaitsConfirmation)
			require.Contains(t, []string{"", after.GetPeer(transfer.Sender.Other()).Instance.StoreId}, transfer.StoreId)
		}
	}
}
