// Package keys reads secrets and certificates, issues certificates, and builds TLS
// configurations whose certificates and authorities can change while a node runs.
package keys

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/galewright/galewright/internal/server/settings"
)

const certificateBlockType = "CERTIFICATE"

// ReadSecret returns the only line of a file, without surrounding white space.
func ReadSecret(path string) (string, error) {
	content, err := settings.ReadTextFile(path)
	if err != nil {
		return "", err
	}
	secret, err := ParseSecret(string(content))
	if err != nil {
		return "", fmt.Errorf("%s: %w", path, err)
	}
	return secret, nil
}

// ParseSecret returns the only line of text, without surrounding white space.
func ParseSecret(text string) (string, error) {
	secret := strings.TrimSpace(text)
	if secret == "" ||
		strings.ContainsFunc(secret, func(character rune) bool { return character < ' ' || character > '~' }) {
		return "", errors.New("expected one line of printable ASCII")
	}
	return secret, nil
}

// ReadCertificate reads a PEM certificate chain and its private key. The paths may be equal.
// An expired certificate is an error.
func ReadCertificate(certificatePath, keyPath string) (*tls.Certificate, error) {
	chain, err := settings.ReadTextFile(certificatePath)
	if err != nil {
		return nil, err
	}
	key, err := settings.ReadTextFile(keyPath)
	if err != nil {
		return nil, err
	}
	certificate, err := tls.X509KeyPair(chain, key)
	if err != nil {
		return nil, fmt.Errorf("%s with the key in %s: %w", certificatePath, keyPath, err)
	}
	if expiresAt := certificate.Leaf.NotAfter; time.Now().After(expiresAt) {
		return nil, fmt.Errorf("the certificate in %s expired at %s", certificatePath, expiresAt.Format(time.RFC3339))
	}
	return &certificate, nil
}

// Authorities are the certificates of trusted certificate authorities.
type Authorities []*x509.Certificate

// ReadAuthorities reads one or more PEM certificates. A damaged certificate is an
// error, because ignoring it would disconnect the nodes that depend on it.
func ReadAuthorities(path string) (Authorities, error) {
	content, err := settings.ReadTextFile(path)
	if err != nil {
		return nil, err
	}
	var authorities Authorities
	for block, rest := pem.Decode(content); block != nil; block, rest = pem.Decode(rest) {
		if certificate, err := x509.ParseCertificate(block.Bytes); err == nil {
			authorities = append(authorities, certificate)
		}
	}
	switch blockCount := strings.Count(string(content), "BEGIN "+certificateBlockType); {
	case blockCount == 0:
		return nil, fmt.Errorf("%s holds no PEM certificate", path)
	case blockCount != len(authorities):
		return nil, fmt.Errorf("%s: only %d of %d PEM certificates are well-formed", path, len(authorities), blockCount)
	}
	return authorities, nil
}

// BuildPool returns the authorities in the form that crypto/tls takes.
func (a Authorities) BuildPool() *x509.CertPool {
	pool := x509.NewCertPool()
	for _, certificate := range a {
		pool.AddCert(certificate)
	}
	return pool
}
