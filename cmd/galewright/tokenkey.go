package main

import (
	"bytes"
	"fmt"
	"os"
	"strings"

	"github.com/galewright/galewright/internal/token"
)

// readTokenKey reads the key that a --token-key value, ID=FILE, names.
func readTokenKey(text string) (token.Key, error) {
	id, path, hasSeparator := strings.Cut(text, "=")
	if !hasSeparator {
		return token.Key{}, fmt.Errorf("--token-key %q: expected ID=FILE", text)
	}
	content, err := os.ReadFile(path)
	if err != nil {
		return token.Key{}, fmt.Errorf("--token-key: %w", err)
	}
	return token.Key{ID: id, Secret: bytes.Trim(content, "\ufeff \t\r\n")}, nil
}
