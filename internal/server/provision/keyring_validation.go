package provision

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/galewright/galewright/internal/server/admin/webhook"
	"github.com/galewright/galewright/internal/server/keys"
)

// validateSecrets rejects every entry that a node would refuse, before any node's files are replaced.
func (r *keyring) validateSecrets() error {
	for _, kind := range slices.Sorted(maps.Keys(r.Secrets)) {
		if !slices.Contains(Kinds, kind) {
			return fmt.Errorf("secrets has the kind %q, expected one of %v", kind, Kinds)
		}
		entries := r.Secrets[kind]
		for index, entry := range entries {
			if entry.Generation < 1 || index > 0 && entry.Generation == entries[0].Generation {
				return fmt.Errorf(
					"secrets.%s[%d].generation is %d, expected a unique integer from 1 up", kind, index, entry.Generation,
				)
			}
			if err := validateSecretValue(kind, entry.Value); err != nil {
				return fmt.Errorf("secrets.%s[%d].value: %w", kind, index, err)
			}
		}
	}
	return nil
}

func validateSecretValue(kind Kind, value string) error {
	if value == "" {
		return errors.New("the value is missing")
	}
	if kind == kindAuthority {
		_, err := keys.ParseAuthority(value)
		return err
	}
	parsed, err := keys.ParseSecret(value)
	if err != nil {
		return err
	}
	if len(parsed) < secretBytes {
		return fmt.Errorf("the value has %d characters, the minimum is %d", len(parsed), secretBytes)
	}
	if kind == kindWebhookSecret {
		_, err = webhook.NewSigner([]string{parsed})
	}
	return err
}
