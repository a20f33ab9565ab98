package webrtc

import (
	"bytes"
	"crypto/tls"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/peer/transport"
	"github.com/galewright/galewright/internal/peer/transport/driver"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/platform/network"
	"github.com/galewright/galewright/internal/wire"
)

// gapTransport opens paths that lose gapPacketCount packets before their tenth batch of datagrams.
type gapTransport struct{ access *network.Access }

const gapPacketCount = 150_000

func newGapTransport(access *network.Access, _ *tls.Config) transport.Transport {
	return gapTransport{access}
}

func (t gapTransport) OpenPath(role wire.Role, config *wire.PathConfig, h transport.Handler) (transport.Path, error) {
	certificate, err := generateCertificate()
	if err != nil {
		return nil, err
	}
	path := &gapPath{}
	path.Path, err = driver.NewTransport(t.access, clock.NewSystem(), func(core *driver.Core, role wire.Role) (driver.Protocol, error) {
		created, err := newProtocol(core, role, certificate)
		path.protocol, _ = created.(*protocol)
		return created, err
	}).OpenPath(role, config, h)
	return path, err
}

type gapPath struct {
	transport.Path
	protocol   *protocol
	batchCount int
}

func (p *gapPath) SendDatagrams(route transport.RouteID, datagrams []wire.Datagram) {
	const closedRoute = 1000
	if p.batchCount++; p.batchCount == 10 {
		p.protocol.core.RunLocked(func() {
			for range gapPacketCount {
				p.protocol.sendOnSRTP(closedRoute, []byte("lost"), 0)
			}
		})
	}
	p.CheckRoute(route)
	p.Path.SendDatagrams(route, datagrams)
}

func TestCheckpointsAdvanceAStandardReceiverAcrossGaps(t *testing.T) {
	const lossRatio = 0.2
	random := rand.New(rand.NewPCG(1, 1))
	sender, browser := createSRTPSessions(t, false)
	// A browser tries one rollover counter.
	browser.rollovers = nil
	deliverPacket := func(packet []byte) (payload []byte) {
		if random.Float64() >= lossRatio {
			payload = browser.decryptPacket(bytes.Clone(packet))
		}
		if bytes.Equal(payload, laneProbe) && random.Float64() >= lossRatio {
			sender.checkpoints.handleAnswer()
		}
		return payload
	}
	sendDatagram := func(isLinkUp bool) (isReceived bool) {
		packet := encryptText(t, sender, 1, "data")
		checkpoint, err := sender.encryptDueCheckpoint()
		require.NoError(t, err)
		if isLinkUp {
			isReceived = len(deliverPacket(packet)) > 0
			deliverPacket(checkpoint)
		}
		return isReceived
	}
	for _, lostCount := range []int{70_000, 32_768, 65_536, 33_000, 300_000} {
		for range lostCount {
			sendDatagram(false)
		}
		for range 10 {
			require.False(t, sendDatagram(true), "a gap of %d packets needs no checkpoint", lostCount)
		}
		for checkCount := 0; !sendDatagram(true); checkCount++ {
			require.Less(t, checkCount, 300, "route checks after a gap of %d packets", lostCount)
			deliverPacket(sender.checkpoints.takeNextPacket())
		}
		for range random.IntN(50_000) {
			sendDatagram(true)
		}
	}
}

func TestRolloverSearchAcceptsNoReplayedOrForgedPacket(t *testing.T) {
	browser, receiver := createSRTPSessions(t, false)
	var delivered [][]byte
	for _, lostCount := range []int{0, 40_000, 32_767, 32_768, 10, 65_000, 50_000} {
		for range lostCount {
			encryptText(t, browser, 1, "lost")
		}
		reordered, resumed := encryptText(t, browser, 1, "reordered"), encryptText(t, browser, 1, "resumed")
		forged := bytes.Clone(resumed)
		forged[2] ^= 0x80
		require.Empty(t, receiver.decryptPacket(forged))
		require.Equal(t, "resumed", string(receiver.decryptPacket(bytes.Clone(resumed))), "after %d packets", lostCount)
		require.Equal(t, "reordered", string(receiver.decryptPacket(bytes.Clone(reordered))))
		delivered = append(delivered, reordered, resumed)
		for _, replayed := range delivered {
			require.Empty(t, receiver.decryptPacket(bytes.Clone(replayed)))
		}
	}
}
