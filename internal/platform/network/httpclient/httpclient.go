// Package httpclient sends HTTP requests to signaling nodes through one uplink.
package httpclient

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/netip"
	"slices"

	"github.com/galewright/galewright/internal/platform/network"
)

// New returns a client that dials from local until ctx is done. It calls dialed, unless that is nil,
// between TCP and TLS. HTTPS_PROXY applies to https URLs, and HTTP_PROXY to http URLs.
func New(
	ctx context.Context, access *network.Access, local netip.Addr, tlsConfig *tls.Config, dialed func(),
) *http.Client {
	newTransport := func(dial func(context.Context, netip.Addr, string) (net.Conn, error)) *http.Transport {
		transport := &http.Transport{TLSClientConfig: tlsConfig}
		// net/http detaches its dials from the request, so ctx is passed directly.
		transport.DialContext = func(_ context.Context, _, address string) (net.Conn, error) {
			conn, err := dial(network.WithTCPPacketSize(ctx, network.SignalingPacketSize), local, address)
			if err == nil && dialed != nil {
				dialed()
			}
			return conn, err
		}
		return transport
	}
	return &http.Client{Transport: roundTripper(func(request *http.Request) (*http.Response, error) {
		var transport *http.Transport
		if request.URL.Scheme == "https" {
			transport = newTransport(access.DialTCP)
			keepProtocols(transport, request.URL.Hostname())
		} else {
			transport = newTransport(access.DialWithoutProxy)
			transport.Proxy = http.ProxyFromEnvironment
		}
		response, err := transport.RoundTrip(request)
		// Only a call after RoundTrip ends the handshake of a cancelled request, which a node would otherwise compute.
		context.AfterFunc(ctx, transport.CloseIdleConnections)
		return response, err
	}), CheckRedirect: refuseRedirect}
}

// keepProtocols makes transport offer its ALPN protocols, which net/http omits for an upgrade in order to exclude HTTP/2.
func keepProtocols(transport *http.Transport, host string) {
	config := transport.TLSClientConfig
	if config == nil || len(config.NextProtos) == 0 || slices.Contains(config.NextProtos, "h2") {
		return
	}
	transport.DialTLSContext = func(ctx context.Context, protocol, address string) (net.Conn, error) {
		conn, err := transport.DialContext(ctx, protocol, address)
		if err != nil {
			return nil, err
		}
		return network.NewStaticTLSSource(config).NewClient(conn, host), nil
	}
}

// refuseRedirect keeps the token in a WebSocket upgrade from reaching any host but the node.
func refuseRedirect(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }

type roundTripper func(*http.Request) (*http.Response, error)

func (r roundTripper) RoundTrip(request *http.Request) (*http.Response, error) { return r(request) }
