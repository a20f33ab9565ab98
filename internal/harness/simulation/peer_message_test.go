package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestDirectRouteFollowsANewAddressWithoutSignaling(t *testing.T) {
	for name, isFieldCutOff := range map[string]bool{"field peer cut off": true, "expert cut off": false} {
		t.Run(name, func(t *testing.T) {
			runSession(t, func(sim *simulator, s *session) {
				sim.RunFor(joinDuration)
				cutOff := s.expert
				if isFieldCutOff {
					cutOff = s.field
				}
				defer cutOff.impairLinks(bothDirections, signalingBlackout)()
				changeAddress(sim, s.field)
				sim.RunFor(3 * time.Second)
				relayedSize := s.expert.counters.received[relayTraffic]
				require.Greater(t, relayedSize, int64(10_000), "the standby has carried the video")

				directSize := s.expert.counters.received[directTraffic]
				sim.RunFor(10 * time.Second)
				relayedSize = s.expert.counters.received[relayTraffic] - relayedSize
				assert.Greater(t, s.expert.counters.received[directTraffic]-directSize, relayedSize)
			})
		})
	}
}
