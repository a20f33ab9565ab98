package main

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"
)

// loadMutualTLS reads a node's PEM certificate and key, and the authorities that sign the other nodes' certificates.
func loadMutualTLS(certificatePath, keyPath, authoritiesPath string) (*tls.Config, error) {
	certificate, err := tls.LoadX509KeyPair(certificatePath, keyPath)
	if err != nil {
		return nil, err
	}
	authorities, err := os.ReadFile(authoritiesPath)
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(authorities) {
		return nil, fmt.Errorf("%s holds no PEM certificate", authoritiesPath)
	}
	return &tls.Config{Certificates: []tls.Certificate{certificate}, RootCAs: roots, MinVersion: tls.VersionTLS13}, nil
}
