package keys

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBothEndsVerifyCertificatesAtTheIdentitysTime(t *testing.T) {
	other := newIdentity(t, RoleSignaling, newAuthority(t, "first"))
	local := *other
	local.CurrentTime = time.Now().Add(-2 * time.Hour)
	require.ErrorContains(t, runHandshake(t, &local, other, false), "not yet valid")
	require.ErrorContains(t, runHandshake(t, other, &local, false), "not yet valid")
}
