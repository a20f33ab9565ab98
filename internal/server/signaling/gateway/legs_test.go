package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/wire"
	"github.com/galewright/galewright/internal/wire/token"
)

func TestTokenOpensOnlyTheLegsOfItsSessionAndRole(t *testing.T) {
	direct := wire.FormatLegID("ana", "ben", 3)
	for name, test := range map[string]struct {
		sessionID, legID    string
		role                token.Role
		isKnown, isAccepted bool
	}{
		"the technician":      {"ana", direct, token.RoleField, true, true},
		"the expert":          {"ben", direct, token.RoleExpert, true, true},
		"another expert":      {"chloe", direct, token.RoleExpert, true, false},
		"the other role":      {"ben", direct, token.RoleField, true, false},
		"the role of an SFU":  {"sfu", wire.FormatLegID("ana", "", 0), token.RoleExpert, true, false},
		"an ordinary session": {"ana", "ben", token.RoleField, true, false},
		"a malformed ID":      {"ana", direct + "/", token.RoleField, true, false},
		"a creation":          {"ana", direct, token.RoleField, false, false},
	} {
		claims := token.Claims{SessionID: test.sessionID, Role: test.role}
		err := selectLeg(&claims, &wire.Hello{LegSessionId: test.legID, SessionKnown: test.isKnown})
		require.Equal(t, test.isAccepted, err == nil, name)
		require.Equal(t, test.isAccepted, claims.SessionID == test.legID, name)
	}
}
