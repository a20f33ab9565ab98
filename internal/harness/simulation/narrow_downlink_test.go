package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/galewright/galewright/internal/wire"
)

// runOnImpairedDownlink calls check every 100 ms from 15 s to 60 s after fault has begun on the field peer's downlink.
func runOnImpairedDownlink(t *testing.T, fault impairment, check func(field *instance) bool) {
	runConversation(t, 0, func(sim *simulator, s *session) {
		defer s.field.impairLinks(downlinkOnly, fault)()
		sim.RunFor(15 * time.Second)
		for end := sim.Now() + 45*time.Second; sim.Now() < end; sim.RunFor(100 * time.Millisecond) {
			if !check(s.field.getNewestInstance()) {
				return
			}
		}
	})
}

func TestSpeechLeavesRoomForReportsOnANarrowerDownlink(t *testing.T) {
	for _, rate := range []wire.Bitrate{24_000, 32_000} {
		t.Run(fmt.Sprint(rate), func(t *testing.T) {
			runOnImpairedDownlink(t, impairment{Traffic: allTraffic, Rate: rate}, func(field *instance) bool {
				return assert.Less(t, field.simulator.Now()-field.arrival.controlSentAt, 1200*time.Millisecond) &&
					assert.Equal(t, wire.Status_HEALTHY, field.status.Status)
			})
		})
	}
}

func TestSpeechAndReportsShareDatagramsOnANarrowDownlink(t *testing.T) {
	runOnImpairedDownlink(t, impairment{Traffic: allTraffic, Rate: 48_000}, func(field *instance) bool {
		return assert.Less(t, field.simulator.Now()-field.speech.newestCapturedAt, time.Second)
	})
}

func TestSpeechDoesNotWaitForTheQueueOfOtherFlows(t *testing.T) {
	const queueDelay = 1200 * time.Millisecond
	runOnImpairedDownlink(t, impairment{Traffic: allTraffic, Delay: queueDelay}, func(field *instance) bool {
		return assert.Less(t, field.simulator.Now()-field.speech.newestCapturedAt, queueDelay+500*time.Millisecond)
	})
}
