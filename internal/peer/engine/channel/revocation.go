package channel

import "time"

const (
	// finalRepetitionCount is how often the application may supply a revoked token again. A token is
	// dated in seconds, so an issuer with a slow clock can sign the same one twice.
	finalRepetitionCount = 2
	// maxRevocationBackoff bounds the added delay between the dials, and the fetches, for one revoked token.
	maxRevocationBackoff = 30 * time.Second
)

// revocation follows the application's attempts to replace a token that the registry has revoked.
type revocation struct {
	// token is empty unless the token of the next hello is revoked.
	token           string
	firstRefusedAt  time.Duration
	repetitionCount int
	// isFinal is true once the application has had its time to replace token.
	isFinal bool
	// backoff is 0 unless isFinal.
	backoff time.Duration
}

func (r *revocation) handleRefusal(now time.Duration, token string) {
	if token != r.token {
		*r = revocation{token: token, firstRefusedAt: now}
	}
	if r.isFinal = r.repetitionCount >= finalRepetitionCount || now-r.firstRefusedAt >= tokenRenewalTimeout; r.isFinal {
		r.backoff = min(max(2*r.backoff, tokenRetryInterval), maxRevocationBackoff)
	}
}

// handleToken takes the application's answer, and returns the backoff that a new token cancels.
func (r *revocation) handleToken(token string) (cancelledBackoff time.Duration) {
	if r.repetitionCount++; token != r.token {
		cancelledBackoff, *r = r.backoff, revocation{}
	}
	return cancelledBackoff
}

// IsTokenRevoked reports whether the registry refuses the token for good, and the application has supplied no other.
func (c *Channel) IsTokenRevoked() bool { return c.refusals.revocation.isFinal }
