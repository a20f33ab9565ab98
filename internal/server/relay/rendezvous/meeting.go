package rendezvous

import (
	"slices"
	"time"

	"github.com/galewright/galewright/internal/server/relay/control"
	"github.com/galewright/galewright/internal/server/relay/ratelimit"
	"github.com/galewright/galewright/internal/wire"
	"github.com/galewright/galewright/internal/wire/ticket"
)

const (
	// maxClientCount addresses of one instance get the other's signals: one for each of its uplinks.
	maxClientCount = 4
	// presenceTimeout is the time without a request after which nothing is sent to an instance. It covers two lost refreshes.
	presenceTimeout = 16 * time.Second
	// An instance may send one request in each requestInterval, and requestBurst ahead of that. The burst holds the largest signal.
	requestInterval, requestBurst = 20 * time.Millisecond, 2 * time.Second
)

// meetingKey names one pair of instances, whichever of their tickets they present.
type meetingKey struct {
	sessionID                         string
	sessionCreatedAtMs                int64
	fieldGeneration, expertGeneration uint64
}

func getMeetingKey(claims *wire.TicketClaims) meetingKey {
	return meetingKey{claims.SessionId, claims.SessionCreatedAtMs, claims.FieldGeneration, claims.ExpertGeneration}
}

// meeting is all that a relay holds for one pair of instances.
type meeting struct {
	key           meetingKey
	field, expert participant
	// claims are those of the newest request, and checkedAt is when they were last due for the shard leader's check.
	claims    []byte
	checkedAt time.Duration
	isRevoked bool

	// need is the expert's newest. It has been the same since neededAt.
	need     wire.PathNeed
	neededAt time.Duration
	// path and password are set while the relay holds a path. The next one may open at nextPathAt.
	path       *control.Path
	password   string
	nextPathAt time.Duration
}

// participant is one instance of a meeting.
type participant struct {
	key ticket.Key
	// clients have delivered the request with the highest sequence, at heardAt.
	clients  []Client
	sequence uint64
	heardAt  time.Duration
	// received has one bit for sequence, and for each of the 63 before it.
	received uint64
	// expiresAt is that of the ticket, in Unix seconds.
	expiresAt int64
	// copies limits the requests that have arrived before, so that a replay cannot spend the rate of new ones.
	requests, copies ratelimit.Schedule
}

// getParticipants returns the participant with role, and the other one.
func (m *meeting) getParticipants(role wire.Role) (sender, recipient *participant) {
	if role == wire.Role_EXPERT {
		return &m.expert, &m.field
	}
	return &m.field, &m.expert
}

// admitRequest reports whether the request with sequence is within its rate, and arrives for the first time. It precedes register.
func (p *participant) admitRequest(now time.Duration, sequence uint64) (isAllowed, isFirst bool) {
	received := p.received<<(sequence-p.sequence) | 1
	if sequence <= p.sequence {
		received = p.received | 1<<(p.sequence-sequence)
	}
	schedule := &p.copies
	if isFirst = sequence > p.sequence || received != p.received; isFirst {
		schedule = &p.requests
	}
	if _, isAllowed = schedule.Reserve(now, requestInterval, requestBurst); isAllowed {
		p.received = received
	}
	return isAllowed, isFirst
}

// register reports whether a request is the newest so far. A copy from another uplink only adds its address.
func (p *participant) register(now time.Duration, client Client, sequence uint64) (isNew bool) {
	if isNew = sequence > p.sequence; isNew {
		p.clients, p.sequence, p.heardAt = []Client{client}, sequence, now
	} else if sequence == p.sequence && len(p.clients) < maxClientCount && !slices.Contains(p.clients, client) {
		p.clients = append(p.clients, client)
	}
	return isNew
}

func (p *participant) isPresent(now time.Duration) bool {
	return len(p.clients) > 0 && now < p.heardAt+presenceTimeout
}

func (p *participant) sendResponse(now time.Duration, response *wire.RendezvousResponse) {
	if p.isPresent(now) {
		sendResponse(p.key, response, p.clients...)
	}
}

func sendResponse(key ticket.Key, response *wire.RendezvousResponse, clients ...Client) {
	packet := ticket.Encode(&wire.RendezvousPacket{Sealed: key.Seal(ticket.Response, response)})
	for _, client := range clients {
		client.SendPacket(packet)
	}
}

// describePath returns the answer to the expert's newest request.
func (m *meeting) describePath() *wire.RendezvousResponse {
	response := &wire.RendezvousResponse{Sequence: m.expert.sequence}
	if m.path != nil {
		response.Path = &wire.PathConfig{Username: m.path.Username, Password: m.password}
	}
	return response
}
