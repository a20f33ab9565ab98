package simulation

import (
	"fmt"
	"io"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/galewright/galewright/internal/wire"
)

var leaveKey = choiceKey{setting: wire.Setting_LEAVE}

// sendUntilVerified returns when the receiver has learned that the file is finalizing, and has not published it.
func sendUntilVerified(sim *simulator, s *session, size int) wire.TransferID {
	sim.RunFor(joinDuration)
	s.field.getNewestInstance().sendFile(size)
	id := s.files[0].id
	for s.expert.getNewestInstance().transfers[id].State != wire.TransferState_TRANSFER_FINALIZING {
		sim.RunFor(timerResolution / 2)
	}
	return id
}

func assertCompleted(t *testing.T, id wire.TransferID, peers ...*peer) {
	for _, p := range peers {
		assert.Equal(t, wire.TransferState_TRANSFER_COMPLETED, p.getNewestInstance().transfers[id].State, p.name)
	}
}

func TestVerifiedFileCompletesWhenEitherUserLeaves(t *testing.T) {
	// The longer delay exceeds the registry's timeout for a silent receiver.
	for _, diskDelay := range []time.Duration{time.Second, 25 * time.Second} {
		for index := range 2 {
			runSession(t, func(sim *simulator, s *session) {
				id := sendUntilVerified(sim, s, chunkSize)
				s.expert.crashDevice(false)
				s.expert.ensureInstance()
				undo := setTemporarily(sim, s.expert.name, &s.expert.maxDiskDelay, diskDelay, healthyDiskDelay)
				s.listPeers()[index].getNewestInstance().applyAction(leaveKey, true)
				sim.RunFor(diskDelay)
				undo()
				sim.RunFor(2 * diskDelay)
				assertCompleted(t, id, s.field, s.expert)
			})
		}
	}
}

func TestReceiverThatReturnsLateCorrectsTheRegistry(t *testing.T) {
	for _, size := range []int{0, chunkSize} {
		for _, setting := range []wire.Setting{wire.Setting_PAUSE_TRANSFER, wire.Setting_CANCEL_TRANSFER} {
			t.Run(fmt.Sprint(size, setting), func(t *testing.T) {
				runSession(t, func(sim *simulator, s *session) {
					id := sendUntilVerified(sim, s, size)
					s.expert.crashDevice(false)
					// A choice has no effect after the verification.
					s.field.getNewestInstance().applyAction(choiceKey{setting, id}, true)
					s.field.getNewestInstance().applyAction(leaveKey, true)
					sim.RunFor(20 * time.Second)
					assert.Contains(t, s.field.getNewestInstance().transfers[id].Failure, wire.UnconfirmedFailureSuffix)
					s.expert.ensureInstance()
					sim.RunFor(joinDuration)
					s.field.startInstance()
					sim.RunFor(joinDuration)
					assertCompleted(t, id, s.field, s.expert)
				})
			})
		}
	}
}

func TestSenderThatRestartsBeforeTheConfirmationKeepsItsReportedFailure(t *testing.T) {
	runSession(t, func(sim *simulator, s *session) {
		id := sendUntilVerified(sim, s, chunkSize)
		s.expert.crashDevice(false)
		first := s.field.getNewestInstance()
		first.applyAction(leaveKey, true)
		sim.RunFor(20 * time.Second)
		assert.Contains(t, first.transfers[id].Failure, wire.UnconfirmedFailureSuffix)
		s.field.startInstance()
		sim.RunFor(joinDuration)
		assert.NotContains(t, s.field.getNewestInstance().transfers, id)
		s.expert.ensureInstance()
		sim.RunFor(joinDuration)
		assertCompleted(t, id, s.expert)
	})
}

func TestOutcomesAgreeWhenUsersLeaveAtTheLastByteUnderRandomFaults(t *testing.T) {
	run := func(seed uint64, timeline io.Writer) {
		sim := newSimulator(seed, timeline)
		drawn := sim.drawConfig()
		drawn.leavesAtLastByte = true
		assert.Empty(t, sim.runScript(drawn, sim.injectRandomFaults).Failures, "seed %d", seed)
	}
	if *replaySeed != 0 {
		run(*replaySeed, os.Stdout)
	} else {
		forEachSeed(t, func(seed uint64) { run(seed, nil) })
	}
}

func TestNextInstanceRemovesPartialFileThatAFailingDiskKept(t *testing.T) {
	runSession(t, func(sim *simulator, s *session) {
		sim.RunFor(joinDuration)
		s.field.getNewestInstance().sendFile(100 * chunkSize)
		sim.RunFor(3 * time.Second)
		s.field.getNewestInstance().applyAction(leaveKey, true)
		receiver := s.expert.getNewestInstance()
		for !receiver.transfers[1].State.IsTerminal() {
			sim.RunFor(timerResolution / 2)
		}
		// The outcome is stored, and the disk fails before the removal.
		assert.NoError(t, receiver.writeState())
		repairDisk := setTemporarily(sim, s.expert.name, &s.expert.getDisk().FailureRatio, 1, 0)
		sim.RunFor(time.Second)
		assert.True(t, receiver.hasDiskFailed)
		repairDisk()
		s.expert.startInstance()
	})
}
