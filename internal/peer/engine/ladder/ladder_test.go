package ladder_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/peer/engine/ladder"
	"github.com/galewright/galewright/internal/peer/engine/probe"
	"github.com/galewright/galewright/internal/wire"
)

const (
	directID, relayID = 1, 2
	roundTrip         = 100 * time.Millisecond
)

// fixture is an expert whose video has just stalled on a direct path, with a standby relay path.
type fixture struct {
	ladder.Situation
	policy *ladder.Ladder
}

// routes says on which routes the field peer answers.
type routes struct{ direct, relay, signaling bool }

func newFixture() *fixture {
	grant := &wire.Grant{Epoch: 2, Step: wire.Step_WAIT, ActivePath: directID, PreferredPath: directID, Paths: []*wire.Path{
		{Id: directID, Kind: wire.PathKind_DIRECT, InUse: true}, {Id: relayID, Kind: wire.PathKind_RELAY},
	}}
	f := &fixture{policy: ladder.New(rand.New(rand.NewPCG(1, 1)), false), Situation: ladder.Situation{
		Now: time.Hour, Role: wire.Role_EXPERT, Grant: grant, Recovering: true, Stall: wire.Reason_VIDEO_STALLED, RoundTrip: roundTrip,
	}}
	for _, path := range grant.Paths {
		tracker := &probe.Tracker{RoundTrip: roundTrip, MinRoundTrip: roundTrip}
		f.Paths = append(f.Paths, ladder.Path{Path: path, Tracker: tracker, Connected: true})
	}
	return f
}

// awaitDecision returns the first decision within a minute, and how long it took.
func (f *fixture) awaitDecision(answering routes) (ladder.Decision, time.Duration) {
	for start := f.Now; f.Now < start+time.Minute; f.Now += 100 * time.Millisecond {
		for index, answers := range []bool{answering.direct, answering.relay} {
			if answers {
				f.Paths[index].Record(f.Now)
				f.Paths[index].AnsweredAt = f.Now
			}
		}
		if answering.signaling {
			f.Signaling.Record(f.Now)
		}
		if decision := f.policy.ChooseStep(&f.Situation); decision.Step != wire.Step_NO_STEP {
			f.Grant.Epoch, f.Grant.Step, f.Grant.Evidence = f.Grant.Epoch+1, decision.Step, decision.Evidence
			return decision, f.Now - start
		}
	}
	return ladder.Decision{}, time.Minute
}

func TestLadderWaitsWhileNoStepCanHelp(t *testing.T) {
	allRoutes := routes{true, true, true}
	for name, test := range map[string]struct {
		answering routes
		configure func(*fixture)
	}{
		"unreachable peer": {routes{}, func(*fixture) {}},
		"dead camera":      {allRoutes, func(f *fixture) { f.Stall = wire.Reason_CAPTURE_STALLED }},
		"full queue":       {allRoutes, func(f *fixture) { f.Paths[0].RoundTrip = 2 * time.Second }},
	} {
		f := newFixture()
		test.configure(f)
		decision, _ := f.awaitDecision(test.answering)
		require.Zero(t, decision, name)
	}
}

func TestAnswerOnStandbyEndsWaitEarly(t *testing.T) {
	decision, elapsed := newFixture().awaitDecision(routes{relay: true})
	require.Equal(t, ladder.Decision{Step: wire.Step_RELAY_FALLBACK, Evidence: wire.Evidence_PEER_ANSWERS_ON_SPARE_PATH, UsePath: relayID}, decision)
	require.LessOrEqual(t, elapsed, 200*time.Millisecond)
}

func TestAnswerOnSignalingAloneRestartsPath(t *testing.T) {
	decision, elapsed := newFixture().awaitDecision(routes{signaling: true})
	require.Equal(t, ladder.Decision{Step: wire.Step_PATH_RESTART, Evidence: wire.Evidence_PEER_ANSWERS_ON_SIGNALING}, decision)
	require.Less(t, elapsed, time.Second)
}

