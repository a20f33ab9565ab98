package bandwidth

// GetLastingRate returns what the route's successor on the same uplink may send at once. It is the part of the delivered rate that one drain leaves.
func (e *Estimator) GetLastingRate() float64 { return e.deliveryRate * tuned.decreaseGain }

// InheritRate raises the start rate of a new route to a result of GetLastingRate.
func (e *Estimator) InheritRate(rate float64) {
	e.inheritedRate = rate
	e.Restart(0)
}

// HasInheritedRate reports whether InheritRate has raised the rate, and no measurement has followed.
func (e *Estimator) HasInheritedRate() bool { return e.getInheritedRate() > tuned.startRate }

// getInheritedRate returns 0 if a busy relay has lowered the start rate.
func (e *Estimator) getInheritedRate() float64 {
	if e.grantedStartRate < tuned.startRate {
		return 0
	}
	return e.inheritedRate
}
