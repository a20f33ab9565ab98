package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/galewright/galewright/internal/peer/engine/dataplane/packet"
	"github.com/galewright/galewright/internal/wire"
)

// summarizePictures returns the longest time without a new picture from start until now, and the number of thumbnails.
func (s *session) summarizePictures(start time.Duration) (longestGap time.Duration, thumbnailCount int) {
	previousAt := start
	for _, picture := range slices.Concat(s.pictures, []decodedPicture{{decodedAt: s.simulator.Now()}}) {
		if picture.decodedAt < start || picture.isRepeated {
			continue
		}
		longestGap, previousAt = max(longestGap, picture.decodedAt-previousAt), picture.decodedAt
		if picture.isThumbnail {
			thumbnailCount++
		}
	}
	return longestGap, thumbnailCount
}

func (p *peer) dropMainEncoding() (undo func()) {
	return p.dropRecords(packet.KindFragment, packet.KindParity, packet.KindPiece)
}

func TestThumbnailsBridgeAnOutageOfTheDownlink(t *testing.T) {
	runCellularSession(t, func(sim *simulator, s *session) {
		expert := s.expert.getNewestInstance()
		s.field.getNewestInstance().sendFile(100 * chunkSize)
		sim.RunFor(2 * time.Second)
		_, thumbnailCount := s.summarizePictures(0)
		assert.Zero(t, thumbnailCount, "on a working link")

		faultAt, endOutage := sim.Now(), s.field.impairLinks(downlinkOnly, blackout)
		sim.RunFor(6 * time.Second)
		assert.True(t, expert.status.Thumbnail)
		endOutage()
		sim.RunFor(3 * time.Second)
		longestGap, _ := s.summarizePictures(faultAt)
		assert.Less(t, longestGap, 700*time.Millisecond)
		assert.False(t, expert.status.Thumbnail)
		s.checkStatuses(t, wire.Status_HEALTHY)
	})
}

func TestBothUsersLearnOfThumbnailsAndTheLadderFollowsThem(t *testing.T) {
	runSession(t, func(sim *simulator, s *session) {
		sim.RunFor(2 * joinDuration)
		defer s.field.dropMainEncoding()()
		sim.RunFor(5 * time.Second)
		for _, p := range s.listPeers() {
			assert.True(t, p.getNewestInstance().status.Thumbnail, p.name)
		}
		expert := s.expert.getNewestInstance()
		assert.True(t, sim.RunUntil(40*time.Second, func() bool { return expert.grant.Step == wire.Step_PATH_RESTART }))
	})
}

func TestThumbnailsOfAHungCameraAreNoEvidence(t *testing.T) {
	runCellularSession(t, func(sim *simulator, s *session) {
		defer s.field.dropMainEncoding()()
		sim.RunFor(3 * time.Second)
		defer setTemporarily(sim, s.field.name, &s.field.isCameraHung, true, false)()
		sim.RunFor(recoveryStartDeadline)
		s.checkStatuses(t, wire.Status_RECOVERING)
	})
}

func TestLateThumbnailsAreNoEvidence(t *testing.T) {
	runCellularSession(t, func(sim *simulator, s *session) {
		defer s.field.dropMainEncoding()()
		defer setTemporarily(sim, s.field.name, &s.field.captureDelay, 1200*time.Millisecond, 0)()
		sim.RunFor(5 * time.Second)
		status := s.expert.getNewestInstance().status
		assert.True(t, status.Thumbnail)
		assert.Equal(t, wire.Reason_VIDEO_LATE, status.Reason)
	})
}

func TestNoThumbnailShowsAPause(t *testing.T) {
	for _, role := range []wire.Role{wire.Role_FIELD, wire.Role_EXPERT} {
		runCellularSession(t, func(sim *simulator, s *session) {
			s.field.encodeDelay = 300 * time.Millisecond
			defer s.field.dropMainEncoding()()
			sim.RunFor(2 * time.Second)
			user, pause := s.field.getNewestInstance(), choiceKey{setting: wire.Setting_PAUSE_VIDEO}
			if role == wire.Role_EXPERT {
				user = s.expert.getNewestInstance()
			}
			user.applyAction(pause, true)
			pausedAt := sim.Now()
			sim.runFault(time.Second, s.field.impairLinks(downlinkOnly, blackout))
			user.applyAction(pause, false)
			resumedAt := sim.Now()
			sim.RunFor(3 * time.Second)
			for _, picture := range s.pictures {
				assert.False(t, picture.takenAt > pausedAt && picture.takenAt < resumedAt, "taken at %v", picture.takenAt)
			}
			_, thumbnailCount := s.summarizePictures(resumedAt)
			assert.Positive(t, thumbnailCount)
		})
	}
}

