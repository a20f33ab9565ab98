package registry

import (
	"time"

	"github.com/galewright/galewright/internal/wire"
)

// A token is revoked if its session may have ended since it was issued: by the deletion
// of an earlier session with its ID, or by a rollback, which may have lost an end.

// maxTokenLeadSeconds is how far in the future package token accepts an issue time.
const maxTokenLeadSeconds = 300

var (
	tokenOfEarlierSession = Result{
		Code: wire.Result_INVALID, Error: wire.ErrorCode_TOKEN_EXPIRED,
		Message: "the token may belong to an earlier session with this ID, which has ended; a newer token is required",
	}
	tokenBeforeRollback = Result{
		Code: wire.Result_INVALID, Error: wire.ErrorCode_TOKEN_EXPIRED,
		Message: "the token was issued before the cluster was restored; a newer token is required",
	}
)

// IsOfEarlierSession reports whether r refuses a token because a deleted session had its ID.
func (r Result) IsOfEarlierSession() bool { return r.Message == tokenOfEarlierSession.Message }

// GetTokenMargin returns RegisterInstance.TokenMarginS for a token that an application has dated. A deletion follows
// the end by at least retention, so the margin covers the rest of the lead that the application's clock may have.
func GetTokenMargin(retention time.Duration, formatVersion uint32) int64 {
	if format(formatVersion).getRules().revokesTokensNearEndOnly {
		return 0
	}
	return max(0, maxTokenLeadSeconds+1-int64(retention/time.Second))
}

// CheckToken returns the error of a revoked token, or APPLIED. An ended session
// revives for nobody, so its own tokens can still fetch and confirm its outcomes.
func (r *Registry) CheckToken(session *Session, issuedAt, marginS int64) Result {
	switch {
	case session.MinTokenIssuedAt != 0 && issuedAt < session.MinTokenIssuedAt+marginS:
		return tokenOfEarlierSession
	case r.restoredAt != 0 && issuedAt < r.restoredAt && !session.HasEnded():
		return tokenBeforeRollback
	}
	return applied
}

// WasRolledBackAfter reports whether a rollback of the call followed issuedAt.
func (c *Call) WasRolledBackAfter(issuedAt time.Time) bool {
	return c.RestoredAtMs != 0 && issuedAt.Unix() < c.RestoredAtMs/1000
}

// checkToken accepts a command that is nil.
func (r *Registry) checkToken(session *Session, command *RegisterInstance) Result {
	if command == nil {
		return applied
	}
	return r.CheckToken(session, command.TokenIssuedAt, command.TokenMarginS)
}
