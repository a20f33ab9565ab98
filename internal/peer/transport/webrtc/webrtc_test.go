package webrtc

import (
	"bytes"
	"crypto/tls"
	"testing"

	"go.uber.org/goleak"

	"github.com/galewright/galewright/internal/harness/transporttest"
	"github.com/galewright/galewright/internal/peer/transport"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/platform/network"
	"github.com/galewright/galewright/internal/wire"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func newTransport(sockets network.Network, relayTLS *tls.Config) transport.Transport {
	created := New(sockets, clock.NewSystem())
	created.RelayTLS = relayTLS
	return created
}

func TestConformance(t *testing.T) {
	t.Parallel()
	transporttest.RunSuite(t, newTransport)
}

func TestConformanceOnTheDataChannel(t *testing.T) {
	t.Parallel()
	transporttest.RunSuite(t, func(sockets network.Network, relayTLS *tls.Config) transport.Transport {
		return dataChannelTransport{newTransport(sockets, relayTLS)}
	})
}

// dataChannelTransport hides the other peer's rtcpDatagramsAttribute, which a browser does not send.
type dataChannelTransport struct{ transport.Transport }

func (t dataChannelTransport) OpenPath(role wire.Role, config *wire.PathConfig, handler transport.Handler) (transport.Path, error) {
	path, err := t.Transport.OpenPath(role, config, handler)
	return dataChannelPath{path}, err
}

type dataChannelPath struct{ transport.Path }

func (p dataChannelPath) SetRemoteDescription(payload []byte) {
	p.Path.SetRemoteDescription(bytes.ReplaceAll(payload, []byte(rtcpDatagramsAttribute), nil))
}

func TestMeasurements(t *testing.T) { transporttest.RunMeasurements(t, newTransport) }
