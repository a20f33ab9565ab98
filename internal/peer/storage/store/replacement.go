package store

// ReplacementChecker is an optional method of a [Session].
type ReplacementChecker interface {
	// IsReplaced reports, without a write, whether a newer instance has opened the session.
	IsReplaced() bool
}

// IsReplaced returns false unless session is a [ReplacementChecker] that has been replaced.
func IsReplaced(session any) bool {
	checker, canCheck := session.(ReplacementChecker)
	return canCheck && checker.IsReplaced()
}
