package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/galewright/galewright/internal/peer/engine/dataplane/packet"
	"github.com/galewright/galewright/internal/wire"
)

// A file resumes two round trips after the video. These outages let its stall timeout expire between the two.
func TestOneOutageOfVideoAndFileOpensOneAttempt(t *testing.T) {
	for _, test := range []struct {
		sender             wire.Role
		delay, minDuration time.Duration
	}{
		{wire.Role_FIELD, 25 * time.Millisecond, 1520 * time.Millisecond},
		{wire.Role_FIELD, 100 * time.Millisecond, 1200 * time.Millisecond},
		{wire.Role_FIELD, 300 * time.Millisecond, 840 * time.Millisecond},
		{wire.Role_EXPERT, 100 * time.Millisecond, 1480 * time.Millisecond},
	} {
		for index := range time.Duration(5) {
			duration := test.minDuration + index*40*time.Millisecond
			t.Run(fmt.Sprintf("%v/%v/%v", test.sender, test.delay, duration), func(t *testing.T) {
				t.Parallel()
				runConfiguredSession(t, newSessionConfig(test.delay, 5*time.Millisecond), func(sim *simulator, s *session) {
					sim.RunFor(2 * joinDuration)
					sender := map[wire.Role]*peer{wire.Role_FIELD: s.field, wire.Role_EXPERT: s.expert}[test.sender]
					sender.getNewestInstance().sendFile(maxChunkCount * chunkSize)
					sim.RunFor(2 * time.Second)
					epoch := sim.cluster.readSession(s.id).Grant.Epoch
					interruptField(s, duration)
					sim.RunFor(6 * time.Second)
					assert.LessOrEqual(t, sim.cluster.readSession(s.id).Grant.Epoch, epoch+1)
					s.checkStatuses(t, wire.Status_HEALTHY)
				})
			})
		}
	}
}

func TestFileThatStaysStalledAfterAnOutageGetsItsOwnAttempt(t *testing.T) {
	runCellularSession(t, func(sim *simulator, s *session) {
		s.field.getNewestInstance().sendFile(maxChunkCount * chunkSize)
		sim.RunFor(2 * time.Second)
		interruptField(s, 1300*time.Millisecond)
		defer s.field.dropRecords(packet.KindSegment, packet.KindPiece)()
		for range 20 {
			sim.RunFor(100 * time.Millisecond)
			assert.Equal(t, wire.Status_RECOVERING, s.expert.getNewestInstance().status.Status)
		}
		grant := sim.cluster.readSession(s.id).Grant
		assert.Equal(t, wire.Outcome_OPEN, grant.Outcome)
		assert.Equal(t, wire.Reason_FILE_STALLED, grant.Reason)
	})
}