func TestPeerWithoutAThumbnailDecoderGetsNone(t *testing.T) {
	runSession(t, func(sim *simulator, s *session) {
		s.expert.corruptDatagram = func(encoded []byte) []byte {
			parts := parseDatagramParts(encoded)
			if parts.control != nil {
				parts.control.Features &^= uint32(wire.FeatureThumbnail)
			}
			return parts.encode()
		}
		sim.RunFor(2 * joinDuration)
		faultAt := sim.Now()
		sim.runFault(4*time.Second, s.field.impairLinks(downlinkOnly, blackout))
		longestGap, thumbnailCount := s.summarizePictures(faultAt)
		assert.Zero(t, thumbnailCount)
		assert.Greater(t, longestGap, time.Second)
	})
}

// A VP8 decoder reports no error for a missing reference, so its corrupt picture would count as evidence.
func TestNoThumbnailDependsOnARefusedOne(t *testing.T) {
	runSession(t, func(sim *simulator, s *session) {
		sim.RunFor(2 * joinDuration)
		defer s.field.dropMainEncoding()()
		field, faultAt := s.field.getNewestInstance(), sim.Now()
		for range 8 {
			sim.RunFor(1730 * time.Millisecond)
			field.scheduleEvent(0, func(now time.Duration) {
				header := wire.FrameHeader{StreamID: wire.StreamID{Encoding: wire.EncodingThumbnail}, CapturedAt: now}
				oversized := field.buildFrame(header, 0, framePayload{CapturedAt: sim.Now()})
				oversized.Payload = make([]byte, wire.MaxThumbnailSize+1)
				assert.False(t, field.engine.HandleEncodedFrame(now, oversized))
			})
		}
		_, thumbnailCount := s.summarizePictures(faultAt)
		assert.Greater(t, thumbnailCount, 15)
		assert.Zero(t, s.expert.undecodableThumbnailCount)
	})
}

func TestPictureNeverGoesBackBehindAThumbnail(t *testing.T) {
	runCellularSession(t, func(sim *simulator, s *session) {
		sim.runFault(50*time.Second, s.field.impairLinks(uplinkOnly, impairment{Traffic: allTraffic, Rate: 20_000}))
		for index, picture := range s.pictures[1:] {
			assert.GreaterOrEqual(t, picture.takenAt, s.pictures[index].takenAt, "shown at %v", picture.decodedAt)
		}
	})
}

func TestLadderClimbsWhileThumbnailsAreNotDecoded(t *testing.T) {
	runSession(t, func(sim *simulator, s *session) {
		sim.RunFor(2 * joinDuration)
		defer s.field.dropMainEncoding()()
		defer setTemporarily(sim, s.expert.name, &s.expert.isDecoderBlocked, true, false)()
		expert := s.expert.getNewestInstance()
		assert.True(t, sim.RunUntil(degradedDeadline, func() bool { return expert.grant.Step == wire.Step_PATH_RESTART }))
	})
}

func TestThumbnailsReturnAfterAWrongFragmentIndex(t *testing.T) {
	runSession(t, func(sim *simulator, s *session) {
		sim.RunFor(2 * joinDuration)
		s.field.corruptDatagram = func(encoded []byte) []byte {
			parts := parseDatagramParts(encoded)
			for index, kind := range parts.kinds {
				if kind == packet.KindStreamFragment {
					reader := packet.Reader{Rest: parts.records[index]}
					streamID, fragmentIndex := reader.ReadNumber(), reader.ReadNumber()
					parts.records[index] = append(packet.AppendNumbers(nil, streamID, fragmentIndex+1000), reader.Rest...)
				}
			}
			return parts.encode()
		}
		sim.runFault(2*time.Second, s.field.impairLinks(downlinkOnly, blackout))
		s.field.corruptDatagram = nil
		sim.RunFor(10 * time.Second)
		faultAt := sim.Now()
		sim.runFault(4*time.Second, s.field.impairLinks(downlinkOnly, blackout))
		_, thumbnailCount := s.summarizePictures(faultAt)
		assert.Greater(t, thumbnailCount, 5)
	})
}

func TestStatusNeverHidesThatOnlyThumbnailsArrive(t *testing.T) {
	runSession(t, func(sim *simulator, s *session) {
		sim.RunFor(2 * joinDuration)
		defer s.field.dropMainEncoding()()
		sim.RunFor(2 * time.Second)
		start := sim.Now()
		assert.False(t, sim.RunUntil(25*time.Second, func() bool {
			return !s.field.getNewestInstance().status.Thumbnail || !s.expert.getNewestInstance().status.Thumbnail
		}))
		_, thumbnailCount := s.summarizePictures(start)
		assert.Greater(t, thumbnailCount, 25)
	})
}
