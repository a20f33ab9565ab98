package udp

import (
	"crypto/tls"
	"testing"

	"go.uber.org/goleak"

	"github.com/galewright/galewright/internal/harness/transporttest"
	"github.com/galewright/galewright/internal/peer/transport"
	"github.com/galewright/galewright/internal/peer/transport/driver"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/platform/network"
	"github.com/galewright/galewright/internal/platform/network/bundle"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func newTransport(sockets network.Network, relayTLS *tls.Config) transport.Transport {
	created := New(sockets, clock.NewSystem())
	created.RelayTLS = relayTLS
	return created
}

func TestConformance(t *testing.T) { transporttest.RunSuite(t, newTransport) }

func TestMeasurements(t *testing.T) { transporttest.RunMeasurements(t, newTransport) }

func TestElidedBytes(t *testing.T) { transporttest.CheckElidedBytes(t, newTransport) }

func FuzzPacketsFromThePeer(f *testing.F) {
	handshake := bundle.Append(bundle.Append(nil, 0, []byte{flightClientHello}), 0, []byte{flightClientFinished})
	for _, record := range [][]byte{{kindDatagram, 1}, {kindVideo | flagFirst, 0, 1, 2}, {kindFeedback, 0, 1}, {kindAudio}} {
		f.Add(bundle.Append(nil, 1200, record))
	}
	f.Fuzz(func(t *testing.T, packet []byte) {
		transporttest.CheckInputIsHarmless(t, newProtocol, func(tested driver.Protocol) {
			tested.SetRemoteDescription(0, "")
			tested.PacketReceived(0, handshake)
			tested.PacketReceived(0, packet)
		})
	})
}
