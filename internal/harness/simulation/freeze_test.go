package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/galewright/galewright/internal/server/signaling/nodewire"
	"github.com/galewright/galewright/internal/wire"
)

// freezeTolerance is the promised error of a freeze's start and duration.
const freezeTolerance = 2 * time.Second

var (
	blackout          = impairment{Traffic: allTraffic, Loss: 1}
	signalingBlackout = impairment{Traffic: signalingTraffic, Loss: 1}
)

func newMediaDelay(delay time.Duration) impairment {
	return impairment{Traffic: directTraffic | relayTraffic, Delay: delay}
}

// pictureGap is a time without a new picture.
type pictureGap struct{ start, end time.Duration }

// listPictureGaps returns the freezes that the expert saw, also one that lasted until watchedUntil if that is not 0.
func (s *session) listPictureGaps(watchedUntil time.Duration) (gaps []pictureGap) {
	var previous decodedPicture
	for _, picture := range append(s.pictures, decodedPicture{takenAt: -1, decodedAt: watchedUntil}) {
		if picture.isRepeated || picture.takenAt == previous.takenAt {
			continue
		}
		if previous.decodedAt != 0 && picture.decodedAt-previous.decodedAt >= wire.MinFreezeDuration {
			gaps = append(gaps, pictureGap{previous.decodedAt, picture.decodedAt})
		}
		previous = picture
	}
	return gaps
}

// explanation is what a freeze's record says went away, and what ended it.
type explanation struct {
	source  wire.FreezeSource
	endedBy wire.FreezeEnd
}

// checkFreezes compares the registry's records with gaps and with expected.
func checkFreezes(t *testing.T, s *session, gaps []pictureGap, expected ...explanation) {
	sim := s.simulator
	freezes := sim.cluster.readSession(s.id).ListFreezes(wire.MaxFreezeCount)
	if !assert.Len(t, gaps, len(expected)) || !assert.Len(t, freezes, len(expected)) {
		return
	}
	for index, freeze := range freezes {
		gap, toleranceMs := gaps[index], float64(freezeTolerance.Milliseconds())
		assert.InDelta(t, sim.getWallTime().Add(gap.start-sim.Now()).UnixMilli(), freeze.StartedAtMs, toleranceMs)
		assert.InDelta(t, (gap.end - gap.start).Milliseconds(), freeze.DurationMs, toleranceMs)
		assert.Equal(t, expected[index], explanation{freeze.Source, freeze.EndedBy})
	}
}

func (sim *simulator) runFault(duration time.Duration, undo func()) {
	sim.RunFor(duration)
	undo()
}

func (p *peer) restartProgram(downtime time.Duration, isPowerLoss bool) {
	p.crashDevice(isPowerLoss)
	p.session.simulator.runFault(downtime, p.startInstance)
}

func (s *session) restartShardLeader() {
	cluster := s.simulator.cluster
	leader := cluster.servers[cluster.FindLeader(nodewire.GetShard(s.id, shardCount)).ID-1]
	leader.stopProcess(true)
	s.simulator.runFault(3*time.Second, leader.Start)
}

