package keys

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func writeFile(t *testing.T, content string) string {
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func newAuthority(t *testing.T, name string) *Authority {
	text, err := GenerateAuthority(name)
	require.NoError(t, err)
	authority, err := ParseAuthority(text)
	require.NoError(t, err)
	return authority
}

// newIdentity returns an identity that the first of trusted has issued.
func newIdentity(t *testing.T, role Role, trusted ...*Authority) *Identity {
	text, err := trusted[0].IssueCertificate(
		"node", []string{string(role)}, x509.ExtKeyUsageClientAuth, x509.ExtKeyUsageServerAuth,
	)
	require.NoError(t, err)
	path, identity := writeFile(t, text), new(Identity)
	identity.Certificate, err = ReadCertificate(path, path)
	require.NoError(t, err)
	for _, authority := range trusted {
		identity.Authorities = append(identity.Authorities, authority.certificate.Leaf)
	}
	require.NoError(t, identity.VerifyRole(role))
	return identity
}

func runHandshake(t *testing.T, dialing, listening *Identity, isRelayListener bool) error {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	if isRelayListener {
		listener = NewRelayListener(listener)
	}
	dialed, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer dialed.Close()
	accepted, err := listener.Accept()
	require.NoError(t, err)
	defer accepted.Close()
	serverResult := make(chan error)
	go func() {
		serverResult <- tls.Server(accepted, NewMutualTLS(func() *Identity { return listening })).Handshake()
	}()
	return errors.Join(
		tls.Client(dialed, NewMutualTLS(func() *Identity { return dialing })).Handshake(), <-serverResult,
	)
}

func TestHandshakeRequiresTrustedAuthorityAndRole(t *testing.T) {
	first, second := newAuthority(t, "first"), newAuthority(t, "second")
	signaling, relay := newIdentity(t, RoleSignaling, first), newIdentity(t, RoleRelay, first)
	added, promoted := newIdentity(t, RoleSignaling, first, second), newIdentity(t, RoleSignaling, second, first)

	require.NoError(t, runHandshake(t, relay, signaling, true))
	require.NoError(t, runHandshake(t, added, promoted, false))
	require.NoError(t, runHandshake(t, promoted, added, false))
	require.ErrorContains(t, runHandshake(t, promoted, signaling, false), "unknown authority")
	require.ErrorContains(t, runHandshake(t, signaling, promoted, false), "unknown authority")
	require.ErrorContains(t, runHandshake(t, relay, signaling, false), "not "+string(RoleSignaling))
	require.ErrorContains(t, runHandshake(t, relay, relay, true), "not "+string(RoleSignaling))
	anonymous := &Identity{Certificate: new(tls.Certificate), Authorities: signaling.Authorities}
	require.ErrorContains(t, runHandshake(t, anonymous, signaling, false), "didn't provide a certificate")
}

func TestReadSecret(t *testing.T) {
	secret, err := ReadSecret(writeFile(t, "\ufeff\r\n secret \r\n"))
	require.NoError(t, err)
	require.Equal(t, "secret", secret)
	for _, content := range []string{"\n", "# comment\nsecret\n", "s\x00e\x00"} {
		_, err := ReadSecret(writeFile(t, content))
		require.ErrorContains(t, err, "expected one line")
	}
}

func TestReadAuthoritiesRejectsTruncatedBundle(t *testing.T) {
	bundle := newAuthority(t, "first").EncodeCertificate() + newAuthority(t, "second").EncodeCertificate()
	authorities, err := ReadAuthorities(writeFile(t, "\ufeff"+strings.ReplaceAll(bundle, "\n", "\r\n")))
	require.NoError(t, err)
	require.Len(t, authorities, 2)
	_, err = ReadAuthorities(writeFile(t, bundle[:len(bundle)-100]))
	require.ErrorContains(t, err, "only 1 of 2")
}
