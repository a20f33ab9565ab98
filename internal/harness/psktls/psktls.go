// Package psktls derives mutual TLS from a pre-shared key, which crypto/tls does
// not support directly. Every holder of the secret derives the same self-signed
// certificate, and trusts only that one. Local clusters and load tests use it.
package psktls

import (
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"math/big"
	"time"
)

// minSecretSize is the shortest secret in bytes. The secret must be random:
// anyone who can connect sees the public key and can test guesses offline.
const minSecretSize = 24

const serverName = "psk.galewright.invalid"

// NewConfig returns a configuration for both ends of a connection.
func NewConfig(secret string) (*tls.Config, error) {
	if len(secret) < minSecretSize {
		return nil, fmt.Errorf("psktls: the secret has %d bytes, expected at least %d", len(secret), minSecretSize)
	}
	certificate, err := deriveCertificate(secret)
	if err != nil {
		return nil, fmt.Errorf("psktls: %w", err)
	}
	roots := x509.NewCertPool()
	roots.AddCert(certificate.Leaf)
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{certificate},
		ServerName:   serverName,
		RootCAs:      roots,
		ClientCAs:    roots,
		ClientAuth:   tls.RequireAndVerifyClientCert,
	}, nil
}

// deriveCertificate is deterministic, because Ed25519 signatures are.
func deriveCertificate(secret string) (tls.Certificate, error) {
	seed, err := hkdf.Key(sha256.New, []byte(secret), nil, serverName, ed25519.SeedSize)
	if err != nil {
		return tls.Certificate{}, err
	}
	key := ed25519.NewKeyFromSeed(seed)
	template := &x509.Certificate{
		SerialNumber: big.NewInt(1),
		DNSNames:     []string{serverName},
		NotBefore:    time.Unix(0, 0),
		NotAfter:     time.Date(9999, time.December, 31, 23, 59, 59, 0, time.UTC), // No expiry (RFC 5280, 4.1.2.5).
		KeyUsage:     x509.KeyUsageDigitalSignature,
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return tls.Certificate{}, err
	}
	leaf, err := x509.ParseCertificate(encoded)
	return tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: key, Leaf: leaf}, err
}
