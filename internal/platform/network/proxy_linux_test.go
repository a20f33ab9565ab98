package network

import (
	"context"
	"encoding/pem"
	"io"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/platform/clock"
)

// The system's roots are loaded once in a process, so no other test of this package may verify a certificate.
func TestDialThroughTLSProxyVerifiesItsCertificate(t *testing.T) {
	server := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		conn, _, _ := http.NewResponseController(writer).Hijack()
		defer conn.Close()
		_, _ = io.WriteString(conn, "HTTP/1.1 200 OK\r\n\r\n")
		_, _ = io.CopyN(conn, conn, 1)
		_, _ = io.WriteString(conn, request.Method+" "+request.Host)
	}))
	defer server.Close()
	rootPath := filepath.Join(t.TempDir(), "root.pem")
	root := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})
	require.NoError(t, os.WriteFile(rootPath, root, 0o600))
	t.Setenv("SSL_CERT_FILE", rootPath)
	t.Setenv("NO_PROXY", "other.invalid")
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()

	t.Setenv("HTTPS_PROXY", server.URL)
	conn, err := NewAccess(Host{}, clock.NewSystem()).DialTCP(ctx, netip.Addr{}, "relay.invalid:443")
	require.NoError(t, err)
	defer conn.Close()
	_, err = io.WriteString(conn, ">")
	require.NoError(t, err)
	answer, err := io.ReadAll(conn)
	require.NoError(t, err)
	require.Equal(t, ">CONNECT relay.invalid:443", string(answer))

	t.Setenv("HTTPS_PROXY", strings.Replace(server.URL, "127.0.0.1", "localhost", 1))
	_, err = NewAccess(Host{}, clock.NewSystem()).DialTCP(ctx, netip.Addr{}, "relay.invalid:443")
	require.ErrorContains(t, err, "not localhost")
}
