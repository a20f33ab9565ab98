package udp

import (
	"crypto/tls"
	"testing"

	"go.uber.org/goleak"

	"github.com/galewright/galewright/internal/clock"
	"github.com/galewright/galewright/internal/network"
	"github.com/galewright/galewright/internal/transport"
	"github.com/galewright/galewright/internal/transport/transporttest"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func newTransport(sockets network.Network, relayTLS *tls.Config) transport.Transport {
	created := New(sockets, clock.NewSystem())
	created.RelayTLS = relayTLS
	return created
}

func TestConformance(t *testing.T) { transporttest.RunSuite(t, newTransport) }

func TestMeasurements(t *testing.T) { transporttest.RunMeasurements(t, newTransport) }
