package ice

import (
	"net/netip"
	"slices"
	"time"

	"github.com/pion/stun/v4"

	"github.com/galewright/galewright/internal/peer/transport/turnclient"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/wire/turnwire"
)

// minBindingInterval bounds the Binding requests that the checks of a socket cause.
const minBindingInterval = 500 * time.Millisecond

// binding tracks the server-reflexive address of a socket.
type binding struct {
	turnclient.Schedule
	transactionID [stun.TransactionIDSize]byte
	sentAt        time.Duration
	// mapped is invalid until the first response.
	mapped netip.AddrPort
}

func newBinding() binding {
	return binding{Schedule: turnclient.NewSchedule(clock.Never), sentAt: -minBindingInterval}
}

// requestBinding asks the servers for the address of s, which may have changed.
func (a *Agent) requestBinding(now time.Duration, s *socket) {
	if b := &s.binding; now-b.sentAt >= minBindingInterval && !a.usesAllocationsOnly() && a.findServer(s).IsValid() {
		b.DueAt = now
		a.scheduleAdvance(now)
	}
}

func (a *Agent) advanceBinding(now time.Duration, s *socket) {
	b := &s.binding
	if isFirst := b.PendingSince == clock.Never; b.TakeDue(now, 2*turnclient.MinRetryInterval) {
		if isFirst {
			b.transactionID = stun.NewTransactionID()
		}
		b.sentAt = now
		request := stun.MustBuild(stun.NewTransactionIDSetter(b.transactionID), stun.BindingRequest, stun.Fingerprint)
		a.sendToServers(s, request.Raw)
	}
	a.scheduleAdvance(b.DueAt)
}

// handleBindingResponse reports whether packet answers the Binding request of s. Only the first response counts.
func (a *Agent) handleBindingResponse(now time.Duration, s *socket, packet []byte) bool {
	if !turnwire.IsResponse(packet) {
		return false
	}
	b := &s.binding
	var response stun.Message
	if turnwire.DecodeMessage(packet, &response) != nil || response.TransactionID != b.transactionID {
		return false
	}
	mapped, err := turnwire.GetAddress(&response, stun.AttrXORMappedAddress)
	if err != nil || b.PendingSince == clock.Never {
		return true
	}
	b.Schedule = turnclient.NewSchedule(clock.Never)
	a.scheduleAdvance(now)
	if mapped != b.mapped {
		b.mapped = mapped
		a.mappingChanged(now, s)
		a.owner.CandidatesChanged(now)
	}
	return true
}

// DescribeLocal returns the local credentials and candidates. complete is false
// while a server's response is still expected to add a candidate.
func (a *Agent) DescribeLocal() (description Description, complete bool) {
	description, complete = Description{Credentials: a.local, IsNative: true}, true
	add := func(candidateType CandidateType, address netip.AddrPort, base *endpoint) {
		priority := computePriority(candidateType, base.preference)
		description.Candidates = append(description.Candidates, Candidate{candidateType, address, priority})
	}
	for _, local := range a.listEndpoints() {
		if local.client != nil {
			add(Relayed, local.address, local)
			continue
		}
		if b := &local.socket.binding; !b.mapped.IsValid() {
			complete = complete && b.DueAt == clock.Never
		} else if a.isRelayPath() || b.mapped != local.address {
			add(ServerReflexive, b.mapped, local)
		}
		// A relay sees, and must permit, only the mapped address.
		if !a.isRelayPath() {
			add(Host, local.address, local)
		}
	}
	awaitsAllocation := func(u *uplink) bool {
		return len(u.clients) > 0 && !slices.ContainsFunc(u.clients, (*relayClient).isAllocated)
	}
	return description, complete && !slices.ContainsFunc(a.uplinks, awaitsAllocation)
}
