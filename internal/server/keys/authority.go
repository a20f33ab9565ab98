package keys

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"net"
	"time"
)

const (
	// authorityLifetime outlasts a cluster's hardware, so that a CA is rotated by choice.
	authorityLifetime = 10 * certificateLifetime
	// certificateLifetime is the longest interval between two runs of "galewright generate".
	certificateLifetime = 365 * 24 * time.Hour
	// backdating makes a new certificate valid on a machine whose clock is behind.
	backdating = time.Hour
)

// GenerateAuthority returns a self-signed CA certificate and its private key in PEM.
func GenerateAuthority(commonName string) (string, error) {
	return generateCertificate(&x509.Certificate{
		Subject: pkix.Name{CommonName: commonName}, NotAfter: time.Now().Add(authorityLifetime),
		KeyUsage: x509.KeyUsageCertSign, IsCA: true, BasicConstraintsValid: true, MaxPathLenZero: true,
	}, nil)
}

// Authority issues certificates.
type Authority struct{ certificate tls.Certificate }

// ParseAuthority parses the result of [GenerateAuthority].
func ParseAuthority(text string) (*Authority, error) {
	certificate, err := tls.X509KeyPair([]byte(text), []byte(text))
	if err != nil {
		return nil, fmt.Errorf("keys: parse the certificate authority: %w", err)
	}
	return &Authority{certificate}, nil
}

// EncodeCertificate returns the authority's certificate in PEM, without its key.
func (a *Authority) EncodeCertificate() string {
	return encodeBlock(certificateBlockType, a.certificate.Leaf.Raw)
}

// IssueCertificate returns a certificate for host names and IP addresses, and its private key, in PEM.
func (a *Authority) IssueCertificate(commonName string, hosts []string, usages ...x509.ExtKeyUsage) (string, error) {
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: commonName}, NotAfter: time.Now().Add(certificateLifetime),
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: usages,
	}
	if limit := a.certificate.Leaf.NotAfter; limit.Before(template.NotAfter) {
		template.NotAfter = limit
	}
	for _, host := range hosts {
		if address := net.ParseIP(host); address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	return generateCertificate(template, &a.certificate)
}

// generateCertificate signs template for a new P-256 key, with that key if issuer is nil.
func generateCertificate(template *x509.Certificate, issuer *tls.Certificate) (string, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return "", err
	}
	if issuer == nil {
		issuer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	template.NotBefore = time.Now().Add(-backdating)
	certificate, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, key.Public(), issuer.PrivateKey)
	if err != nil {
		return "", fmt.Errorf("keys: issue a certificate for %s: %w", template.Subject.CommonName, err)
	}
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	return encodeBlock(certificateBlockType, certificate) + encodeBlock("PRIVATE KEY", encodedKey), err
}

func encodeBlock(blockType string, content []byte) string {
	return string(pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: content}))
}
