// Package rendezvous serves the holders of relay tickets. It forwards their sealed signals, and opens their paths from
// the relay's share of the admission budget. It performs no I/O and is not safe for concurrent use. See docs/tickets.md.
package rendezvous

import (
	"cmp"
	"crypto/rand"
	"slices"
	"sync/atomic"
	"time"

	"github.com/pion/stun/v4"

	"github.com/galewright/galewright/internal/server/relay/control"
	"github.com/galewright/galewright/internal/wire"
	"github.com/galewright/galewright/internal/wire/ticket"
)

const (
	// UsernamePrefix starts the TURN username of each ticket path.
	UsernamePrefix = "ticket-"
	// MaxMeetingCount exceeds the sessions of the largest cluster. A meeting takes about 1 kB.
	MaxMeetingCount = 1 << 16

	// pathTimeout is how long a path outlives its expert's last request, so that a link outage needs no admission.
	pathTimeout = time.Minute
	// needTimeout is how long a request waits for the budget without a repetition.
	needTimeout = 3 * time.Second
	// pathInterval is the least time between two paths of one meeting.
	pathInterval = 3 * time.Second
	// The tickets of a meeting are checked at first use, and then in each checkInterval while it has a path or both instances.
	checkInterval = 2 * time.Second
	// revocationRetention is how long a revoked meeting is remembered after its last request.
	revocationRetention = 10 * time.Minute
)

// Client is the verified address of a request. Its dynamic type must be comparable.
type Client interface {
	// SendPacket must not block, or modify packet.
	SendPacket(packet []byte)
}

// Owner holds the resources of paths.
type Owner interface {
	// AcceptsPath reports whether the relay has capacity for one more.
	AcceptsPath() bool
	SetPath(path *control.Path)
	RemovePath(username string)
}

// Config configures a [Table].
type Config struct {
	// Secret is control.Hello.TicketSecret.
	Secret      []byte
	Owner       Owner
	GetWallTime func() time.Time
	// OnGrant, if not nil, observes each admission.
	OnGrant func(now time.Duration)
}

// Stats are a Table's gauges and counters.
type Stats struct {
	MeetingCount int
	// GrantCount counts the paths that have been opened, and RefusalCount the requests with an unusable ticket.
	GrantCount, RefusalCount uint64
}

// Table holds the meetings of one relay.
type Table struct {
	config Config
	budget budget
	// meetings has the values of byKey, oldest first. waiting has those whose need may lack a path.
	byKey             map[meetingKey]*meeting
	meetings, waiting []*meeting
	stats             Stats
	refusalCount      atomic.Uint64
}

// NewTable returns the table of a relay process that starts at now.
func NewTable(now time.Duration, config Config) *Table {
	return &Table{config: config, budget: newBudget(now), byKey: map[meetingKey]*meeting{}}
}

// GetStats returns the current statistics.
func (t *Table) GetStats() Stats {
	t.stats.MeetingCount, t.stats.RefusalCount = len(t.meetings), t.refusalCount.Load()
	return t.stats
}

// Request is a packet whose ticket is authentic.
type Request struct {
	body          wire.RendezvousRequest
	claims        wire.TicketClaims
	encodedClaims []byte
	key           ticket.Key
}

// Authenticate opens an encoded wire.RendezvousPacket. It returns nil for a malformed packet, and also
// the answer for a forged one. Unlike the other methods, it is safe for concurrent use.
func (t *Table) Authenticate(encoded []byte) (request *Request, refusal []byte) {
	var packet wire.RendezvousPacket
	if len(encoded) > ticket.MaxPacketSize || packet.UnmarshalVT(encoded) != nil || len(packet.Sealed) == 0 {
		return nil, nil
	}
	request = &Request{encodedClaims: packet.Claims, key: ticket.DeriveKey(t.config.Secret, packet.Claims)}
	if !request.key.Open(ticket.Request, packet.Sealed, &request.body) || request.claims.UnmarshalVT(packet.Claims) != nil {
		t.refusalCount.Add(1)
		return nil, ticket.Encode(&wire.RendezvousPacket{Refusal: wire.TicketRefusal_TICKET_INVALID})
	}
	return request, nil
}

