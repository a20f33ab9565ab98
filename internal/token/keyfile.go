package token

import (
	"bytes"
	"fmt"
	"os"
	"strings"
)

// ReadKey reads the key that a --token-key value, ID=FILE, names.
func ReadKey(text string) (Key, error) {
	id, path, hasSeparator := strings.Cut(text, "=")
	if !hasSeparator {
		return Key{}, fmt.Errorf("--token-key %q: expected ID=FILE", text)
	}
	content, err := os.ReadFile(path)
	if err != nil {
		return Key{}, fmt.Errorf("--token-key: %w", err)
	}
	return Key{ID: id, Secret: bytes.Trim(content, "\ufeff \t\r\n")}, nil
}
