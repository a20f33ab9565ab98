package doctor

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"strings"
	"sync/atomic"
	"time"

	"github.com/galewright/galewright/internal/platform/network/httpclient"
	"github.com/galewright/galewright/internal/wire"
)

// maxEndpointsSize limits the response of wire.EndpointsPath, in bytes.
const maxEndpointsSize = 1 << 20

// runRequest calls send with a client of the uplink, and returns the round trip of the request that it sends.
func (c *checker) runRequest(
	ctx context.Context, nodeURL string, send func(context.Context, *http.Client) error,
) (time.Duration, error) {
	parsed, err := url.Parse(nodeURL)
	if err != nil {
		return 0, err
	}
	if _, err := c.lookupUnlessProxied(ctx, parsed.Host); err != nil {
		return 0, err
	}
	var sentAfter, roundTrip atomic.Int64
	startedAt := time.Now()
	err = c.runSteps(ctx, func(ctx context.Context, stepCompleted func()) error {
		client := httpclient.New(ctx, c.Access, c.uplink.Addresses[0], c.TLS, stepCompleted)
		return send(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
			TLSHandshakeDone:     func(tls.ConnectionState, error) { stepCompleted() },
			WroteHeaders:         func() { sentAfter.Store(int64(time.Since(startedAt))) },
			GotFirstResponseByte: func() { roundTrip.Store(int64(time.Since(startedAt)) - sentAfter.Load()) },
		}), client)
	})
	return time.Duration(roundTrip.Load()), err
}

// fetchEndpoints records no failure, since checkNode shows the same one.
func (c *checker) fetchEndpoints(ctx context.Context, nodeURL string) {
	endpointsURL := strings.TrimSuffix(wire.FormatSocketURL(nodeURL), wire.SocketPath) + wire.EndpointsPath
	_, _ = c.runRequest(ctx, nodeURL, func(ctx context.Context, client *http.Client) error {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, endpointsURL, nil)
		if err != nil {
			return err
		}
		request.URL.Scheme = strings.Replace(request.URL.Scheme, "ws", "http", 1)
		response, err := client.Do(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		var endpoints wire.Endpoints
		err = json.NewDecoder(io.LimitReader(response.Body, maxEndpointsSize)).Decode(&endpoints)
		if err == nil && response.StatusCode == http.StatusOK {
			c.publishEndpoints(&endpoints)
		}
		return err
	})
}

// checkNode opens a WebSocket and closes it without a hello.
func (c *checker) checkNode(ctx context.Context, nodeURL string) {
	roundTrip, err := c.runRequest(ctx, nodeURL, func(ctx context.Context, client *http.Client) error {
		connection, err := httpclient.DialWebSocket(ctx, client, wire.FormatSocketURL(nodeURL))
		if err == nil {
			_ = connection.CloseNow()
		}
		return err
	})
	check := Check{Kind: KindSignaling, Target: nodeURL, Detail: c.describeProxy(getNodeAddress(nodeURL))}
	c.recordCheck(check, roundTrip, err)
}

func (c *checker) describeProxy(address string) string {
	if proxyURL, _ := c.Access.FindProxy(address); proxyURL != nil {
		return "through proxy " + proxyURL.Host
	}
	return ""
}

// getNodeAddress returns the "host:port" of nodeURL.
func getNodeAddress(nodeURL string) string {
	parsed, err := url.Parse(nodeURL)
	switch {
	case err != nil:
		return nodeURL
	case parsed.Port() != "":
		return parsed.Host
	case parsed.Scheme == "ws" || parsed.Scheme == "http":
		return parsed.Host + ":80"
	default:
		return parsed.Host + ":443"
	}
}
