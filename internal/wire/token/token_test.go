package token_test

import (
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/wire/token"
)

var (
	issueTime = time.Unix(1_800_000_000, 0)
	oldKey    = token.Key{ID: "old", Secret: []byte(strings.Repeat("o", token.MinSecretBytes))}
	newKey    = token.Key{ID: "new", Secret: []byte(strings.Repeat("n", token.MinSecretBytes))}
)

func newKeySet(t testing.TB, keys ...token.Key) *token.KeySet {
	set, err := token.NewKeySet(keys...)
	require.NoError(t, err)
	return set
}

func issueToken(t testing.TB, set *token.KeySet) string {
	signed, err := set.Issue("turbine-7", token.RoleField, issueTime, time.Hour)
	require.NoError(t, err)
	return signed
}

func TestClaimsRoundTrip(t *testing.T) {
	set := newKeySet(t, oldKey)
	expected := token.Claims{
		SessionID: "turbine-7", Role: token.RoleField, IssuedAt: issueTime, ExpiresAt: issueTime.Add(time.Hour),
	}
	verified, err := set.Verify(issueToken(t, set), issueTime)
	require.NoError(t, err)
	require.Equal(t, expected, verified)
	unverified, err := token.ParseUnverified(issueToken(t, set))
	require.NoError(t, err)
	require.Equal(t, expected, unverified)
}

func TestValidityPeriod(t *testing.T) {
	set := newKeySet(t, oldKey)
	for offset, expected := range map[time.Duration]error{
		-time.Hour: token.ErrInvalid, -time.Minute: nil, time.Hour - time.Second: nil, time.Hour: token.ErrExpired,
	} {
		_, err := set.Verify(issueToken(t, set), issueTime.Add(offset))
		require.ErrorIs(t, err, expected, "offset %v", offset)
	}
}

func TestExpiredTokenWithWrongSecretIsInvalid(t *testing.T) {
	signed := issueToken(t, newKeySet(t, token.Key{ID: oldKey.ID, Secret: newKey.Secret}))
	_, err := newKeySet(t, oldKey).Verify(signed, issueTime.Add(2*time.Hour))
	require.ErrorIs(t, err, token.ErrInvalid)
}

func TestKeyRotation(t *testing.T) {
	set := newKeySet(t, oldKey)
	oldToken := issueToken(t, set)
	require.NoError(t, set.ReplaceKeys(newKey, oldKey))
	newToken := issueToken(t, set)
	_, err := set.Verify(oldToken, issueTime)
	require.NoError(t, err)

	require.NoError(t, set.ReplaceKeys(newKey))
	_, err = set.Verify(oldToken, issueTime)
	require.ErrorContains(t, err, `unknown key ID "old"`)

	shortKey := token.Key{ID: "short", Secret: []byte("secret")}
	for _, keys := range [][]token.Key{nil, {oldKey, oldKey}, {{Secret: oldKey.Secret}}, {shortKey}} {
		require.ErrorIs(t, set.ReplaceKeys(keys...), token.ErrKey)
	}
	_, err = set.Verify(newToken, issueTime)
	require.NoError(t, err, "a rejected replacement must keep the previous keys")
}

func TestTokensFromOtherIssuers(t *testing.T) {
	verifyClaims := func(method jwt.SigningMethod, key any, omittedClaim string) error {
		claims := jwt.MapClaims{"sid": "a", "role": "expert", "iat": issueTime.Unix(), "exp": issueTime.Unix() + 60}
		delete(claims, omittedClaim)
		unsigned := jwt.NewWithClaims(method, claims)
		unsigned.Header["kid"] = oldKey.ID
		signed, err := unsigned.SignedString(key)
		require.NoError(t, err)
		_, err = newKeySet(t, oldKey).Verify(signed, issueTime)
		return err
	}
	require.NoError(t, verifyClaims(jwt.SigningMethodHS256, oldKey.Secret, ""))
	require.ErrorIs(t, verifyClaims(jwt.SigningMethodNone, jwt.UnsafeAllowNoneSignatureType, ""), token.ErrInvalid)
	require.ErrorIs(t, verifyClaims(jwt.SigningMethodHS512, oldKey.Secret, ""), token.ErrInvalid)
	for _, claim := range []string{"sid", "role", "iat", "exp"} {
		require.ErrorIs(t, verifyClaims(jwt.SigningMethodHS256, oldKey.Secret, claim), token.ErrInvalid, claim)
	}
}

func TestLimits(t *testing.T) {
	set := newKeySet(t, oldKey)
	require.NoError(t, token.ValidateSessionID(strings.Repeat("a", token.MaxSessionIDBytes)))
	for _, id := range []string{"", "..", "a/b", "a:b", "a\n", "é", strings.Repeat("a", token.MaxSessionIDBytes+1)} {
		_, err := set.Issue(id, token.RoleField, issueTime, time.Hour)
		require.ErrorIs(t, err, token.ErrSessionID, "%q", id)
	}
	_, err := set.Issue("a", "operator", issueTime, time.Hour)
	require.ErrorIs(t, err, token.ErrRole)
	_, err = set.Issue("a", token.RoleField, issueTime, 0)
	require.ErrorContains(t, err, "lifetime")
	_, err = set.Verify(strings.Repeat("a", token.MaxTokenBytes+1), issueTime)
	require.ErrorContains(t, err, "exceed the limit")
}

func FuzzVerify(f *testing.F) {
	set := newKeySet(f, oldKey)
	f.Add(issueToken(f, set))
	f.Add("e30.bnVsbA.")
	f.Fuzz(func(t *testing.T, input string) {
		if claims, err := token.ParseUnverified(input); err == nil {
			require.NoError(t, token.ValidateSessionID(claims.SessionID))
		}
		if claims, err := set.Verify(input, issueTime); err == nil {
			require.Equal(t, "turbine-7", claims.SessionID)
		}
	})
}

func TestNotBeforeHasTheLeewayOfTheIssueTime(t *testing.T) {
	for aheadSeconds, expected := range map[int64]error{10: nil, 300: nil, 301: token.ErrNotYetValid} {
		now := issueTime.Unix()
		claims := jwt.MapClaims{"sid": "a", "role": "expert", "iat": now, "nbf": now + aheadSeconds, "exp": now + 600}
		unsigned := jwt.NewWithClaims(jwt.SigningMethodHS256, claims)
		unsigned.Header["kid"] = oldKey.ID
		signed, err := unsigned.SignedString(oldKey.Secret)
		require.NoError(t, err)
		_, err = newKeySet(t, oldKey).Verify(signed, issueTime)
		require.ErrorIs(t, err, expected, "nbf %d s ahead", aheadSeconds)
	}
}
