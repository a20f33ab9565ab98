package webrtc

import (
	"crypto/tls"
	"strings"
	"testing"
	"time"

	"github.com/galewright/galewright/internal/harness/transporttest"
	"github.com/galewright/galewright/internal/peer/transport"
	"github.com/galewright/galewright/internal/platform/network"
	"github.com/galewright/galewright/internal/wire"
)

// standbyTransport makes each remote description request a standby connection, as a browser's does.
type standbyTransport struct {
	transport.Transport
	// dropsFirstOffer leaves the first standby connection unanswered.
	dropsFirstOffer bool
}

func (t standbyTransport) OpenPath(role wire.Role, config *wire.PathConfig, h transport.Handler) (transport.Path, error) {
	path, err := t.Transport.OpenPath(role, config, h)
	return standbyPath{path, t.dropsFirstOffer}, err
}

type standbyPath struct {
	transport.Path
	dropsFirstOffer bool
}

func (p standbyPath) SetRemoteDescription(payload []byte) {
	text := string(payload)
	if p.dropsFirstOffer && strings.Contains(text, "a=x-replacements:0") {
		text, _, _ = strings.Cut(text, "\r\n\r\n")
	}
	p.Path.SetRemoteDescription([]byte("a=x-connection-count:2\r\n" + text))
}

func TestRelayPathToABrowserHasAStandbyConnection(t *testing.T) {
	t.Parallel()
	for name, setupDelay := range map[string]time.Duration{"first": 0, "replacement": 15 * time.Second} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			transporttest.CheckStandbyConnection(t, func(access *network.Access, relayTLS *tls.Config) transport.Transport {
				return standbyTransport{newDTLSTransport(access, relayTLS), setupDelay > 0}
			}, setupDelay)
		})
	}
}
