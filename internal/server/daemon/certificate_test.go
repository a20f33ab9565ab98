package daemon

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func writeCertificate(t *testing.T, path string, expiresAt time.Time) {
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	template := &x509.Certificate{NotAfter: expiresAt}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, privateKey)
	require.NoError(t, err)
	key, err := x509.MarshalPKCS8PrivateKey(privateKey)
	require.NoError(t, err)
	writeFile(t, path, string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}))+
		string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})))
}

func TestExpiredCertificateIsRefusedByCheckAndReload(t *testing.T) {
	t.Chdir(t.TempDir())
	writeFile(t, "valid", strings.Repeat("k", 32))
	writeCertificate(t, "public.pem", time.Now().Add(time.Hour))
	flags := parseFlags(t, Signaling, signalingArguments+"--insecure-nodes --token-key=1=valid --tls-cert=public.pem")
	initial, err := Signaling.loadConfig(flags)
	require.NoError(t, err)
	p := &process{initial: initial, loadConfig: func() (*config, error) { return Signaling.loadConfig(flags) }}
	p.setCurrentConfig(initial)

	writeCertificate(t, "public.pem", time.Date(2020, time.January, 2, 0, 0, 0, 0, time.UTC))
	const expected = "public.pem expired at 2020-01-02"
	require.ErrorContains(t, Signaling.CheckConfig(flags, io.Discard), expected)
	require.ErrorContains(t, p.reloadConfig(nil), expected)
	require.Same(t, initial, p.current.Load())
}
