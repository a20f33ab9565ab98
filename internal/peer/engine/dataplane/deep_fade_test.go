package dataplane_test

import (
	"testing"
	"time"
)

// measureDeepFade runs a call on an irregular link whose reports pause for 4 s.
func measureDeepFade(s *simulation, limitsDeepFades bool) metrics {
	s.allowsThumbnail, s.limitsDeepFades = true, limitsDeepFades
	used := s.newUplink(buildLink(2*mbps, 80*ms, 0))
	downRate := used.down.GetProperties().Rate
	used.up.ChangeProperties(func(p *properties) { p.QueueBytes = 200_000 })
	injectPauses(s, used)
	camera := s.newSession(used).startCamera()
	camera.hasThumbnails = true
	s.RunFor(20 * time.Second)
	used.down.ChangeProperties(func(p *properties) { p.Rate = 0 })
	s.RunFor(4 * time.Second)
	used.down.ChangeProperties(func(p *properties) { p.Rate = downRate })
	start := s.Now()
	s.RunFor(1800 * ms)
	resumed := camera.summarizeSince(start)
	s.RunFor(3 * time.Second)
	start = s.Now()
	s.RunFor(3 * time.Second)
	return metrics{"resumed-kbps": resumed.kbps, "%fresh": resumed.freshPercent, "later-kbps": camera.summarizeSince(start).kbps}
}

func TestFramesStaySmallJustAfterADeepFade(t *testing.T) {
	requireBounds(t, func(s *simulation) metrics { return measureDeepFade(s, true) },
		metrics{"%fresh": 30, "later-kbps": 400}, metrics{"resumed-kbps": 100})
	requireBounds(t, func(s *simulation) metrics { return measureDeepFade(s, false) }, metrics{"resumed-kbps": 150}, nil)
}
