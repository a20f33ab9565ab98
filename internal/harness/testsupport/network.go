package testsupport

import (
	"crypto/tls"
	"crypto/x509"
	"net"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/portblock"
	"github.com/galewright/galewright/internal/server/keys"
)

// Listen returns a TCP listener on 127.0.0.1. Its port, for TCP and UDP, stays reserved until the test ends, even if
// the listener is closed: a server can restart on it, and a client of a stopped server cannot reach another test.
func Listen(t testing.TB) net.Listener {
	t.Helper()
	listeners, err := portblock.Singles.Lock(netip.MustParseAddr("127.0.0.1"))
	require.NoError(t, err)
	t.Cleanup(func() { portblock.CloseAll(listeners) })
	return listeners[1]
}

// ReserveAddress returns an unbound address that is reserved as by [Listen].
func ReserveAddress(t testing.TB) string {
	t.Helper()
	listener := Listen(t)
	portblock.ReleasePorts(listener)
	return listener.Addr().String()
}

// NewTLSConfigs returns both sides of TLS under a new authority. The server's certificate
// is valid for 127.0.0.1 and ::1, and also as a client certificate.
func NewTLSConfigs(t testing.TB) (server, client *tls.Config) {
	t.Helper()
	encoded, err := keys.GenerateAuthority("test")
	require.NoError(t, err)
	authority, err := keys.ParseAuthority(encoded)
	require.NoError(t, err)
	encoded, err = authority.IssueCertificate("loopback", []string{"127.0.0.1", "::1"}, x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth)
	require.NoError(t, err)
	certificate, err := tls.X509KeyPair([]byte(encoded), []byte(encoded))
	require.NoError(t, err)
	roots := x509.NewCertPool()
	require.True(t, roots.AppendCertsFromPEM([]byte(authority.EncodeCertificate())))
	return &tls.Config{Certificates: []tls.Certificate{certificate}, ClientCAs: roots}, &tls.Config{RootCAs: roots}
}
