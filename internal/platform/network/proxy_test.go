package network

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/platform/clock"
)

func TestMalformedProxyURLIsRefusedInsteadOfBypassed(t *testing.T) {
	t.Setenv("https_proxy", "")
	t.Setenv("no_proxy", "exempt.invalid")
	for value, isValid := range map[string]bool{
		"proxy:3128":                          true,
		"http://user:a%23b@proxy:3128/":       true,
		"user:secret@proxy:3128":              true,
		"http://user:a#b@proxy:3128":          false,
		"http://user:12/b@proxy:3128":         false,
		"http://user:100%@proxy:3128":         false,
		`http://PLANT\user:secret@proxy:3128`: false,
	} {
		t.Setenv("HTTPS_PROXY", value+"\r\n")
		access := NewAccess(Host{}, clock.NewSystem())
		if proxyURL, err := access.FindProxy("node.invalid:443"); isValid {
			require.NoError(t, err, value)
			require.Equal(t, "proxy:3128", proxyURL.Host)
		} else {
			require.ErrorIs(t, err, ErrMalformedProxyURL, value)
		}
		proxyURL, err := access.FindProxy("exempt.invalid:443")
		require.NoError(t, err)
		require.Nil(t, proxyURL)
	}
}
