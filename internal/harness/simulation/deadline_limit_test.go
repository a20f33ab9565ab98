package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/galewright/galewright/internal/harness/knownissue"
	"github.com/galewright/galewright/internal/peer/engine/dataplane/packet"
	"github.com/galewright/galewright/internal/wire"
)

func TestFileStallOverTwoSatelliteHopsIsNoticedWithinTheDeadline(t *testing.T) {
	const delay = 330 * time.Millisecond
	chosen := newSessionConfig(delay, delay)
	chosen.isVideoDisabled = true
	runConfiguredSession(t, chosen, func(sim *simulator, s *session) {
		sim.RunFor(30 * time.Second)
		sender := s.field.getNewestInstance()
		sender.sendFile(30 * chunkSize)
		sim.RunFor(10 * time.Second)
		defer s.field.dropRecords(packet.KindSegment, packet.KindPiece)()
		sim.RunFor(4*delay + 300*time.Millisecond + recoveryStartDeadline)
		assert.Equal(t, wire.Status_RECOVERING, sender.status.Status, "2 s after the last acknowledgement")
	})
}

func TestServerHealthEndsWithinALeaseOfTheLastPicture(t *testing.T) {
	knownissue.ExpectFailure(t, "one lease after the last picture")
	runCellularSession(t, func(sim *simulator, s *session) {
		const noticeDelay = 950 * time.Millisecond
		defer failMedia(sim, s.field)()
		sim.RunFor(noticeDelay)
		for _, p := range s.listPeers() {
			defer p.impairLinks(bothDirections, blackout)()
		}
		sim.RunFor(wire.HealthLease + 250*time.Millisecond - noticeDelay)
		assert.NotEqual(t, wire.Status_HEALTHY, s.getServerStatus(), "one lease after the last picture")
	})
}
