package dataplane_test

import (
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/linkmodel"
	"github.com/galewright/galewright/internal/peer/engine/dataplane/packet"
)

// headerKind selects the numbers of a packet's header instead of those of a record.
const headerKind packet.Kind = 0

var corruptedKinds = []packet.Kind{
	headerKind, packet.KindReport, packet.KindStatus, packet.KindFragment, packet.KindParity,
}

// replaceNumber adds difference to the uvarint at fieldIndex of body. It returns nil if there is none.
func replaceNumber(body []byte, fieldIndex int, difference int64) []byte {
	for offset := 0; ; fieldIndex-- {
		value, length := binary.Uvarint(body[offset:])
		if length <= 0 {
			return nil
		}
		if fieldIndex == 0 {
			changed := binary.AppendUvarint(nil, uint64(max(int64(value)+difference, 0)))
			return slices.Concat(body[:offset], changed, body[offset+length:])
		}
		offset += length
	}
}

// corruptNumber applies replaceNumber to the first record of kind in a packet. It returns nil if there is none.
func corruptNumber(body []byte, kind packet.Kind, fieldIndex int, difference int64) []byte {
	header, records, err := packet.ParseHeader(body)
	if kind == headerKind && header.Mode != packet.Unreported {
		return replaceNumber(body, fieldIndex%2, difference)
	}
	for prefix := header.AppendTo(nil); err == nil && len(records) > 0; {
		var found packet.Kind
		if found, body, records, err = packet.ParseRecord(records); found != kind {
			prefix = packet.AppendRecord(prefix, found, body)
		} else if body = replaceNumber(body, fieldIndex, difference); body != nil {
			return append(packet.AppendRecord(prefix, kind, body), records...)
		}
	}
	return nil
}

// requireRecoveryFromCorruption changes one number of one packet in a call with a file. No epoch changes afterwards.
func requireRecoveryFromCorruption(t *testing.T, kind packet.Kind, fieldIndex int, difference int64) {
	t.Helper()
	s := newSimulation(t, 1)
	session := s.startUpload(s.newUplink(buildLink(2*mbps, 280*ms, 0.002)))
	camera, isCorrupted := session.startCamera(), false
	s.RunFor(3 * time.Second)
	session.hasCorruption = true
	sender := session.field
	if kind == packet.KindReport || kind == packet.KindStatus {
		sender = session.expert
	}
	sender.corruptPacket = func(body []byte) []byte {
		if corrupted := corruptNumber(body, kind, fieldIndex, difference); corrupted != nil && !isCorrupted {
			isCorrupted = true
			return corrupted
		}
		return body
	}
	s.RunFor(4 * time.Second)
	start, fileSize := s.Now(), session.getReceivedSize()
	s.RunFor(3 * time.Second)
	video, fileRate := camera.summarizeSince(start), computeRate(session.getReceivedSize()-fileSize, s.Now()-start)
	if video.freshPercent < 90 || fileRate < 100_000 || session.field.getDelivery().Route.Path != 1 {
		t.Errorf("number %d of kind %d changed by %d: %.0f%% fresh frames and %.0f bit/s of file data on path %d",
			fieldIndex, kind, difference, video.freshPercent, fileRate, session.field.getDelivery().Route.Path)
	}
}

func TestOneWrongNumberDoesNoLastingDamage(t *testing.T) {
	t.Parallel()
	fieldCounts := []int{2, 10, 4, 3, 3}
	for index, kind := range corruptedKinds {
		for fieldIndex := range fieldCounts[index] {
			t.Run(fmt.Sprintf("kind %d field %d", kind, fieldIndex), func(t *testing.T) {
				t.Parallel()
				for _, difference := range []int64{-1 << 42, -1, 1, 2, 100, 8190, 20_000, 1 << 32, 1<<42 - 1<<26} {
					requireRecoveryFromCorruption(t, kind, fieldIndex, difference)
				}
			})
		}
	}
}

func FuzzWrongNumber(f *testing.F) {
	f.Add(uint8(3), uint8(0), int64(16_400))
	f.Fuzz(func(t *testing.T, kindIndex, fieldIndex uint8, difference int64) {
		kind := corruptedKinds[int(kindIndex)%len(corruptedKinds)]
		requireRecoveryFromCorruption(t, kind, int(fieldIndex%16), difference%(1<<43))
	})
}

func TestRejoinCuresAnyPositionOfTheVideoReceiver(t *testing.T) {
	s := newSimulation(t, 1)
	session := s.newSession(s.newUplink(buildLink(2*mbps, 100*ms, 0)))
	camera := session.startCamera()
	session.hasCorruption = true
	session.field.corruptPacket = func(body []byte) []byte {
		if corrupted := corruptNumber(body, packet.KindFragment, 0, 10_000); corrupted != nil {
			return corrupted
		}
		return body
	}
	s.RunFor(3 * time.Second)
	session.field.corruptPacket = nil
	session.advanceEpoch()
	for _, peer := range session.listPeers() {
		peer.plane.Rejoin(peer.getTime())
	}
	s.RunFor(2 * time.Second)
	require.Less(t, camera.summarizeSince(3*time.Second).longestGap, 400*ms)
}

func TestReadingStatisticsChangesNothing(t *testing.T) {
	runFailover := func(seed uint64, readsStatistics bool) []freshFrame {
		s := newSimulation(t, seed)
		session := s.startUpload(s.newUplink(leoLink), s.newUplink(cellularLink))
		camera := session.startCamera()
		s.ScheduleEvery(7*ms, func() {
			for _, peer := range session.listPeers() {
				if readsStatistics {
					peer.getStatistics()
					peer.getDelivery()
				}
			}
		})
		s.RunFor(5 * time.Second)
		session.uplinks[0].setBlocked(linkmodel.AllClasses)
		s.RunFor(6 * time.Second)
		return camera.fresh
	}
	for seed := range uint64(5) {
		require.Equal(t, runFailover(seed, false), runFailover(seed, true), "seed %d", seed)
	}
}