func TestStuckDecoderSkipsNetworkSteps(t *testing.T) {
	f := newFixture()
	f.Stall = wire.Reason_DECODER_STALLED
	decision, _ := f.awaitDecision(routes{true, true, true})
	require.Equal(t, ladder.Decision{Step: wire.Step_REJOIN, Evidence: wire.Evidence_FRAMES_NOT_DECODED}, decision)
}

func TestUnexplainedStallClimbsInOrderWithGrowingBackoff(t *testing.T) {
	f := newFixture()
	var previousPause time.Duration
	for range 4 {
		for _, expected := range []wire.Step{wire.Step_PATH_RESTART, wire.Step_RELAY_FALLBACK, wire.Step_REJOIN} {
			decision, elapsed := f.awaitDecision(routes{true, true, true})
			require.Equal(t, expected, decision.Step)
			if expected == wire.Step_PATH_RESTART {
				require.Greater(t, elapsed, previousPause)
				previousPause = elapsed
			}
		}
	}
}

func TestWorkingStandbyEndsFailedRejoin(t *testing.T) {
	f := newFixture()
	f.Grant.Step = wire.Step_REJOIN
	decision, elapsed := f.awaitDecision(routes{relay: true, signaling: true})
	require.Equal(t, wire.Step_RELAY_FALLBACK, decision.Step)
	require.Less(t, elapsed, time.Second)
}

func TestHandshakeOnSpareIsEvidence(t *testing.T) {
	f := newFixture()
	f.Paths[1].ConnectedAt = f.Now
	decision, elapsed := f.awaitDecision(routes{signaling: true})
	require.EqualValues(t, relayID, decision.UsePath)
	require.Zero(t, elapsed)
}

func TestConnectingPathGetsOneRoundTripAfterTheSpare(t *testing.T) {
	f := newFixture()
	f.Paths[0].Connected, f.Paths[1].ConnectedAt = false, f.Now
	decision, elapsed := f.awaitDecision(routes{relay: true, signaling: true})
	require.EqualValues(t, relayID, decision.UsePath)
	require.Equal(t, roundTrip, elapsed)
}

func TestNewPathGetsTimeForItsFirstProbes(t *testing.T) {
	f := newFixture()
	f.Paths[0].ConnectedAt = f.Now
	_, elapsed := f.awaitDecision(routes{relay: true})
	require.Equal(t, 500*time.Millisecond, elapsed)
}

func TestProbeDelayedByABurstIsNoEvidence(t *testing.T) {
	f := newFixture()
	f.Paths[0].Record(f.Now)
	_, elapsed := f.awaitDecision(routes{relay: true})
	require.Equal(t, 500*time.Millisecond, elapsed)
}

func TestSpareDoesNotReplacePathThatDeliversFrames(t *testing.T) {
	field := newFixture()
	field.Role, field.Stall = wire.Role_FIELD, wire.Reason_NO_REASON
	decision, _ := field.awaitDecision(routes{relay: true})
	require.Zero(t, decision)

	joined := newFixture()
	joined.Stall = wire.Reason_NO_REASON
	joined.Grant.Step, joined.Grant.Evidence, joined.Grant.Outcome = wire.Step_REJOIN, wire.Evidence_NEW_INSTANCE, wire.Outcome_RECOVERED
	_, elapsed := joined.awaitDecision(routes{relay: true})
	require.Equal(t, 4*time.Second, elapsed)
}

func TestOneLostFullSizeProbeIsNoEvidence(t *testing.T) {
	f := newFixture()
	for index, expected := range []wire.Evidence{wire.Evidence_NO_EVIDENCE, wire.Evidence_NO_EVIDENCE, wire.Evidence_LARGE_PACKETS_LOST} {
		for _, path := range f.Paths {
			received := &wire.Probe{SentAtUs: uint64(index + 1), FullSizeCount: uint32(index + 1)}
			path.ProbeReceived(f.Now, received, path.Id == relayID)
			path.Record(f.Now)
		}
		require.Equal(t, expected, f.policy.ChooseStep(&f.Situation).Evidence)
	}
}
