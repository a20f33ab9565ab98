package udp

import (
	"crypto/tls"
	"testing"

	"go.uber.org/goleak"

	"github.com/galewright/galewright/internal/harness/transporttest"
	"github.com/galewright/galewright/internal/peer/transport"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/platform/network"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func newTransport(access *network.Access, relayTLS *tls.Config) transport.Transport {
	created := New(access, clock.NewSystem())
	created.RelayTLS = network.NewStaticTLSSource(relayTLS)
	return created
}

func TestConformance(t *testing.T) { transporttest.RunSuite(t, newTransport) }

func TestMeasurements(t *testing.T) { transporttest.RunMeasurements(t, newTransport) }

func TestElidedBytes(t *testing.T) { transporttest.CheckElidedBytes(t, newTransport) }
