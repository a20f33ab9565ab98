package testsupport

import (
	"crypto/tls"
	"crypto/x509"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/server/keys"
)

// Listen returns a TCP listener that is closed when the test ends.
func Listen(t testing.TB, address string) net.Listener {
	t.Helper()
	listener, err := net.Listen("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	return listener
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
