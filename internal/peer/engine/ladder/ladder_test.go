package ladder_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/peer/engine/ladder"
	"github.com/galewright/galewright/internal/peer/engine/paths"
	"github.com/galewright/galewright/internal/wire"
)

const start = time.Hour

// listSteps returns the steps that an expert takes in a stall of 15 s, if each is granted at once.
// adjust changes the default input, in which only signaling answers.
func listSteps(adjust func(*ladder.Input)) (steps []wire.Step) {
	policy := ladder.New()
	grant := &wire.Grant{Epoch: 1, Step: wire.Step_WAIT, ActivePath: 1, Paths: []*wire.Path{{Id: 1}}}
	for now := start; now < start+15*time.Second; now += 100 * time.Millisecond {
		input := &ladder.Input{
			Now: now, Role: wire.Role_EXPERT, Grant: grant, Stall: wire.Reason_VIDEO_STALLED,
			RoundTrip: 200 * time.Millisecond,
		}
		input.Signaling.Record(now)
		adjust(input)
		if decision := policy.ChooseStep(input); decision.Step != wire.Step_NO_STEP {
			steps = append(steps, decision.Step)
			grant.Epoch++
			grant.Step = decision.Step
		}
	}
	return steps
}

func TestLadderClimbsInOrderAndStartsAgain(t *testing.T) {
	expected := []wire.Step{wire.Step_PATH_RESTART, wire.Step_RELAY_FALLBACK, wire.Step_REJOIN, wire.Step_PATH_RESTART}
	require.Equal(t, expected, listSteps(func(*ladder.Input) {}))
}

func TestFirstStepHasItsDeadlineAndEvidence(t *testing.T) {
	for _, isReceiving := range []bool{false, true} {
		policy := ladder.New()
		input := &ladder.Input{
			Now: start, Role: wire.Role_EXPERT, Grant: &wire.Grant{}, Stall: wire.Reason_FILE_STALLED,
			RoundTrip: 100 * time.Millisecond,
		}
		expected := ladder.Decision{Step: wire.Step_PATH_RESTART, Evidence: wire.Evidence_PEER_ANSWERS_ON_SIGNALING}
		for ; input.Now < start+2400*time.Millisecond; input.Now += 100 * time.Millisecond {
			input.Signaling.Record(input.Now)
			if isReceiving {
				input.ReceivedAt, expected.Evidence = input.Now, wire.Evidence_STEP_DEADLINE_PASSED
			}
			require.Zero(t, policy.ChooseStep(input))
		}
		require.Equal(t, expected, policy.ChooseStep(input))
	}
}

func TestRelayedSessionSkipsPathRestart(t *testing.T) {
	steps := listSteps(func(input *ladder.Input) { input.Grant.Paths[0].Kind = wire.PathKind_RELAY })
	require.Equal(t, wire.Step_RELAY_FALLBACK, steps[0])
}

func TestRelayedSessionFollowsARejoinWithARelayPath(t *testing.T) {
	steps := listSteps(func(input *ladder.Input) {
		if input.Grant.Paths[0].Kind = wire.PathKind_RELAY; input.Grant.Step == wire.Step_REJOIN {
			input.Grant.ActivePath = 0
		}
	})
	require.Equal(t, []wire.Step{wire.Step_RELAY_FALLBACK, wire.Step_REJOIN, wire.Step_RELAY_FALLBACK}, steps)
}

func TestStalledDecoderGoesToRejoin(t *testing.T) {
	steps := listSteps(func(input *ladder.Input) { input.Stall = wire.Reason_DECODER_STALLED })
	require.Equal(t, wire.Step_REJOIN, steps[0])
}

func TestNoStepIsTakenThatCannotHelp(t *testing.T) {
	for name, adjust := range map[string]func(*ladder.Input){
		"field peer":       func(input *ladder.Input) { input.Role = wire.Role_FIELD },
		"unreachable peer": func(input *ladder.Input) { input.Signaling.LastAt = 0 },
		"dead camera":      func(input *ladder.Input) { input.Stall = wire.Reason_CAPTURE_STALLED },
		"frozen camera":    func(input *ladder.Input) { input.Stall = wire.Reason_CAPTURE_FROZEN },
		"late picture":     func(input *ladder.Input) { input.Stall = wire.Reason_VIDEO_LATE },
		"slow link":        func(input *ladder.Input) { input.Stall = wire.Reason_LOW_BANDWIDTH },
		"full queue":       func(input *ladder.Input) { input.ReceivedAt, input.QueueDelay = input.Now, time.Second },
		"connecting path": func(input *ladder.Input) {
			input.Paths = []paths.Path{{Path: &wire.Path{}, OpenedAt: input.Now}}
		},
	} {
		require.Empty(t, listSteps(adjust), name)
	}
}

func TestNoStepIsTakenForTheVideoWhilePicturesArrive(t *testing.T) {
	require.Empty(t, listSteps(func(input *ladder.Input) { input.HasPictures = true }))
	require.NotEmpty(t, listSteps(func(input *ladder.Input) { input.HasPictures, input.Stall = true, wire.Reason_FILE_STALLED }))
}

func TestOverdueStallWithoutAnAttemptStartsWithTheWait(t *testing.T) {
	steps := listSteps(func(input *ladder.Input) {
		if input.Grant.Outcome = wire.Outcome_OPEN; input.Grant.Epoch == 1 {
			input.Grant.Outcome = wire.Outcome_RECOVERED
		}
	})
	require.Equal(t, []wire.Step{wire.Step_WAIT, wire.Step_PATH_RESTART}, steps[:2])
}

func TestGapInSignalingRestartsTheLadderOnlyAfterTheAttemptHasEnded(t *testing.T) {
	for outcome, expected := range map[wire.Outcome]wire.Step{
		wire.Outcome_OPEN: wire.Step_RELAY_FALLBACK, wire.Outcome_TIMED_OUT: wire.Step_PATH_RESTART,
	} {
		steps := listSteps(func(input *ladder.Input) {
			if input.Grant.Outcome = outcome; input.Now > start+4*time.Second && input.Now < start+9*time.Second {
				input.Signaling.LastAt = 0
			}
		})
		require.Equal(t, []wire.Step{wire.Step_PATH_RESTART, expected}, steps[:2], outcome)
	}
}

func TestNewPathGetsTheAllowanceOfASaturatedNode(t *testing.T) {
	for allowance, expectedCount := range map[time.Duration]int{0: 3, 8 * time.Second: 1} {
		steps := listSteps(func(input *ladder.Input) {
			input.Paths, input.NodeAllowance = []paths.Path{{Path: &wire.Path{Kind: wire.PathKind_RELAY}, OpenedAt: start}}, allowance
		})
		require.Len(t, steps, expectedCount)
	}
}