// HandleRequest sends at most one packet to client, and one to each address of the other peer.
func (t *Table) HandleRequest(now time.Duration, client Client, authentic *Request) (hasValidTicket bool) {
	request, claims, key := &authentic.body, &authentic.claims, authentic.key
	m, refusal := t.loadMeeting(now, claims)
	if m == nil {
		t.refusalCount.Add(1)
		sendResponse(key, &wire.RendezvousResponse{Sequence: request.Sequence, Refusal: refusal}, client)
		return false
	}
	sender, recipient := m.getParticipants(claims.Role)
	isAllowed, isFirst := sender.admitRequest(now, request.Sequence)
	if !isAllowed {
		return true
	}
	if isFirst && request.Part != nil {
		recipient.sendResponse(now, &wire.RendezvousResponse{Part: request.Part})
	}
	if sender.register(now, client, request.Sequence) {
		m.claims, sender.key, sender.expiresAt = authentic.encodedClaims, key, claims.ExpiresAt
		t.budget.handleClaim(claims.RelayShare)
		if claims.Role == wire.Role_EXPERT {
			t.applyNeed(now, m, request)
		}
	}
	if request.Sequence == sender.sequence && request.Part.GetIndex() == 0 {
		sendResponse(key, t.buildResponse(m, claims.Role, request), client)
	}
	return true
}

// loadMeeting returns the meeting of an authentic ticket, or else why it is refused.
func (t *Table) loadMeeting(now time.Duration, claims *wire.TicketClaims) (*meeting, wire.TicketRefusal) {
	key := getMeetingKey(claims)
	m := t.byKey[key]
	switch {
	case t.config.GetWallTime().Unix() >= claims.ExpiresAt:
		return nil, wire.TicketRefusal_TICKET_EXPIRED
	case m != nil && m.isRevoked:
		m.checkedAt = now
		return nil, wire.TicketRefusal_TICKET_REVOKED
	case m == nil && len(t.meetings) >= MaxMeetingCount:
		return nil, wire.TicketRefusal_RENDEZVOUS_FULL
	case m == nil:
		m = &meeting{key: key}
		t.byKey[key], t.meetings = m, append(t.meetings, m)
	}
	return m, wire.TicketRefusal_NO_TICKET_REFUSAL
}

func (t *Table) buildResponse(m *meeting, role wire.Role, request *wire.RendezvousRequest) *wire.RendezvousResponse {
	if role != wire.Role_EXPERT {
		return &wire.RendezvousResponse{Sequence: request.Sequence}
	}
	response := m.describePath()
	if m.path == nil && m.need < request.PathNeed {
		response.Refusal = wire.TicketRefusal_PATH_UNAVAILABLE
	}
	return response
}

// applyNeed makes the path of m follow the expert's request.
func (t *Table) applyNeed(now time.Duration, m *meeting, request *wire.RendezvousRequest) {
	need := min(request.PathNeed, wire.PathNeed_RECOVERY_PATH)
	if need > wire.PathNeed_KEEP_PATH && (m.path != nil || !t.config.Owner.AcceptsPath() || !t.budget.acceptsNeed(now, need)) {
		need = wire.PathNeed_KEEP_PATH
	}
	if need != m.need {
		m.need, m.neededAt = need, now
		if need > wire.PathNeed_KEEP_PATH && !slices.Contains(t.waiting, m) {
			t.waiting = append(t.waiting, m)
			t.grantPaths(now, m)
		}
	}
	switch {
	case need <= wire.PathNeed_NO_PATH_NEED:
		t.closePath(m)
	case m.path != nil && request.IceUfrag != "" && (m.path.IceUfrag != request.IceUfrag || m.path.IcePassword != request.IcePassword):
		m.path = m.path.CloneVT()
		m.path.IceUfrag, m.path.IcePassword = request.IceUfrag, request.IcePassword
		t.config.Owner.SetPath(m.path)
	}
}

// grantPaths serves the waiting meetings, most urgent first. It announces each path, except to requester, which gets an answer anyway.
func (t *Table) grantPaths(now time.Duration, requester *meeting) {
	t.waiting = slices.DeleteFunc(t.waiting, func(m *meeting) bool {
		if now >= m.expert.heardAt+needTimeout {
			m.need = min(m.need, wire.PathNeed_KEEP_PATH)
		}
		return m.need <= wire.PathNeed_KEEP_PATH
	})
	slices.SortStableFunc(t.waiting, func(a, b *meeting) int {
		return cmp.Or(cmp.Compare(b.need, a.need), cmp.Compare(a.neededAt, b.neededAt))
	})
	for _, m := range t.waiting {
		if now < m.nextPathAt {
			continue
		}
		if !t.config.Owner.AcceptsPath() || !t.budget.takeGrant(now, m.need) {
			return
		}
		if t.openPath(now, m); m != requester {
			m.expert.sendResponse(now, m.describePath())
		}
	}
}

