package dataplane_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/galewright/galewright/internal/wire"
)

var seedCount = flag.Uint64("seeds", 30, "number of seeds for each test with random faults")

func TestFilesAndVideoSurviveRandomFaults(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runRandomFaults(newSimulation(t, seed))
		})
	}
}

func runRandomFaults(s *simulation) {
	session := s.newSession([]*uplink{s.drawUplink(), s.drawUplink()}[:1+s.Random.IntN(2)]...)
	camera := session.startCamera()
	camera.byteDivisor = 1 + 99*s.Random.IntN(2)
	senders := map[wire.TransferID]*peer{}
	for range 40 {
		peer := session.listPeers()[s.Random.IntN(2)]
		if s.Random.IntN(4) == 0 {
			size, chunkSize := s.Random.IntN(3_000_000), scaledChunkSize
			if s.Random.IntN(2) == 0 {
				size, chunkSize = size>>(2+s.Random.IntN(20)), wire.ChunkSize
			}
			senders[session.sendFile(peer, size, chunkSize)] = peer
		} else {
			session.injectRandomFault(peer)
		}
		s.RunFor(s.DrawDuration(3 * time.Second >> s.Random.IntN(6)))
	}
	session.clearFaults()
	for id := range wire.TransferID(session.fileCount) {
		session.waitForIdenticalFile(senders[id+1], id+1, 20*time.Minute)
	}
	s.RunFor(time.Minute)
	if camera.summarizeSince(s.Now()-30*time.Second).size == 0 {
		s.Error("no fresh frame arrived in the last 30 s")
	}
	if count := session.field.resentSavedCount + session.expert.resentSavedCount; count > 0 {
		s.Errorf("%d segments of saved chunks were sent", count)
	}
}

func (s *simulation) drawUplink() *uplink {
	extraDelay := s.DrawDuration(400 * ms)
	return s.newUplink(properties{
		Rate: 500 * kbps << s.Random.IntN(7), QueueBytes: 20_000 << s.Random.IntN(5),
		Delay: s.DrawDuration(300 * ms), Jitter: s.DrawDuration(40 * ms),
		Loss: 0.3 * s.Random.Float64() * s.Random.Float64(), LossBurst: 1 + 3*s.Random.Float64(),
		Reorder: 0.1 * s.Random.Float64(), Duplicate: 0.1 * s.Random.Float64(),
		DrawExtraDelay: func(*rand.Rand) time.Duration { return extraDelay },
	})
}

func (s *session) injectRandomFault(peer *peer) {
	uplink := s.uplinks[s.Random.IntN(len(s.uplinks))]
	switch s.Random.IntN(13) {
	case 0:
		peer.setDiskFull(false)
		s.crashPeer(peer)
	case 1:
		s.advanceEpoch()
	case 2:
		*uplink = *s.drawUplink()
		s.restartPaths()
	case 3:
		// The other peer learns the epoch from a control, or later from the registry.
		s.epoch++
		peer.adoptEpoch(s.epoch)
		s.Schedule(time.Second, func() { peer.other.adoptEpoch(s.epoch) })
	case 4:
		uplink.up.SetDown(peer == s.field)
		uplink.down.SetDown(peer == s.expert)
	case 5:
		s.registryDown = true
	case 6:
		peer.diskDelay = s.DrawDuration(time.Second >> s.Random.IntN(8))
		peer.setDiskFull(s.Random.IntN(2) == 0)
	case 7:
		s.setIntent([]uint64{uint64(s.Random.IntN(s.fileCount + 1))}, nil)
	case 8:
		uplink.setBlocked(directTraffic)
	case 9:
		uplink.changeBoth(func(p *properties) { p.MTU = 576 + s.Random.IntN(700) })
	default:
		s.clearFaults()
	}
}

func (s *session) clearFaults() {
	s.registryDown = false
	for _, uplink := range s.uplinks {
		uplink.setBlocked(0)
	}
	for _, peer := range s.listPeers() {
		peer.setDiskFull(false)
	}
	s.setIntent(nil, nil)
}
