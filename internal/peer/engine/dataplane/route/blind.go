package route

import (
	"time"

	"github.com/galewright/galewright/internal/wire"
)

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

// SetBlindSending states whether an outage would get blind keyframes, and whether some
// are leaving. Their own checks then probe the relay, so that fewer other checks suffice.
func (t *Table) SetBlindSending(canSend, isSending bool) {
	t.canSendBlind, t.isSendingBlind = canSend, isSending
}

// getSilenceTimeout returns the lateness from which a route is silent. Blind keyframes also arrive if only the reports
// have failed, and unlike the frames that they replace they survive a change of address, so they may start sooner.
func (t *Table) getSilenceTimeout(now time.Duration) time.Duration {
	if t.canSendBlind && now-t.heardAt >= outageTimeout {
		return outageTimeout
	}
	return SilenceTimeout
}

// IsRestarting reports whether the route has carried payload for only a short time since an outage or since it was idle.
func (r *Route) IsRestarting() bool {
	return r.isIdle || r.history.arrivedSentAt < max(r.resumedAt, r.activeSince)+outageTimeout
}