func (t *Table) openPath(now time.Duration, m *meeting) {
	username := UsernamePrefix + rand.Text()
	m.password, m.nextPathAt = rand.Text(), now+pathInterval
	m.path = &control.Path{
		Username: username, Key: stun.NewLongTermIntegrity(username, control.Realm, m.password),
		Standby: m.need != wire.PathNeed_RECOVERY_PATH, RateCap: wire.TicketPathRate,
	}
	m.need = wire.PathNeed_KEEP_PATH
	t.config.Owner.SetPath(m.path)
	if t.stats.GrantCount++; t.config.OnGrant != nil {
		t.config.OnGrant(now)
	}
}

func (t *Table) closePath(m *meeting) {
	if m.path != nil {
		t.config.Owner.RemovePath(m.path.Username)
		m.path, m.password = nil, ""
	}
}

// Advance expires state and serves waiting requests. It returns the tickets that the shard leaders
// should check now. Call it in each control.ReportInterval.
func (t *Table) Advance(now time.Duration) (dueTickets [][]byte) {
	unixTime := t.config.GetWallTime().Unix()
	t.meetings = slices.DeleteFunc(t.meetings, func(m *meeting) bool {
		if now >= m.expert.heardAt+pathTimeout || unixTime >= m.expert.expiresAt {
			m.need = wire.PathNeed_NO_PATH_NEED
			t.closePath(m)
		}
		hasField, hasExpert := m.field.isPresent(now), m.expert.isPresent(now)
		isKept := m.path != nil || hasField || hasExpert || m.isRevoked && now < m.checkedAt+revocationRetention
		isInUse := m.path != nil || m.need > wire.PathNeed_KEEP_PATH || hasField && hasExpert
		if !isKept {
			delete(t.byKey, m.key)
		} else if !m.isRevoked && (m.checkedAt == 0 || isInUse && now >= m.checkedAt+checkInterval) {
			m.checkedAt, dueTickets = now, append(dueTickets, m.claims)
		}
		return !isKept
	})
	t.grantPaths(now, nil)
	return dueTickets
}

// Revoke closes the path of an encoded wire.TicketClaims, and refuses both instances from now on.
func (t *Table) Revoke(now time.Duration, encodedClaims []byte) {
	var claims wire.TicketClaims
	if claims.UnmarshalVT(encodedClaims) != nil {
		return
	}
	if m := t.byKey[getMeetingKey(&claims)]; m != nil {
		t.closePath(m)
		m.isRevoked, m.checkedAt, m.need = true, now, wire.PathNeed_NO_PATH_NEED
		for _, p := range []*participant{&m.field, &m.expert} {
			p.sendResponse(now, &wire.RendezvousResponse{Sequence: p.sequence, Refusal: wire.TicketRefusal_TICKET_REVOKED})
			p.clients = nil
		}
	}
}

// SetShare sets the paths a second that the signaling nodes have assigned to the relay.
func (t *Table) SetShare(share uint32) { t.budget.share, t.budget.isAssigned = share, true }

// RecordLeader records that a shard leader has been heard. It returns true if the next report starts a loan.
func (t *Table) RecordLeader(now time.Duration) (startsLoan bool) {
	couldLend := t.budget.canLend(now)
	t.budget.recordLeader(now)
	return !couldLend && t.budget.canLend(now)
}

// FillReport adds the share and its loan to a report that has its UptimeUs and is sent at now.
func (t *Table) FillReport(now time.Duration, report *control.Report) {
	if report.Share = t.budget.share; !t.budget.canLend(now) {
		return
	}
	stalledCount := 0
	for _, m := range t.waiting {
		if m.need == wire.PathNeed_RECOVERY_PATH {
			stalledCount++
		}
	}
	renewed := t.budget.renewLoan(now, stalledCount)
	report.KeptShare, report.ShareLentUntilUs = renewed.keptShare, report.UptimeUs+(renewed.expiresAt-now).Microseconds()
}
