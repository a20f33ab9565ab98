package main

import (
	"crypto/tls"
)

// loadMutualTLS reads a node's PEM certificate and key, and the authorities that sign the other nodes' certificates.
func loadMutualTLS(certificatePath, keyPath, authoritiesPath string) (*tls.Config, error) {
	certificate, err := tls.LoadX509KeyPair(certificatePath, keyPath)
	if err != nil {
		return nil, err
	}
	roots, err := loadAuthorities(authoritiesPath)
	if err != nil {
		return nil, err
	}
	return &tls.Config{Certificates: []tls.Certificate{certificate}, RootCAs: roots, MinVersion: tls.VersionTLS13}, nil
}
