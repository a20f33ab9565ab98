package api

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"time"
)

const (
	// RequestTimeout is the longest time that a node works on one request.
	RequestTimeout = 25 * time.Second
	// dialTimeout allows two retransmissions before the next node is tried.
	dialTimeout = 4 * time.Second
	// slowLookupTimeout lets a resolver wait 5 s for each of two silent name servers.
	slowLookupTimeout = 10*time.Second + dialTimeout
	// maxRedirectCount is the default of package http.
	maxRedirectCount = 10
)

// Client calls the API of a cluster. It is safe for concurrent use.
type Client struct {
	// URLs are the roots of the signaling nodes' admin listeners, without a trailing slash.
	URLs       []string
	HTTPClient *http.Client

	apiKey string
	// preferredIndex selects the URL that a call tries first.
	preferredIndex atomic.Int64
}

// NewClient returns a client of at least one node. A nil tlsConfig trusts the system's certificate authorities.
func NewClient(urls []string, apiKey string, tlsConfig *tls.Config) (*Client, error) {
	transport := NewTransport(2 * RequestTimeout)
	transport.TLSClientConfig, transport.DialContext = tlsConfig, limitDialTime(new(net.Dialer).DialContext)
	// Many concurrent calls share connections and stay below a node's request limit.
	transport.MaxConnsPerHost, transport.MaxIdleConnsPerHost = transport.MaxIdleConns, transport.MaxIdleConns
	client := &Client{
		apiKey:     apiKey,
		HTTPClient: &http.Client{Transport: transport, Timeout: dialTimeout + RequestTimeout, CheckRedirect: checkRedirect},
	}
	for _, text := range urls {
		if !IsHTTPURL(text) {
			return nil, fmt.Errorf("the admin URL is %q, expected http://host:port or https://host:port", text)
		}
		client.URLs = append(client.URLs, strings.TrimSuffix(text, "/"))
	}
	return client, nil
}

type dialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// limitDialTime gives dial dialTimeout, and then slowLookupTimeout if that expired during the name lookup.
func limitDialTime(dial dialFunc) dialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		dialWithin := func(timeout time.Duration) (net.Conn, error) {
			ctx, cancel := context.WithTimeout(ctx, timeout)
			defer cancel()
			return dial(ctx, network, address)
		}
		conn, err := dialWithin(dialTimeout)
		if failure, isDNSError := errors.AsType[*net.DNSError](err); isDNSError && failure.IsTimeout {
			return dialWithin(slowLookupTimeout)
		}
		return conn, err
	}
}

// NewTransport returns the default transport with HTTP/2 pings. Without them, a request that times
// out resets only its stream, and all later ones use the same dead connection. It closes a connection that is silent for silenceTimeout.
func NewTransport(silenceTimeout time.Duration) *http.Transport {
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.HTTP2 = &http.HTTP2Config{SendPingTimeout: silenceTimeout / 2, PingTimeout: silenceTimeout / 2}
	return transport
}

// checkRedirect refuses a redirect that would turn a write into a GET, whose success would hide that nothing changed.
func checkRedirect(request *http.Request, earlier []*http.Request) error {
	if request.Method != earlier[0].Method || len(earlier) > maxRedirectCount {
		return fmt.Errorf("the admin URL redirects to %s; use the final address as the admin URL", request.URL.Redacted())
	}
	return nil
}

// IsHTTPURL reports whether text is an absolute http or https URL.
func IsHTTPURL(text string) bool {
	parsed, err := url.Parse(text)
	return err == nil && parsed.Host != "" && (parsed.Scheme == "http" || parsed.Scheme == "https")
}

// Call sends body, unless it is nil, to an escaped path and decodes the response. It
// tries each node once until one gives a final answer. An error response is an [*Error].
func Call[Result any](ctx context.Context, client *Client, method, path string, body any) (result Result, err error) {
	var encoded []byte
	if body != nil {
		if encoded, err = json.Marshal(body); err != nil {
			return result, err
		}
	}
	index := client.preferredIndex.Load()
	for range client.URLs {
		err = client.sendRequest(ctx, method, client.URLs[index]+path, encoded, &result)
		if err == nil || isFinalError(err) {
			break
		}
		next := (index + 1) % int64(len(client.URLs))
		client.preferredIndex.CompareAndSwap(index, next)
		if index = next; ctx.Err() != nil {
			break
		}
	}
	return result, err
}

// isFinalError reports whether err is an answer that another node would repeat.
func isFinalError(err error) bool {
	failure, isResponse := errors.AsType[*Error](err)
	return isResponse && !failure.isRetryable()
}

func (c *Client) sendRequest(ctx context.Context, method, target string, body []byte, result any) error {
	request, err := http.NewRequestWithContext(ctx, method, target, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+c.apiKey)
	request.Header.Set("Content-Type", "application/json")
	response, err := c.HTTPClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	switch response.StatusCode {
	case http.StatusOK:
		return json.NewDecoder(response.Body).Decode(result)
	case http.StatusAccepted, http.StatusNoContent:
		return nil
	}
	return decodeFailure(response)
}

func decodeFailure(response *http.Response) error {
	if failure := new(Error); json.NewDecoder(response.Body).Decode(failure) == nil && failure.Code != "" {
		return failure
	}
	return fmt.Errorf(
		"%s %s: status %d without an API error; expected the admin listener of a signaling node",
		response.Request.Method, response.Request.URL, response.StatusCode,
	)
}
