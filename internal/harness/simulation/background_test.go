package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/galewright/galewright/internal/wire"
)

func (p *peer) setInBackground(isInBackground bool) {
	i := p.getNewestInstance()
	i.handleEvent(func(now time.Duration) { i.engine.SetInBackground(now, isInBackground) })
}

// checkBackground checks whether each of viewers is healthy, and whether its status has InBackground.
func checkBackground(t *testing.T, viewers []*peer, isHealthy, isInBackground bool) {
	t.Helper()
	for _, viewer := range viewers {
		status := viewer.getNewestInstance().status
		assert.Equal(t, isHealthy, status.Status == wire.Status_HEALTHY, "%s: %+v", viewer.name, status)
		assert.Equal(t, isInBackground, status.InBackground, "%s: %+v", viewer.name, status)
	}
}

type backgroundScript func(t *testing.T, sim *simulator, field *peer, viewers []*peer)

func runDirectAndGroupCall(t *testing.T, script backgroundScript) {
	t.Run("direct", func(t *testing.T) {
		runCellularSession(t, func(sim *simulator, s *session) { script(t, sim, s.field, []*peer{s.expert}) })
	})
	t.Run("SFU", func(t *testing.T) {
		runTrackGroup(t, func(g trackGroup) { script(t, g.simulator, g.devices[0], g.devices[1:]) })
	})
}

func TestSuspendedApplicationIsReportedAsInBackground(t *testing.T) {
	runDirectAndGroupCall(t, func(t *testing.T, sim *simulator, field *peer, viewers []*peer) {
		field.setInBackground(true)
		sim.RunFor(50 * time.Millisecond)
		checkBackground(t, viewers, true, false)
		resume := field.getNewestInstance().suspendInstance(false)
		for range 30 {
			sim.RunFor(3 * time.Second)
			checkBackground(t, viewers, false, true)
		}
		resume()
		field.setInBackground(false)
		sim.RunFor(15 * time.Second)
		checkBackground(t, viewers, true, false)

		defer field.getNewestInstance().suspendInstance(false)()
		sim.RunFor(3 * time.Second)
		checkBackground(t, viewers, false, false)
	})
}

func TestCameraThatStopsInTheBackgroundIsReportedAsInBackground(t *testing.T) {
	runDirectAndGroupCall(t, func(t *testing.T, sim *simulator, field *peer, viewers []*peer) {
		field.setInBackground(true)
		sim.RunFor(20 * time.Second)
		checkBackground(t, viewers, true, false)
		defer setTemporarily(sim, field.name, &field.isCameraHung, true, false)()
		sim.RunFor(3 * time.Second)
		checkBackground(t, viewers, false, true)
		field.setInBackground(false)
		sim.RunFor(2 * time.Second)
		checkBackground(t, viewers, false, false)
	})
}

func TestOutageIsNotAttributedToABackgroundInWhichTheCameraWorks(t *testing.T) {
	runDirectAndGroupCall(t, func(t *testing.T, sim *simulator, field *peer, viewers []*peer) {
		field.setInBackground(true)
		sim.RunFor(12 * time.Second)
		defer field.impairLinks(uplinkOnly, impairment{Traffic: allTraffic, Loss: 1})()
		sim.RunFor(3 * time.Second)
		checkBackground(t, viewers, false, false)
	})
}
