package gateway

import (
	"fmt"

	"github.com/galewright/galewright/internal/wire"
	"github.com/galewright/galewright/internal/wire/token"
)

// selectLeg replaces the session of claims with the secondary leg that hello names, if it names one.
func selectLeg(claims *token.Claims, hello *wire.Hello) error {
	if hello.LegSessionId == "" {
		return nil
	}
	role := wire.Role_EXPERT
	if claims.Role == token.RoleField {
		role = wire.Role_FIELD
	}
	// Without SessionKnown, the hello could create the session.
	if !hello.SessionKnown || !wire.IsLegOf(hello.LegSessionId, claims.SessionID, role) || token.ValidateSessionID(hello.LegSessionId) != nil {
		return fmt.Errorf("%w: the session %.128q is no known leg of the token's session", token.ErrInvalid, hello.LegSessionId)
	}
	claims.SessionID = hello.LegSessionId
	return nil
}
