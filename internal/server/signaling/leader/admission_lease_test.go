package leader

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestJoinIsAdmittedAtAnyRoundTripToTheMajority(t *testing.T) {
	for _, hasRegion := range []bool{false, true} {
		for _, roundTrip := range []time.Duration{280 * time.Millisecond, 1500 * time.Millisecond} {
			t.Run(fmt.Sprint(hasRegion, roundTrip), func(t *testing.T) {
				f := newFixture(t, Policy{})
				f.advanceTime(time.Second)
				f.leaders[1].config.HasRegion, f.heldReads = hasRegion, []func(){}
				_, expert := f.requestJoin()
				for range 3 {
					f.advanceTime(roundTrip)
					f.tasks, f.heldReads = f.heldReads, []func(){}
					f.runTasks()
				}
				require.EqualValues(t, 1, expert.grant.GetEpoch())
			})
		}
	}
}
