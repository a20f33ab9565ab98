package dataplane_test

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/galewright/galewright/internal/wire"
)

var seedCount = flag.Uint64("seeds", 30, "number of seeds for TestTransfersSurviveRandomFaults")

func TestTransfersSurviveRandomFaults(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runRandomFaults(newSimulation(t, seed))
		})
	}
}

func runRandomFaults(s *simulation) {
	session := s.newSession(s.drawRoute())
	senders := map[wire.TransferID]*peer{}
	for range 40 {
		peer := session.listPeers()[s.random.IntN(2)]
		if s.random.IntN(4) == 0 {
			size, chunkSize := s.random.IntN(3_000_000), scaledChunkSize
			if s.random.IntN(2) == 0 {
				size, chunkSize = size>>(2+s.random.IntN(20)), wire.ChunkSize
			}
			senders[session.sendFile(peer, size, chunkSize)] = peer
		} else {
			session.injectRandomFault(peer)
		}
		s.advanceTime(s.drawDuration(3 * time.Second >> s.random.IntN(6)))
	}
	session.clearFaults()
	for id := range wire.TransferID(session.fileCount) {
		session.waitForIdenticalFile(senders[id+1], id+1, 20*time.Minute)
	}
	if count := session.field.resentSavedCount + session.expert.resentSavedCount; count > 0 {
		s.Errorf("%d segments of saved chunks were sent", count)
	}
}

func (s *simulation) drawRoute() route {
	return s.newRoute(linkConfig{
		capacity: 500 * kbps << s.random.IntN(7), queueSize: 20_000 << s.random.IntN(5),
		delay: s.drawDuration(300 * time.Millisecond), jitter: s.drawDuration(40 * time.Millisecond),
		lossRatio: 0.3 * s.random.Float64() * s.random.Float64(), lossBurst: 1 + 3*s.random.Float64(),
		reorderRatio: 0.1 * s.random.Float64(), duplicateRatio: 0.1 * s.random.Float64(), reorderDelay: s.drawDuration(400 * time.Millisecond),
	})
}

func (s *session) injectRandomFault(peer *peer) {
	switch s.random.IntN(10) {
	case 0:
		peer.setDiskFull(false)
		s.crashPeer(peer)
	case 1:
		s.advanceEpoch()
	case 2:
		s.switchRoute(s.drawRoute())
	case 3:
		peer.selectPath()
	case 4:
		peer.getLink(wire.PathID(len(s.routes))).down = true
	case 5:
		s.registryDown = true
	case 6:
		peer.diskDelay = s.drawDuration(time.Second >> s.random.IntN(8))
		peer.setDiskFull(s.random.IntN(2) == 0)
	case 7:
		s.setIntent([]uint64{uint64(s.random.IntN(s.fileCount + 1))}, nil)
	default:
		s.clearFaults()
	}
}

func (s *session) clearFaults() {
	s.registryDown = false
	s.getRoute().setDown(false)
	for _, peer := range s.listPeers() {
		peer.setDiskFull(false)
	}
	s.setIntent(nil, nil)
}
