package token_test

import (
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/wire/token"
)

// orderedClaims is encoded as its JSON text.
type orderedClaims struct {
	jwt.RegisteredClaims
	json.RawMessage
}

func TestClaimThatDiffersInCaseIsIgnored(t *testing.T) {
	expected := token.Claims{
		SessionID: "a", Role: token.RoleField, Subject: "ann", IssuedAt: issueTime, ExpiresAt: issueTime.Add(time.Hour),
	}
	for _, extraClaim := range []string{
		`"Sid":"login-42"`, `"ſid":"b"`, `"Role":"expert"`, `"ROLE":["Technician"]`, `"Sub":7`, `"Site":"x"`,
		`"Exp":1900000000`, `"Iat":1`, `"NBF":1900000000`,
	} {
		content := fmt.Appendf(nil, `{"sid":"a","role":"field","sub":"ann","iat":%d,"exp":%d,%s}`,
			expected.IssuedAt.Unix(), expected.ExpiresAt.Unix(), extraClaim)
		unsigned := jwt.NewWithClaims(jwt.SigningMethodHS256, orderedClaims{RawMessage: content})
		unsigned.Header["kid"] = oldKey.ID
		signed, err := unsigned.SignedString(oldKey.Secret)
		require.NoError(t, err)

		verified, err := newKeySet(t, oldKey).Verify(signed, issueTime)
		require.NoError(t, err, extraClaim)
		require.Equal(t, expected, verified, extraClaim)
		unverified, err := token.ParseUnverified(signed)
		require.NoError(t, err, extraClaim)
		require.Equal(t, expected, unverified, extraClaim)
	}
}