func TestFreezeRecordsMatchWhatTheExpertSaw(t *testing.T) {
	fieldOutage := explanation{wire.FreezeSource_FIELD_OFFLINE, wire.FreezeEnd_CONNECTION_RETURNED}
	expertRestart := explanation{wire.FreezeSource_EXPERT_AWAY, wire.FreezeEnd_EXPERT_RETURNED}
	for name, test := range map[string]struct {
		script   func(sim *simulator, s *session)
		expected []explanation
	}{
		"technician offline": {func(sim *simulator, s *session) {
			sim.runFault(8*time.Second, s.field.impairLinks(bothDirections, blackout))
		}, []explanation{fieldOutage}},
		"expert offline": {func(sim *simulator, s *session) {
			sim.runFault(8*time.Second, s.expert.impairLinks(bothDirections, blackout))
		}, []explanation{{wire.FreezeSource_EXPERT_OFFLINE, wire.FreezeEnd_CONNECTION_RETURNED}}},
		"expert suspended": {func(sim *simulator, s *session) {
			sim.runFault(8*time.Second, s.expert.getNewestInstance().suspendInstance(false))
		}, []explanation{expertRestart}},
		"camera hangs": {func(sim *simulator, s *session) {
			sim.runFault(5*time.Second, setTemporarily(sim, s.field.name, &s.field.isCameraHung, true, false))
		}, []explanation{{wire.FreezeSource_FIELD_CAMERA, wire.FreezeEnd_DEVICE_RESUMED}}},
		"technician's program dies for a minute": {func(_ *simulator, s *session) {
			s.field.restartProgram(time.Minute, false)
		}, []explanation{{wire.FreezeSource_FIELD_OFFLINE, wire.FreezeEnd_FIELD_RESTARTED}}},
		"expert reloads": {func(_ *simulator, s *session) {
			s.expert.restartProgram(4*time.Second, false)
		}, []explanation{expertRestart}},
		"expert of a late call reloads while the leader fails": {func(sim *simulator, s *session) {
			// The delay grows in steps, so that the picture never stands still for it.
			for s.field.captureDelay < 1300*time.Millisecond {
				s.field.captureDelay += 100 * time.Millisecond
				sim.RunFor(time.Second)
			}
			sim.RunFor(40 * time.Second)
			s.expert.crashDevice(false)
			sim.RunFor(3 * time.Second)
			s.restartShardLeader()
			s.expert.startInstance()
			sim.RunFor(10 * time.Second)
			s.field.captureDelay = 0
		}, []explanation{expertRestart}},
		"expert reloads twice during an outage": {func(sim *simulator, s *session) {
			defer s.field.impairLinks(bothDirections, blackout)()
			for range 2 {
				sim.RunFor(20 * time.Second)
				s.expert.restartProgram(2*time.Second, false)
			}
			sim.RunFor(16 * time.Second)
		}, []explanation{fieldOutage}},
		"expert reloads while the technician's program is dead": {func(sim *simulator, s *session) {
			s.field.crashDevice(false)
			sim.RunFor(40 * time.Second)
			s.expert.restartProgram(2*time.Second, false)
			sim.runFault(18*time.Second, s.field.startInstance)
		}, []explanation{fieldOutage}},
		"expert loses power and the leader fails during an outage": {func(sim *simulator, s *session) {
			s.field.crashDevice(true)
			sim.RunFor(20 * time.Second)
			s.expert.crashDevice(true)
			s.restartShardLeader()
			s.expert.startInstance()
			sim.runFault(10*time.Second, s.field.startInstance)
		}, []explanation{fieldOutage}},
		"expert restarts without a registry, and an outage follows": {func(sim *simulator, s *session) {
			restartCluster := crashCluster(sim, nil)
			sim.RunFor(5 * time.Second)
			s.expert.restartProgram(5*time.Second, true)
			sim.runFault(15*time.Second, restartCluster)
			sim.RunFor(15 * time.Second)
			sim.runFault(3*time.Second, s.field.impairLinks(bothDirections, blackout))
		}, []explanation{expertRestart, fieldOutage}},
		"leader fails during an outage": {func(sim *simulator, s *session) {
			defer s.field.impairLinks(bothDirections, blackout)()
			sim.RunFor(5 * time.Second)
			s.restartShardLeader()
			sim.RunFor(12 * time.Second)
		}, []explanation{fieldOutage}},
	} {
		t.Run(name, func(t *testing.T) {
			runSession(t, func(sim *simulator, s *session) {
				sim.RunFor(2 * joinDuration)
				test.script(sim, s)
				sim.RunFor(15 * time.Second)
				checkFreezes(t, s, s.listPictureGaps(0), test.expected...)
			})
		})
	}
}

func TestFreezeNamesTheRelayThatWentAway(t *testing.T) {
	relayed := newSessionConfig(40*time.Millisecond, 5*time.Millisecond)
	relayed.needsRelay = true
	runConfiguredSession(t, relayed, func(sim *simulator, s *session) {
		sim.RunFor(2 * joinDuration)
		var restarts []func()
		for _, r := range sim.relays {
			r.stopProcess()
			restarts = append(restarts, r.startProcess)
		}
		sim.RunFor(10 * time.Second)
		for _, restartRelay := range restarts {
			restartRelay()
		}
		sim.RunFor(30 * time.Second)
		freezes := sim.cluster.readSession(s.id).ListFreezes(wire.MaxFreezeCount)
		if assert.Len(t, freezes, 1) {
			checkFreezes(t, s, s.listPictureGaps(0), explanation{wire.FreezeSource_RELAY_LOST, freezes[0].EndedBy})
			assert.Contains(t, []wire.FreezeEnd{wire.FreezeEnd_OTHER_ROUTE, wire.FreezeEnd_RECOVERY_STEP}, freezes[0].EndedBy)
			assert.Contains(t, freezes[0].RouteBefore.RelayId, "relay-")
		}
	})
}

