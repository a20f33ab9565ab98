package dataplane_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// measureFallToNarrowLink returns the percentage of timely speech after a fast link has fallen to 64 kbit/s.
func measureFallToNarrowLink(s *simulation) float64 {
	link := s.newUplink(buildLink(10*mbps, 60*ms, 0))
	session := s.newSession(link)
	session.startCamera()
	session.startMicrophones()
	s.RunFor(8 * time.Second)
	link.changeBoth(func(p *properties) { p.Rate, p.QueueBytes = 64*kbps, 4000 })
	s.RunFor(10 * time.Second)
	start := s.Now()
	s.RunFor(40 * time.Second)
	return session.getTimelySpeechPercent(start)
}

// A flow that keeps the link rate from before the fall takes its own queue for that of another flow, and competes with it.
func TestSpeechStaysTimelyAfterAFallToANarrowLink(t *testing.T) {
	t.Parallel()
	var percents []float64
	for seed := range uint64(40) {
		percents = append(percents, measureFallToNarrowLink(newSimulation(t, seed)))
	}
	require.Greater(t, computeMean(percents), 95.0, "by seed: %.0f", percents)
}
