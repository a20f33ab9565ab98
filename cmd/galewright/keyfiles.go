package main

import (
	"crypto/x509"
	"fmt"

	"github.com/galewright/galewright/internal/keys"
	"github.com/galewright/galewright/internal/token"
)

// readTokenKey reads the key that a --token-key value, ID=FILE, names.
func readTokenKey(text string) (token.Key, error) {
	key, err := keys.ReadTokenKey(text)
	if err != nil {
		return key, fmt.Errorf("--token-key %q: %w", text, err)
	}
	return key, nil
}

func loadAuthorities(path string) (*x509.CertPool, error) {
	authorities, err := keys.ReadAuthorities(path)
	return authorities.BuildPool(), err
}
