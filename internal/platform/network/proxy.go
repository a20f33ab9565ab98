package network

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/base64"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"strings"

	"golang.org/x/net/http/httpproxy"
	"golang.org/x/net/proxy"
)

// maxProxyResponseSize limits the header of a proxy's answer to CONNECT, in bytes.
const maxProxyResponseSize = 64 << 10

var defaultProxyPorts = map[string]string{"http": "80", "https": "443", "socks5": "1080", "socks5h": "1080"}

// readProxyEnvironment returns the selector of HTTPS_PROXY and NO_PROXY. It refuses
// a malformed URL, which package httpproxy would ignore or take for another host.
func readProxyEnvironment() func(*url.URL) (*url.URL, error) {
	config := httpproxy.FromEnvironment()
	if config.HTTPSProxy = strings.TrimSpace(config.HTTPSProxy); config.HTTPSProxy == "" {
		return config.ProxyFunc()
	}
	if !strings.Contains(config.HTTPSProxy, "://") {
		config.HTTPSProxy = "http://" + config.HTTPSProxy
	}
	parsed, err := url.Parse(config.HTTPSProxy)
	if err == nil && parsed.Hostname() != "" && !strings.Contains(parsed.Path+parsed.RawQuery+parsed.Fragment, "@") {
		return config.ProxyFunc()
	}
	config.HTTPSProxy = "malformed.invalid"
	selectPlaceholder := config.ProxyFunc()
	return func(target *url.URL) (*url.URL, error) {
		placeholder, err := selectPlaceholder(target)
		if placeholder != nil {
			err = ErrMalformedProxyURL
		}
		return nil, err
	}
}

// FindProxy returns the proxy through which DialTCP reaches address, or nil. The proxy looks up the name.
func (a *Access) FindProxy(address string) (*url.URL, error) {
	return a.selectProxy(&url.URL{Scheme: "https", Host: address})
}

func (a *Access) dialThroughProxy(
	ctx context.Context, local netip.Addr, proxyURL *url.URL, address string,
) (net.Conn, error) {
	defaultPort, isSupported := defaultProxyPorts[proxyURL.Scheme]
	if !isSupported {
		return nil, fmt.Errorf("scheme %q, expected http, https or socks5", proxyURL.Scheme)
	}
	proxyAddress := net.JoinHostPort(proxyURL.Hostname(), cmp.Or(proxyURL.Port(), defaultPort))
	conn, err := a.DialWithoutProxy(ctx, local, proxyAddress)
	if err != nil {
		return nil, err
	}
	stop := context.AfterFunc(ctx, func() { _ = conn.Close() })
	tunnel, err := openTunnel(conn, proxyURL, address)
	if !stop() {
		return nil, ctx.Err()
	}
	if err != nil {
		_ = conn.Close()
		return nil, err
	}
	return tunnel, nil
}

func openTunnel(conn net.Conn, proxyURL *url.URL, address string) (net.Conn, error) {
	switch proxyURL.Scheme {
	case "http":
		return conn, requestConnect(conn, proxyURL.User, address)
	case "https":
		conn = tls.Client(conn, &tls.Config{ServerName: proxyURL.Hostname()})
		return conn, requestConnect(conn, proxyURL.User, address)
	default:
		dialer, err := proxy.FromURL(proxyURL, connectedDialer{conn})
		if err != nil {
			return nil, err
		}
		return dialer.Dial("tcp", address)
	}
}

// connectedDialer hands an open connection to the SOCKS client.
type connectedDialer struct{ conn net.Conn }

func (d connectedDialer) Dial(_, _ string) (net.Conn, error) { return d.conn, nil }

// requestConnect asks an HTTP proxy for a tunnel. Buffering the response loses no
// data, because the client sends first in TLS, HTTP and TURN.
func requestConnect(conn net.Conn, user *url.Userinfo, address string) error {
	request := &http.Request{Method: http.MethodConnect, URL: &url.URL{Opaque: address}, Host: address}
	if user != nil {
		password, _ := user.Password()
		credentials := base64.StdEncoding.EncodeToString([]byte(user.Username() + ":" + password))
		request.Header = http.Header{"Proxy-Authorization": {"Basic " + credentials}}
	}
	if err := request.Write(conn); err != nil {
		return err
	}
	reader := bufio.NewReader(io.LimitReader(conn, maxProxyResponseSize))
	response, err := http.ReadResponse(reader, request) //nolint:bodyclose // The body is the tunnel.
	if err != nil {
		return err
	}
	if response.StatusCode == http.StatusProxyAuthRequired {
		return fmt.Errorf("CONNECT %s: %w", address, ErrProxyAuthentication)
	}
	if code := response.StatusCode; code/100 != 2 {
		return fmt.Errorf("CONNECT %s: status %d %s", address, code, http.StatusText(code))
	}
	return nil
}
