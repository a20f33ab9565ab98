package relay

import (
	"slices"
	"time"

	"github.com/pion/stun/v4"

	"github.com/galewright/galewright/internal/server/relay/packetio"
	"github.com/galewright/galewright/internal/wire/turnwire"
)

const (
	// reservationTimeout is how long an Allocate with an unknown username waits for
	// its reservation, which takes another route than the grant. It covers a control
	// connection that is being redialed. Clients treat a second 401 as final.
	reservationTimeout = 2 * time.Second
	// maxDeferredRequests is the cluster's default admission budget for ten seconds.
	maxDeferredRequests = 4096
)

// deferredRequest is an Allocate request that waits for its reservation.
type deferredRequest struct {
	client    endpoint
	packet    []byte
	username  string
	expiresAt time.Duration
}

// deferRequestLocked stores r until its reservation arrives. A retransmission
// replaces the stored request and keeps its deadline.
func (s *Server) deferRequestLocked(r *request, username string) bool {
	deferred, found := s.deferred[r.client.getFiveTuple()]
	if r.resumed || !found && (len(s.deferred) == maxDeferredRequests || !s.allowUnauthenticated(r)) {
		return false
	}
	if !found || deferred.username != username {
		deferred = deferredRequest{client: r.client, username: username, expiresAt: r.now + reservationTimeout}
	}
	deferred.packet = slices.Clone(r.message.Raw)
	s.deferred[r.client.getFiveTuple()] = deferred
	return true
}

// resumeDeferredRequests answers the requests whose reservation has arrived or timed out.
func (s *Server) resumeDeferredRequests(writer packetio.Writer) {
	now := s.clock.Now()
	var ready []deferredRequest
	s.mutex.Lock()
	for key, deferred := range s.deferred {
		if now >= deferred.expiresAt || s.reservations.AllowsAllocation(deferred.username) {
			ready = append(ready, deferred)
			delete(s.deferred, key)
		}
	}
	s.mutex.Unlock()
	for _, deferred := range ready {
		var message stun.Message
		if turnwire.DecodeMessage(deferred.packet, &message) == nil {
			s.handleRequest(writer, &request{message: &message, client: deferred.client, now: now, resumed: true})
		}
	}
	writer.Flush()
}
