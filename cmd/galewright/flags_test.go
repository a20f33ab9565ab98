package main

import (
	"crypto/tls"
	"crypto/x509"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/server/keys"
)

func TestSecretFlagSourcesAndEncodings(t *testing.T) {
	t.Chdir(t.TempDir())
	require.NoError(t, os.WriteFile("utf8", []byte("\ufeffkey\r\n\r\n"), 0o600))
	// Output redirection in Windows PowerShell writes UTF-16.
	require.NoError(t, os.WriteFile("utf16", []byte("\xff\xfek\x00e\x00y\x00\r\x00\n\x00"), 0o600))
	for argument, variable := range map[string]string{
		"--api-key-file=utf8":  "GALEWRIGHT_API_KEY",
		"--api-key-file=utf16": "GALEWRIGHT_API_KEY",
		"--api-key=key":        "GALEWRIGHT_API_KEY_FILE",
	} {
		t.Run(argument, func(t *testing.T) {
			t.Setenv(variable, "overridden")
			var values apiFlags
			flags := pflag.NewFlagSet("", pflag.ContinueOnError)
			values.addFlags(flags)
			require.NoError(t, flags.Parse([]string{argument}))
			require.NoError(t, setFlagsFromEnvironment(&values.flags))
			secret, err := readSecretFlag(&values.flags, "api-key")
			require.NoError(t, err)
			require.Equal(t, "key", secret)
		})
	}
}

func TestRunningCommandTrustsAnAuthorityAddedToItsFile(t *testing.T) {
	earlier, err := keys.GenerateAuthority("earlier")
	require.NoError(t, err)
	added, err := keys.GenerateAuthority("added")
	require.NoError(t, err)
	earlierAuthority, err := keys.ParseAuthority(earlier)
	require.NoError(t, err)
	addedAuthority, err := keys.ParseAuthority(added)
	require.NoError(t, err)
	issued, err := addedAuthority.IssueCertificate("node", []string{"127.0.0.1"}, x509.ExtKeyUsageServerAuth)
	require.NoError(t, err)
	certificate, err := tls.X509KeyPair([]byte(issued), []byte(issued))
	require.NoError(t, err)
	server := httptest.NewUnstartedServer(nil)
	server.TLS = &tls.Config{Certificates: []tls.Certificate{certificate}}
	server.StartTLS()
	defer server.Close()

	path := filepath.Join(t.TempDir(), "ca.pem")
	require.NoError(t, os.WriteFile(path, []byte(earlierAuthority.EncodeCertificate()), 0o600))
	getTLS, err := watchClientTLS(path)
	require.NoError(t, err)
	connect := func() error {
		conn, err := tls.Dial("tcp", server.Listener.Addr().String(), getTLS())
		if err == nil {
			_ = conn.Close() // Only the handshake matters.
		}
		return err
	}
	require.ErrorAs(t, connect(), new(x509.UnknownAuthorityError))
	require.NoError(t, os.WriteFile(path, []byte(earlierAuthority.EncodeCertificate()+addedAuthority.EncodeCertificate()), 0o600))
	require.NoError(t, connect(), "the added authority is not trusted")
	require.NoError(t, os.Truncate(path, 0))
	require.NoError(t, connect(), "an invalid file has replaced the valid one")
	require.NoError(t, os.WriteFile(path, []byte(earlierAuthority.EncodeCertificate()), 0o600))
	require.ErrorAs(t, connect(), new(x509.UnknownAuthorityError))
}
