package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/wire"
)

func TestGroupCallWithoutStorageRefusesAFileAndStaysHealthy(t *testing.T) {
	runGroupWithStorage(t, false, func(g trackGroup) {
		g.checkHealthy(t)
		field, healthy := g.devices[0].getNewestInstance(), g.listStatuses()
		field.sendFile(4 * chunkSize)
		assert.False(t, g.RunUntil(10*time.Second, func() bool { return !slices.Equal(healthy, g.listStatuses()) }))
		progress := field.transfers[1]
		assert.Equal(t, wire.TransferState_TRANSFER_FAILED, progress.State)
		assert.Contains(t, progress.Failure, "a group call cannot carry files")
		assert.Zero(t, progress.SavedBytes)
	})
}

// The count of all legs cannot show this, because the replaced SFU soon has as many standby legs.
func TestReplacedSFUStopsItsPrimaryLegsWhenItResumes(t *testing.T) {
	runTrackGroup(t, func(g trackGroup) {
		countPrimaryLegs := func(machine *sfuMachine) (count int) {
			for _, leg := range machine.running.instances {
				if !leg.isStopped && leg.peer.session.primary == nil {
					count++
				}
			}
			return count
		}
		index := slices.IndexFunc(g.sfus, func(machine *sfuMachine) bool { return countPrimaryLegs(machine) == len(g.devices) })
		require.GreaterOrEqual(t, index, 0)
		replaced, successor := g.sfus[index], g.sfus[1-index]
		resume := replaced.pauseProcess()
		g.RunFor(10 * time.Second)
		assert.Equal(t, len(g.devices), countPrimaryLegs(successor))
		assert.Equal(t, len(g.devices), countPrimaryLegs(replaced))
		resume()
		g.RunFor(3 * time.Second)
		assert.Zero(t, countPrimaryLegs(replaced))
		g.checkHealthy(t)
	})
}
