package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/conversation"
	"github.com/galewright/galewright/internal/harness/linkmodel"
	"github.com/galewright/galewright/internal/wire"
)

// runHandover gives p a new address while its link holds all packets for duration.
func (p *peer) runHandover(duration time.Duration) {
	target := p.uplinks[0]
	target.generation++
	for _, held := range []*link{target.up, target.down} {
		held.ChangeProperties(func(properties *linkmodel.Properties) { properties.Rate = 0 })
		defer held.updateRate()
	}
	// A new address of the interface, unlike one of the NAT, replaces the local routes. Their first checks are held too.
	p.getOtherPeer().uplinks[0].filtersPackets = false
	for _, open := range p.session.paths {
		if open.instance.peer != p || open.isClosed {
			continue
		}
		for _, replaced := range open.routes {
			open.postCallback(func() { open.handler.RouteClosed(replaced.id) })
		}
		open.routes = nil
		open.searchUntilOpen(minSearchInterval)
	}
	p.session.simulator.RunFor(duration)
}

// hasStatus reports whether both peers show expected.
func (s *session) hasStatus(expected wire.Status) bool {
	return s.field.getNewestInstance().status.Status == expected && s.expert.getNewestInstance().status.Status == expected
}

// checkBlackoutDeadlines cuts the field peer's links, and requires both deadlines of both peers.
func (s *session) checkBlackoutDeadlines(t *testing.T) {
	defer s.field.impairLinks(bothDirections, blackout)()
	// The packets that are already under way still arrive.
	s.simulator.RunFor(s.field.uplinks[0].getDelay() + s.expert.uplinks[0].getDelay() + recoveryStartDeadline)
	s.checkStatuses(t, wire.Status_RECOVERING)
	s.simulator.RunFor(degradedDeadline - recoveryStartDeadline)
	s.checkStatuses(t, wire.Status_DEGRADED)
}

func TestHeldPacketsDoNotExtendTheDeadlines(t *testing.T) {
	for _, hasFile := range []bool{false, true} {
		for _, holdDuration := range []time.Duration{3 * time.Second, 12 * time.Second, 25 * time.Second} {
			t.Run(fmt.Sprintf("file %t, hold %v", hasFile, holdDuration), func(t *testing.T) {
				chosen := newSessionConfig(15*time.Millisecond, 5*time.Millisecond)
				chosen.isVideoDisabled = true
				runConfiguredSession(t, chosen, func(sim *simulator, s *session) {
					if sim.RunFor(joinDuration); hasFile {
						s.field.getNewestInstance().sendFile(30 * chunkSize)
					}
					sim.RunFor(2 * time.Second)
					s.field.runHandover(holdDuration)
					require.True(t, sim.RunUntil(10*time.Second, func() bool { return s.hasStatus(wire.Status_HEALTHY) }))
					sim.RunFor(time.Second)
					s.checkBlackoutDeadlines(t)
				})
			})
		}
	}
}

func TestLongRoundTripDoesNotExtendTheDeadlinesOfABlackout(t *testing.T) {
	for _, delay := range []time.Duration{330 * time.Millisecond, 500 * time.Millisecond} {
		chosen := newSessionConfig(delay, delay)
		chosen.isVideoDisabled = true
		runConfiguredSession(t, chosen, func(sim *simulator, s *session) {
			sim.RunFor(30 * time.Second)
			assert.False(t, sim.RunUntil(time.Minute, func() bool { return !s.hasStatus(wire.Status_HEALTHY) }), "a false stall")
			s.checkBlackoutDeadlines(t)
		})
	}
}

func TestSpeechThatAHandoverHeldIsReportedLate(t *testing.T) {
	for phase := range time.Duration(8) {
		chosen := newSessionConfig(150*time.Millisecond, 5*time.Millisecond)
		chosen.speech.Format = conversation.DefaultFormat
		runConfiguredSession(t, chosen, func(sim *simulator, s *session) {
			sim.RunFor(3*joinDuration + phase*270*time.Millisecond)
			listener := s.field.getNewestInstance()
			s.field.runHandover(900 * time.Millisecond)
			var maxAge time.Duration
			heardAt, isReported := listener.speech.newestCapturedAt, false
			sim.RunUntil(3*time.Second, func() bool {
				if listener.speech.newestCapturedAt != heardAt {
					heardAt = listener.speech.newestCapturedAt
					maxAge = max(maxAge, sim.Now()-heardAt)
				}
				isReported = listener.status.AudioReason == wire.Reason_AUDIO_LATE
				return isReported
			})
			assert.True(t, isReported, "speech was %v late", maxAge)
		})
	}
}

func TestResumeDuringABlackoutDoesNotExtendTheDeadlines(t *testing.T) {
	runCellularSession(t, func(sim *simulator, s *session) {
		expert, pause := s.expert.getNewestInstance(), choiceKey{setting: wire.Setting_PAUSE_VIDEO}
		expert.applyAction(pause, true)
		sim.RunFor(3 * time.Second)
		sim.Schedule(1400*time.Millisecond, func() { expert.applyAction(pause, false) })
		s.checkBlackoutDeadlines(t)
	})
}
