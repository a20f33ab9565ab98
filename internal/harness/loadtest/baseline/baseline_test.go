package baseline

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/galewright/galewright/internal/peer/engine/ladder"
	"github.com/galewright/galewright/internal/peer/engine/paths"
	"github.com/galewright/galewright/internal/wire"
)

const tickInterval = 50 * time.Millisecond

// fixture shows a policy a field peer with a direct path in use and a spare relay path.
type fixture struct {
	ladder.Input
	policy ladder.Policy
	// silentKinds has the kinds of path that deliver nothing.
	silentKinds map[wire.PathKind]bool
}

func newFixture(t *testing.T, name string, seed uint64, age time.Duration) *fixture {
	t.Helper()
	f := &fixture{policy: NewTuning(name, rand.New(rand.NewPCG(seed, 0))).Policy, silentKinds: map[wire.PathKind]bool{}}
	f.Input = ladder.Input{
		Now: time.Hour, Role: wire.Role_FIELD, Grant: &wire.Grant{
			Epoch: 1, Outcome: wire.Outcome_RECOVERED, PreferredPath: 1,
		},
	}
	f.addPath(wire.PathKind_DIRECT, true)
	f.addPath(wire.PathKind_RELAY, false)
	if decision, _ := f.waitForDecision(age); decision.Step != wire.Step_NO_STEP {
		t.Fatalf("%s chose %s for a working session", name, decision.Step)
	}
	return f
}

func (f *fixture) addPath(kind wire.PathKind, inUse bool) {
	f.Paths = append(f.Paths, paths.Path{Path: &wire.Path{Id: uint32(len(f.Paths) + 1), Kind: kind, InUse: inUse}})
}

func (f *fixture) grantStep(step wire.Step, kind wire.PathKind) {
	f.addPath(kind, true)
	f.Grant = &wire.Grant{
		Epoch: f.Grant.Epoch + 1, Step: step, Outcome: wire.Outcome_OPEN, PreferredPath: uint32(len(f.Paths)),
	}
}

// waitForDecision advances time until the policy asks for a step, or for timeout.
func (f *fixture) waitForDecision(timeout time.Duration) (decision ladder.Decision, elapsed time.Duration) {
	for ; elapsed < timeout && decision.Step == wire.Step_NO_STEP; elapsed += tickInterval {
		f.Now += tickInterval
		f.NodeHeardAt = f.Now
		for index := range f.Paths {
			if path := &f.Paths[index]; !f.silentKinds[path.Kind] {
				path.AnsweredAt = f.Now
			}
		}
		decision = f.policy.ChooseStep(&f.Input)
	}
	return decision, elapsed
}

func (f *fixture) expectStep(t *testing.T, step wire.Step, minSeconds, maxSeconds float64) ladder.Decision {
	t.Helper()
	decision, elapsed := f.waitForDecision(time.Minute)
	if decision.Step != step || elapsed.Seconds() < minSeconds || (elapsed-2*tickInterval).Seconds() > maxSeconds {
		t.Fatalf("chose %s after %s, expected %s after %g to %g s", decision.Step, elapsed, step, minSeconds, maxSeconds)
	}
	return decision
}

func TestTailscaleUsesStandbyWhenTrustExpires(t *testing.T) {
	for seed := range uint64(50) {
		f := newFixture(t, "tailscale", seed, 20*time.Second)
		f.silentKinds[wire.PathKind_DIRECT] = true
		if decision := f.expectStep(t, wire.Step_RELAY_FALLBACK, 3.5, 6.5); decision.UsePath != 2 {
			t.Fatalf("UsePath is %d, expected the standby", decision.UsePath)
		}
	}
}

func TestTailscaleReplacesBrokenRelay(t *testing.T) {
	f := newFixture(t, "tailscale", 1, time.Second)
	f.Paths = nil
	f.expectStep(t, wire.Step_RELAY_FALLBACK, 0, 0.015)
}

func TestModelsOfOtherSystemsIgnoreFrozenPicture(t *testing.T) {
	for _, name := range []string{"tailscale", "livekit"} {
		f := newFixture(t, name, 1, time.Second)
		f.Stall = wire.Reason_DECODER_STALLED
		f.expectStep(t, wire.Step_NO_STEP, 60, 60)
	}
}

func TestLiveKitMovesShortConnectionToRelay(t *testing.T) {
	f := newFixture(t, "livekit", 1, 20*time.Second)
	f.silentKinds[wire.PathKind_DIRECT] = true
	f.expectStep(t, wire.Step_RELAY_FALLBACK, 15, 15.5)
	f.grantStep(wire.Step_RELAY_FALLBACK, wire.PathKind_RELAY)
	f.expectStep(t, wire.Step_NO_STEP, 60, 60)
}

func TestLiveKitResumesThenRejoinsThenGivesUp(t *testing.T) {
	f := newFixture(t, "livekit", 1, 2*time.Minute)
	f.silentKinds[wire.PathKind_DIRECT] = true
	f.expectStep(t, wire.Step_PATH_RESTART, 15, 15.5)
	f.grantStep(wire.Step_PATH_RESTART, wire.PathKind_DIRECT)
	timeoutSeconds := 18.0
	for _, backoffSeconds := range []float64{0.3, 1.2, 2.7, 4.8, 7, 7, 7, 7, 7} {
		f.expectStep(t, wire.Step_REJOIN, timeoutSeconds+backoffSeconds/2, timeoutSeconds+backoffSeconds*1.5)
		f.grantStep(wire.Step_REJOIN, wire.PathKind_DIRECT)
		timeoutSeconds = 15
	}
	f.expectStep(t, wire.Step_NO_STEP, 60, 60)
}

func TestRejoinPolicyRejoinsAtOnceAndAfterEachTimeout(t *testing.T) {
	f := newFixture(t, "rejoin", 1, time.Second)
	f.Stall = wire.Reason_VIDEO_STALLED
	f.expectStep(t, wire.Step_REJOIN, 0, 0)
	for range 3 {
		f.grantStep(wire.Step_REJOIN, wire.PathKind_DIRECT)
		f.expectStep(t, wire.Step_REJOIN, 4, 4)
	}
}
