package ice

import (
	"net/netip"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/peer/transport"
	"github.com/galewright/galewright/internal/platform/network"
)

const (
	// failureReportDelay is how long a request stays unanswered before the user is told.
	failureReportDelay = 2 * time.Second
	// maxFailureCount bounds the reports that an uplink remembers in order not to repeat them.
	maxFailureCount = 64
)

func (a *Agent) reportFailure(u *uplink, protocol transport.Protocol, remote, cause string) {
	failure := transport.RouteFailure{Uplink: u.Name, Protocol: protocol, Remote: remote, Cause: cause}
	if !slices.Contains(u.failures, failure) {
		u.failures = append(u.failures[len(u.failures)/maxFailureCount:], failure)
		a.owner.RouteFailed(failure)
	}
}

// reportTimeouts reports the unanswered requests of the uplinks that should have a route, but have none.
func (a *Agent) reportTimeouts(now time.Duration) {
	for _, u := range a.uplinks {
		if u != a.uplinks[0] && !u.HasDefaultRoute() || a.assessUplink(now, u).hasUsableRoute {
			continue
		}
		for _, s := range u.sockets {
			a.reportIfOverdue(now, a.getUnansweredSince(u), &s.endpoint, a.findServer(s), "no response from the relay")
		}
		for _, p := range a.pairs {
			if p.local.uplink == u && p.remote.Type != Host {
				a.reportIfOverdue(now, p.schedule.PendingSince, p.local, p.remote.Address, "no response from the other peer")
			}
		}
	}
}

func (a *Agent) reportIfOverdue(now, sentAt time.Duration, local *endpoint, remote netip.AddrPort, cause string) {
	if now < sentAt+failureReportDelay {
		a.scheduleAdvance(sentAt + failureReportDelay)
	} else if remote.IsValid() {
		if local.socket != nil && local.socket.writeErr != nil {
			cause = network.DescribeError(local.socket.writeErr)
		}
		a.reportFailure(local.uplink, local.getProtocol(), remote.String(), cause)
	}
}
