package keys

import (
	"errors"
	"strings"

	"github.com/galewright/galewright/internal/wire/token"
)

// TokenKeyFile names a token key and the file that holds its secret as text.
type TokenKeyFile struct{ ID, Path string }

// ParseTokenKeyFile parses ID=FILE.
func ParseTokenKeyFile(text string) (TokenKeyFile, error) {
	id, path, _ := strings.Cut(text, "=")
	file := TokenKeyFile{ID: strings.TrimSpace(id), Path: strings.TrimSpace(path)}
	if file.ID == "" || file.Path == "" {
		return TokenKeyFile{}, errors.New("expected ID=FILE")
	}
	return file, nil
}

// ReadKey reads the file.
func (f TokenKeyFile) ReadKey() (token.Key, error) {
	secret, err := ReadSecret(f.Path)
	return token.Key{ID: f.ID, Secret: []byte(secret)}, err
}

// ReadTokenKey reads the key that ID=FILE names.
func ReadTokenKey(text string) (token.Key, error) {
	file, err := ParseTokenKeyFile(text)
	if err != nil {
		return token.Key{}, err
	}
	return file.ReadKey()
}
