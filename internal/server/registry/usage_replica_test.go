package registry_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/knownissue"
	"github.com/galewright/galewright/internal/harness/registrytest"
	"github.com/galewright/galewright/internal/server/registry"
	"github.com/galewright/galewright/internal/wire"
)

// newFixtureOfFormat4 is newJoiningFixture in a cluster of release cea17701 that sends webhooks.
func newFixtureOfFormat4(t *testing.T) fixture {
	f := fixture{registry.New(), t}
	for role, subject := range []string{field: "ana", expert: "ben"} {
		if subject != "" {
			f.applyWithEvents(1000, &registry.Command{FormatVersion: 4, Register: &registry.RegisterInstance{
				Role: wire.Role(role), Subject: subject, Instance: registrytest.NewInstance(uint64(role)), TokenRecent: true,
			}})
		}
	}
	return f
}

// chooseMeteredCommand adds what a leader with webhooks adds in formatVersion.
func (c *chooser) chooseMeteredCommand(f fixture, formatVersion uint32) *registry.Command {
	command := c.chooseCommand(f)
	command.FormatVersion, command.RecordEvents = formatVersion, true
	if command.Register != nil {
		command.Register.Subject = fmt.Sprint("user ", c.chooseBelow(3))
	}
	if formatVersion > 4 {
		command.RelayTotals = []*registry.RelayTotal{{
			SessionId: sessionID, PathId: 1 + c.chooseBelow(f.getSession().LastPathId+1), TotalBytes: uint64(c.chooseBelow(256)),
		}}
	}
	return command
}

// One replica restarts before each command, and another has prepared a snapshot.
func TestReplicasAgreeOnUsageAcrossTheUpgradeToFormat5(t *testing.T) {
	var usageCount int
	for seed := range byte(20) {
		c := &chooser{make([]byte, 1024)}
		_, _ = rand.NewChaCha8([32]byte{seed}).Read(c.remaining)
		plain, prepared, restarted := newFixtureOfFormat4(t), newFixtureOfFormat4(t), newFixtureOfFormat4(t)
		applyToAll := func(command *registry.Command) {
			require.True(t, prepared.PrepareSnapshot())
			require.NoError(t, restarted.Restore(restarted.takeSnapshot()))
			result := plain.applyCommand(command)
			for _, replica := range []fixture{prepared, restarted} {
				require.Equal(t, result, replica.applyCommand(command))
				require.Equal(t, plain.takeSnapshot(), replica.takeSnapshot())
			}
		}
		for len(c.remaining) > 768 {
			applyToAll(c.chooseMeteredCommand(plain, 4))
			require.Nil(t, plain.getSession().Meter, "a replica of release cea17701 has no meter")
		}
		for _, event := range plain.CopyOutbox().Events {
			require.True(t, event.Usage == nil && event.Participant == nil, "a replica of release cea17701 lacks the event %+v", event)
		}
		for len(c.remaining) > 0 {
			applyToAll(c.chooseMeteredCommand(plain, 5))
		}
		applyToAll(&registry.Command{End: wire.Reason_OPERATOR_ENDED, RecordEvents: true})
		for _, usage := range plain.listUsages() {
			if usage.JoinCount > 0 && usage.StandbyBytes+usage.NoDirectPathBytes+usage.DirectPathFailedBytes > 0 {
				usageCount++
			}
		}
	}
	require.Positive(t, usageCount, "no seed has both a join and relayed bytes")
}

func TestUsageCountsPeopleWhoJoinedBeforeTheUpgradeToFormat5(t *testing.T) {
	const failure = "the usage says that nobody has joined"
	knownissue.ExpectFailure(t, failure)
	f := newFixtureOfFormat4(t)
	f.applyWithEvents(9000, &registry.Command{End: wire.Reason_OPERATOR_ENDED})
	for _, usage := range f.listUsages() {
		require.EqualValues(t, 2, usage.JoinCount, failure)
	}
}
