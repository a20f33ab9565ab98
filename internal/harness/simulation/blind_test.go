package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/galewright/galewright/internal/wire"
)

const satelliteDelay = 300 * time.Millisecond

// runSatelliteSession runs script on a healthy call over one geostationary hop.
func runSatelliteSession(t *testing.T, script func(sim *simulator, s *session)) {
	runConfiguredSession(t, newSessionConfig(satelliteDelay, 5*time.Millisecond), func(sim *simulator, s *session) {
		sim.RunFor(4 * joinDuration)
		script(sim, s)
	})
}

// measureReturnDelay ends an outage on a new address, and returns the time until the next picture.
func (s *session) measureReturnDelay(endOutage func()) time.Duration {
	sim := s.simulator
	changeAddress(sim, s.field)
	endOutage()
	returnedAt, pictureCount := sim.Now(), len(s.pictures)
	sim.RunUntil(5*time.Second, func() bool { return len(s.pictures) > pictureCount })
	return sim.Now() - returnedAt
}

func TestPictureReturnsWithinOneRoundTripOfASatelliteLink(t *testing.T) {
	runSatelliteSession(t, func(sim *simulator, s *session) {
		expert := s.expert.getNewestInstance()
		epoch := expert.grant.Epoch
		endOutage := s.field.impairLinks(bothDirections, blackout)
		sim.RunFor(2*time.Second - inspectTimeout)
		sim.cluster.inspectSessions()
		assert.Equal(t, wire.Status_RECOVERING, expert.status.Status)
		assert.Equal(t, wire.Status_RECOVERING, s.detail.Summary.Status)
		sim.RunFor(4 * time.Second)
		assert.Equal(t, epoch, expert.grant.Epoch, "the wait is deferred")

		assert.Less(t, s.measureReturnDelay(endOutage), 2*satelliteDelay+100*time.Millisecond)
		assert.Equal(t, wire.Status_RECOVERING, expert.status.Status, "a picture of the old epoch is no recovery")
		assert.True(t, sim.RunUntil(3*time.Second, func() bool { return expert.status.Status == wire.Status_HEALTHY }))
		assert.Greater(t, expert.grant.Epoch, epoch)
	})
}

func TestPeerWithoutBlindSendingGetsAWaitAtOnce(t *testing.T) {
	runSatelliteSession(t, func(sim *simulator, s *session) {
		for _, p := range s.listPeers() {
			p.corruptDatagram = func(encoded []byte) []byte {
				parts := parseDatagramParts(encoded)
				if parts.control != nil {
					parts.control.Features &^= uint32(wire.FeatureBlindSending)
				}
				return parts.encode()
			}
		}
		sim.RunFor(2 * time.Second)
		expert := s.expert.getNewestInstance()
		epoch := expert.grant.Epoch
		endOutage := s.field.impairLinks(bothDirections, blackout)
		sim.RunFor(2 * time.Second)
		assert.Greater(t, expert.grant.Epoch, epoch)
		sim.RunFor(4 * time.Second)
		assert.InDelta(t, 3.5*float64(satelliteDelay), s.measureReturnDelay(endOutage), 0.5*float64(satelliteDelay))
	})
}

func TestBlindBytesOfAnOutageAreBounded(t *testing.T) {
	runSatelliteSession(t, func(sim *simulator, s *session) {
		// The keyframes arrive, but the field peer cannot know.
		defer s.field.impairLinks(downlinkOnly, blackout)()
		sim.RunFor(5 * time.Second)
		pictureCount, receivedSize := len(s.pictures), s.expert.counters.received[relayTraffic]
		sim.RunFor(10 * time.Second)
		assert.GreaterOrEqual(t, len(s.pictures)-pictureCount, 10)
		assert.Less(t, s.expert.counters.received[relayTraffic]-receivedSize, int64(10*100_000/8))

		sim.RunFor(5 * time.Minute)
		pictureCount = len(s.pictures)
		sim.RunFor(10 * time.Second)
		assert.Len(t, s.pictures, pictureCount)
	})
}

func TestBlindKeyframeEndsTheGapOfANewAddress(t *testing.T) {
	runSatelliteSession(t, func(sim *simulator, s *session) {
		changeAddress(sim, s.field)
		changedAt := sim.Now()
		// The frames in flight still arrive.
		sim.RunFor(2 * satelliteDelay)
		pictureCount := len(s.pictures)
		sim.RunUntil(5*time.Second, func() bool { return len(s.pictures) > pictureCount })
		assert.Less(t, sim.Now()-changedAt, 3*satelliteDelay+450*time.Millisecond)
	})
}
