package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/galewright/galewright/internal/peer/engine/dataplane/packet"
	"github.com/galewright/galewright/internal/wire"
)

// The promised deadlines, from the start of a fault.
const (
	recoveryStartDeadline = 2 * time.Second
	degradedDeadline      = 15 * time.Second
)

// runCellularSession runs script on a healthy call with the round trip of the acceptance tests, at several phases.
func runCellularSession(t *testing.T, script func(sim *simulator, s *session)) {
	for phase := range time.Duration(4) {
		runConfiguredSession(t, newSessionConfig(25*time.Millisecond, 5*time.Millisecond), func(sim *simulator, s *session) {
			sim.RunFor(2*joinDuration + phase*530*time.Millisecond)
			script(sim, s)
		})
	}
}

func (s *session) getServerStatus() wire.Status {
	s.simulator.cluster.inspectSessions()
	return s.detail.GetSummary().GetStatus()
}

func (s *session) checkStatuses(t *testing.T, expected wire.Status) {
	for _, p := range s.listPeers() {
		assert.Equal(t, expected, p.getNewestInstance().status.Status, p.name)
	}
}

// dropRecords loses the datagrams of p that have a record of one of kinds.
func (p *peer) dropRecords(kinds ...packet.Kind) (undo func()) {
	p.corruptDatagram = func(encoded []byte) []byte {
		for _, kind := range parseDatagramParts(encoded).kinds {
			if slices.Contains(kinds, kind) {
				return nil
			}
		}
		return encoded
	}
	return func() { p.corruptDatagram = nil }
}

func TestDeadlinesHold(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		injectFault func(sim *simulator, s *session) (undo func())
		// reason is expected at both peers within recoveryStartDeadline, unless it is NO_REASON.
		reason wire.Reason
	}{
		"blackout": {func(_ *simulator, s *session) func() {
			return s.field.impairLinks(bothDirections, blackout)
		}, wire.Reason_NO_REASON},
		"video is dropped": {func(_ *simulator, s *session) func() {
			return s.field.dropRecords(packet.KindFragment, packet.KindParity, packet.KindStreamFragment, packet.KindPiece)
		}, wire.Reason_VIDEO_STALLED},
		"only small datagrams pass": {func(_ *simulator, s *session) func() {
			return s.field.impairLinks(uplinkOnly, impairment{Traffic: directTraffic | relayTraffic, MaxPacketSize: 200})
		}, wire.Reason_NO_REASON},
		"decoder blocks beside a file": {func(sim *simulator, s *session) func() {
			s.field.getNewestInstance().sendFile(100 * chunkSize)
			return setTemporarily(sim, s.expert.name, &s.expert.isDecoderBlocked, true, false)
		}, wire.Reason_DECODER_STALLED},
		"decoder fails beside a file": {func(sim *simulator, s *session) func() {
			s.field.getNewestInstance().sendFile(100 * chunkSize)
			return failMedia(sim, s.expert)
		}, wire.Reason_NO_REASON},
		"file is dropped beside video": {func(sim *simulator, s *session) func() {
			s.field.getNewestInstance().sendFile(100 * chunkSize)
			sim.RunFor(2 * time.Second)
			return s.field.dropRecords(packet.KindSegment, packet.KindPiece)
		}, wire.Reason_FILE_STALLED},
		"paths fail on their first frame": {func(sim *simulator, s *session) func() {
			return setTemporarily(sim, s.field.name, &s.field.failsPaths, true, false)
		}, wire.Reason_NO_REASON},
		"camera hangs": {func(sim *simulator, s *session) func() {
			return setTemporarily(sim, s.field.name, &s.field.isCameraHung, true, false)
		}, wire.Reason_CAPTURE_FROZEN},
		"pictures wait before the encoder": {func(sim *simulator, s *session) func() {
			return setTemporarily(sim, s.field.name, &s.field.captureDelay, 1200*time.Millisecond, 0)
		}, wire.Reason_VIDEO_LATE},
	} {
		t.Run(name, func(t *testing.T) {
			runCellularSession(t, func(sim *simulator, s *session) {
				defer test.injectFault(sim, s)()
				faultAt := sim.Now()
				sim.RunFor(recoveryStartDeadline)
				s.checkStatuses(t, wire.Status_RECOVERING)
				assert.Equal(t, wire.Outcome_OPEN, sim.cluster.readSession(s.id).Grant.Outcome)
				for _, p := range s.listPeers() {
					if test.reason != wire.Reason_NO_REASON {
						assert.Equal(t, test.reason, p.getNewestInstance().status.Reason, p.name)
					}
				}
				assert.Equal(t, wire.Status_RECOVERING, s.getServerStatus())
				sim.RunFor(faultAt + degradedDeadline - sim.Now())
				s.checkStatuses(t, wire.Status_DEGRADED)
				assert.Equal(t, wire.Status_DEGRADED, s.getServerStatus())
			})
		})
	}
}

func TestMissingAudioIsReportedWithinTheDeadline(t *testing.T) {
	runCellularSession(t, func(sim *simulator, s *session) {
		field, expert := s.field.getNewestInstance(), s.expert.getNewestInstance()
		for range 50 {
			sim.RunFor(20 * time.Millisecond)
			expert.expectedAudioCount++
			field.handleEvent(func(now time.Duration) {
				field.engine.SendAudio(now, wire.AudioPacket{CapturedAt: now, Payload: []byte{0}}, now)
			})
		}
		sim.RunFor(recoveryStartDeadline)
		assert.Equal(t, wire.Reason_AUDIO_STALLED, field.status.Reason)
		assert.Equal(t, wire.Reason_AUDIO_STALLED, expert.status.Reason)
		field.applyAction(choiceKey{setting: wire.Setting_MUTE}, true)
	})
}

func TestServerHealthEndsExactlyWithLease(t *testing.T) {
	runCellularSession(t, func(sim *simulator, s *session) {
		for _, p := range s.listPeers() {
			p.crashDevice(true)
			defer p.startInstance()
		}
		// A report that is in flight renews the lease after the crash.
		sim.RunFor(wire.HealthLease + 250*time.Millisecond)
		assert.Equal(t, wire.Status_RECOVERING, s.getServerStatus())
	})
}
