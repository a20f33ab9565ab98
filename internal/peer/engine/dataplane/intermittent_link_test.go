package dataplane_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/linkmodel"
	"github.com/galewright/galewright/internal/harness/loadtest/trace"
)

func TestFileWithoutMediaResumesDirectlyAfterAnOutage(t *testing.T) {
	for seed := range uint64(4) {
		s := newSimulation(t, seed)
		used := s.newUplink(buildLink(2*mbps, 600*ms, 0))
		upload := s.startUpload(used)
		s.RunFor(5 * time.Second)
		used.setBlocked(linkmodel.AllClasses)
		s.RunFor(3*time.Second + s.DrawDuration(time.Second))
		used.setBlocked(0)
		sentCount := upload.field.segmentCount
		s.RunFor(500 * ms)
		require.Greater(t, upload.field.segmentCount, sentCount, "seed %d", seed)
	}
}

func TestPausesOfALinkAreNotOtherFlows(t *testing.T) {
	s := newSimulation(t, 1)
	var lines strings.Builder
	for instant := time.Duration(0); instant < time.Minute; {
		interval := 2*ms + s.DrawDuration(s.DrawDuration(24*ms))
		for endsAt := instant + 2*time.Second; instant < endsAt; instant += interval {
			if s.Random.IntN(25) == 0 {
				instant += s.DrawDuration(200 * ms)
			}
			fmt.Fprintln(&lines, instant.Milliseconds())
		}
	}
	recorded, err := trace.Parse(strings.NewReader(lines.String()))
	require.NoError(t, err)
	require.Greater(t, measureRecorded(cellularLink, recorded)(s)["%goodput"], 80.0)
}

// measureRepeatedFades returns the video of a call with a file, on an irregular link that fades to a tenth every 15 s.
func measureRepeatedFades(s *simulation) metrics {
	var lines strings.Builder
	for instant := time.Duration(0); instant < 15*time.Second; instant += s.DrawDuration(3 * ms) {
		if instant > 12*time.Second {
			instant += 15 * ms
		} else if s.Random.IntN(400) == 0 {
			instant += 60 * ms
		}
		fmt.Fprintln(&lines, instant.Milliseconds())
	}
	recorded, err := trace.Parse(strings.NewReader(lines.String()))
	s.requireNoError(err)
	upload := s.startUpload(s.newUplink(properties{Trace: recorded, QueueBytes: 1_000_000, Delay: 30 * ms}))
	upload.startCamera()
	s.RunFor(20 * time.Second)
	return s.measureCalls([]*session{upload}, func() { s.RunFor(45 * time.Second) })
}

func TestFileLeavesRoomForVideoOnALinkThatHasFaded(t *testing.T) {
	requireBounds(t, measureRepeatedFades, nil, metrics{"stall-s": 0})
}

func TestThumbnailMovesWhileOnlyTheDownlinkPauses(t *testing.T) {
	requireBounds(t, func(s *simulation) metrics {
		s.allowsThumbnail = true
		used := s.newUplink(buildLink(2*mbps, 80*ms, 0))
		used.up.ChangeProperties(func(p *properties) { p.QueueBytes = 200_000 })
		injectPauses(s, used)
		camera := s.newSession(used).startCamera()
		s.RunFor(10 * time.Second)
		used.down.ChangeProperties(func(p *properties) { p.Rate = 0 })
		s.RunFor(6 * time.Second)
		return metrics{"gap-s": camera.summarizeSince(10 * time.Second).longestGap.Seconds()}
	}, nil, metrics{"gap-s": 1})
}

// startCallWithQueuedReports returns a call on a fading link whose reports take 1.5 s longer than before.
func startCallWithQueuedReports(s *simulation) *session {
	s.minBitrate = 80 * kbps
	used := s.newUplink(buildLink(2*mbps, 80*ms, 0))
	used.up.ChangeProperties(func(p *properties) { p.QueueBytes = 200_000 })
	injectPauses(s, used)
	session := s.newSession(used)
	session.startCamera()
	s.RunFor(20 * time.Second)
	for range 15 {
		used.down.ChangeProperties(func(p *properties) { p.Delay += 100 * ms })
		s.RunFor(200 * ms)
	}
	return session
}

func TestVideoKeepsMovingWhileOnlyItsReportsQueueOnAFadingLink(t *testing.T) {
	requireBounds(t, func(s *simulation) metrics {
		camera := startCallWithQueuedReports(s).camera
		start := s.Now()
		s.RunFor(4 * time.Second)
		return metrics{"%fresh": camera.summarizeSince(start).freshPercent}
	}, metrics{"%fresh": 50}, nil)
}

// Frames of one packet show no gap inside a burst.
func TestLinkThatHasHeldPacketsFadesForACallWithSmallFrames(t *testing.T) {
	for _, workingTime := range []time.Duration{2 * time.Second, 10 * time.Second} {
		s := newSimulation(t, 1)
		s.minBitrate, s.maxBitrate = 80*kbps, 100*kbps
		used := s.newUplink(properties{Rate: 4 * mbps, QueueBytes: 200_000, Delay: 30 * ms})
		session := s.newSession(used)
		session.startCamera()
		s.RunFor(workingTime)
		require.False(t, session.field.getDelivery().IsFading)
		used.down.ChangeProperties(func(p *properties) { p.Rate = 0 })
		s.RunFor(time.Second)
		used.down.ChangeProperties(func(p *properties) { p.Rate = 4 * mbps })
		s.RunFor(time.Second)
		require.True(t, session.field.getDelivery().IsFading, "after %v", workingTime)
	}
}

// Only a report would show that the expert has rejected the frames of the old epoch.
func TestLateEpochResendsFramesWhileReportsQueueOnAFadingLink(t *testing.T) {
	requireBounds(t, func(s *simulation) metrics {
		session := startCallWithQueuedReports(s)
		s.RunFor(2 * time.Second)
		start, epoch := s.Now(), session.field.epoch+1
		session.expert.adoptEpoch(epoch)
		s.RunFor(200 * ms)
		session.field.adoptEpoch(epoch)
		s.RunFor(3 * time.Second)
		return metrics{"gap-s": session.camera.summarizeSince(start).longestGap.Seconds()}
	}, nil, metrics{"gap-s": 1})
}
