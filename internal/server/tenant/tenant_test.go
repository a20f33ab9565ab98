package tenant

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestParseNameRefusesWhatCouldOverlapAnotherPrefix(t *testing.T) {
	name, err := ParseName(" Acme-2 ")
	require.NoError(t, err)
	require.Equal(t, Name("acme-2"), name)
	for _, text := range []string{"", "acme_", "a__b", "a.b", "-a", "a/b", strings.Repeat("a", 33)} {
		_, err := ParseName(text)
		require.Error(t, err, text)
	}
}

func TestIDOfASessionInACallWithoutATenantHasNoOwner(t *testing.T) {
	require.Empty(t, FindOwner("survey.ana__1.suffix"))
}

func FuzzQualifiedIDHasExactlyOneOwner(f *testing.F) {
	for _, id := range []string{"", "x", "_x", "acme__x", "acme-2__x", "ACME__x"} {
		f.Add(id)
	}
	f.Fuzz(func(t *testing.T, id string) {
		qualified := Name("acme").QualifyID(id)
		require.Equal(t, Name("acme"), FindOwner(qualified))
		require.False(t, Name("acme-2").OwnsID(qualified))
		require.Equal(t, qualified, Name("acme").QualifyID(qualified))
		require.Equal(t, id, Name("").QualifyID(id))
	})
}