func TestFreezeLastsWhileTheExpertWaitsForADeadTechnician(t *testing.T) {
	runSession(t, func(sim *simulator, s *session) {
		sim.RunFor(2 * joinDuration)
		s.field.crashDevice(false)
		sim.RunFor(time.Minute)
		s.restartShardLeader()
		sim.RunFor(10 * time.Second)
		sim.cluster.inspectSessions()
		assert.True(t, s.detail.Summary.IsFrozen)
		assert.InDelta(t, 73_000, s.detail.Summary.LatestFreeze.GetDurationMs(), 2000)

		// The time for which the expert's tab is closed is no freeze.
		s.expert.crashDevice(false)
		gaps := s.listPictureGaps(sim.Now())
		sim.RunFor(2 * time.Minute)
		s.field.startInstance()
		s.expert.startInstance()
		sim.RunFor(2 * joinDuration)
		checkFreezes(t, s, gaps, explanation{wire.FreezeSource_FIELD_OFFLINE, wire.FreezeEnd_EXPERT_LEFT})
	})
}

func TestTimeWithoutAnExpertIsNoFreeze(t *testing.T) {
	runSession(t, func(sim *simulator, s *session) {
		sim.RunFor(2 * joinDuration)
		s.expert.restartProgram(time.Minute, false)
		sim.RunFor(2 * joinDuration)
		assert.Less(t, sim.cluster.readSession(s.id).Freezes.GetTotalMs(), uint64(freezeTolerance.Milliseconds()))
	})
}

func TestFreezeIsRecordedWhenTheTechnicianHangsUpDuringIt(t *testing.T) {
	runSession(t, func(sim *simulator, s *session) {
		sim.RunFor(2 * joinDuration)
		defer failMedia(sim, s.field)()
		sim.RunFor(30 * time.Second)
		s.field.getNewestInstance().applyAction(choiceKey{setting: wire.Setting_LEAVE}, true)
		gaps := s.listPictureGaps(sim.Now())
		sim.RunFor(time.Second)
		checkFreezes(t, s, gaps, explanation{wire.FreezeSource_FIELD_CAMERA, wire.FreezeEnd_CALL_ENDED})
	})
}

func TestLateCallDetectsHealsAndRecordsStall(t *testing.T) {
	late := newSessionConfig(325*time.Millisecond, 325*time.Millisecond)
	late.hasFixedCandidates = true
	for name, test := range map[string]struct {
		injectFault func(sim *simulator, s *session)
		expected    explanation
	}{
		"blackout": {func(sim *simulator, s *session) {
			sim.Schedule(8800*time.Millisecond, s.field.impairLinks(bothDirections, blackout))
		}, explanation{wire.FreezeSource_FIELD_OFFLINE, wire.FreezeEnd_CONNECTION_RETURNED}},
		"dead routes": {func(sim *simulator, s *session) {
			// Only a new direct path has the new address.
			changeAddress(sim, s.field)
			for _, r := range sim.relays {
				sim.Schedule(45*time.Second, setTemporarily(sim, r.id, &r.dropsPackets, true, false))
			}
		}, explanation{wire.FreezeSource_DIRECT_ROUTE_LOST, wire.FreezeEnd_RECOVERY_STEP}},
	} {
		t.Run(name, func(t *testing.T) {
			runConfiguredSession(t, late, func(sim *simulator, s *session) {
				sim.RunFor(45 * time.Second)
				field, expert := s.field.getNewestInstance(), s.expert.getNewestInstance()
				hasReason := func(i *instance, reason wire.Reason) func() bool {
					return func() bool { return i.status.Status == wire.Status_DEGRADED && i.status.Reason == reason }
				}
				assert.True(t, hasReason(expert, wire.Reason_VIDEO_LATE)())
				test.injectFault(sim, s)
				assert.True(t, sim.RunUntil(2*time.Second, hasReason(expert, wire.Reason_VIDEO_STALLED)))
				assert.True(t, sim.RunUntil(2*time.Second, hasReason(field, wire.Reason_VIDEO_STALLED)))
				assert.True(t, sim.RunUntil(40*time.Second, hasReason(expert, wire.Reason_VIDEO_LATE)))
				sim.RunFor(45 * time.Second)
				checkFreezes(t, s, s.listPictureGaps(0), test.expected)
				sim.cluster.inspectSessions()
				assert.False(t, s.detail.Summary.IsFrozen)
			})
		})
	}
}

func (g pictureGap) String() string {
	return fmt.Sprintf("%.1f-%.1f s", g.start.Seconds(), g.end.Seconds())
}
