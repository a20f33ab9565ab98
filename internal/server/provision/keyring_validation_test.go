package provision

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKeyringWithAnUnusableEntryIsRefused(t *testing.T) {
	path, usable := filepath.Join(t.TempDir(), keyringFile), strings.Repeat("a", 64)
	for _, test := range []struct {
		kind     Kind
		entries  []secret
		expected string
	}{
		{kindTokenKey, []secret{{Generation: 1}}, "secrets.token-key[0].value: the value is missing"},
		{kindAuthority, []secret{{Generation: 1}}, "secrets.ca[0].value: the value is missing"},
		{kindAdminKey, []secret{{1, usable}, {2, "short"}}, "secrets.admin-key[1].value: the value has 5 characters"},
		{kindReadOnlyKey, []secret{{1, usable + "\n" + usable}}, "expected one line"},
		{kindWebhookSecret, []secret{{1, usable + "!"}}, "base64"},
		{kindRelayAdminKey, []secret{{Value: usable}}, "generation is 0"},
		{kindTokenKey, []secret{{1, usable}, {1, usable}}, "secrets.token-key[1].generation is 1"},
		{"token-keys", []secret{{1, usable}}, `the kind "token-keys"`},
	} {
		ring, err := generateKeyring()
		require.NoError(t, err)
		ring.Secrets[test.kind] = test.entries
		require.NoError(t, ring.writeFile(path))
		_, err = readKeyring(path)
		require.ErrorContains(t, err, test.expected)
	}
}
