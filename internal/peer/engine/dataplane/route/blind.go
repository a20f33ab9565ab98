package route

import "github.com/galewright/galewright/internal/wire"

// FindRelayBeside returns the best relay route on the uplink of route, or route if there is none.
// Unlike a direct route, it still leads to the other peer after a change of this peer's address.
func (t *Table) FindRelayBeside(route *Route) *Route {
	relayed := t.findBest(route, func(other *Route) bool {
		return other.uplink == route.uplink && other.path.Kind == wire.PathKind_RELAY && !other.IsStream()
	})
	if relayed == nil {
		return route
	}
	return relayed
}

// SetSendingBlind states whether keyframes with their own checks probe the relay, so that fewer other checks suffice.
func (t *Table) SetSendingBlind(isSendingBlind bool) { t.isSendingBlind = isSendingBlind }

// IsRestarting reports whether the route has carried payload for only a short time since an outage or since it was idle.
func (r *Route) IsRestarting() bool {
	return r.isIdle || r.history.arrivedSentAt < max(r.resumedAt, r.activeSince)+outageTimeout
}
