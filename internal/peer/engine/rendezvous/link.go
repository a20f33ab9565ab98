package rendezvous

import (
	"bytes"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/wire"
	"github.com/galewright/galewright/internal/wire/ticket"
)

const (
	// An answered request is repeated after a quarter of the meeting's age, within these bounds.
	// The lower one finds a further change of address, and the upper one keeps a NAT binding.
	minRefreshInterval, maxRefreshInterval = 300 * time.Millisecond, 5 * time.Second
	// waitingRefreshInterval keeps a request for a path in the relay's queue.
	waitingRefreshInterval = time.Second
	// retryMargin is added to half a round trip before an unanswered request is repeated. A needless copy costs less than a late one.
	retryMargin = 80 * time.Millisecond
	// releaseTimeout is how long a link stays open to tell its relay that a path is not needed.
	releaseTimeout = 2 * time.Second
)

// LinkID identifies one connection to a relay. It is not 0 and is never reused.
type LinkID uint32

// link is one relay of the ticket, and the connection to it.
type link struct {
	relay  *wire.TicketRelay
	claims []byte
	key    ticket.Key
	// id is 0 while the link is closed.
	id               LinkID
	openedAt, sentAt time.Duration
	// unansweredSince is when the first request after the newest response was sent, or 0.
	unansweredSince time.Duration
	// roundTrip is that of the connection's first response, and 0 until then.
	roundTrip time.Duration
	// isChanged is true if the relay has not been sent the newest request.
	isChanged bool
	// refusesTicket is true if the relay's newest response has refused the ticket.
	refusesTicket bool
	// parts are those of an incomplete signal. The newest complete one had signalSequence, and arrived at peerHeardAt.
	parts          []*wire.SignalPart
	signalSequence uint64
	peerHeardAt    time.Duration

	// need has been that of the requests since needSequence. releaseBy is set while its end is unconfirmed.
	need         wire.PathNeed
	needSequence uint64
	releaseBy    time.Duration
	// path is the one that the relay holds, or 0.
	path                  wire.PathID
	iceUfrag, icePassword string
	// The relay has been asked for a path since askedAt. It is asked for none before retryAt.
	askedAt, retryAt time.Duration
}

// isAnswering reports whether the relay has answered on this connection, and no request is overdue by timeout.
func (l *link) isAnswering(now, timeout time.Duration) bool {
	return l.roundTrip != 0 && !l.refusesTicket && !l.isOverdue(now, timeout)
}

func (l *link) isOverdue(now, timeout time.Duration) bool {
	return l.unansweredSince != 0 && now-l.unansweredSince >= timeout
}

// getRefreshTime returns when the next request is due. Unanswered ones are also paced across links.
func (l *link) getRefreshTime(roundTrip, meetingSince time.Duration) time.Duration {
	interval := maxRefreshInterval
	if meetingSince != 0 {
		interval = min(max((l.sentAt-meetingSince)/4, minRefreshInterval), interval)
	}
	switch {
	case l.isChanged:
		return l.sentAt
	case l.unansweredSince != 0:
		return l.sentAt + min(max(roundTrip/2+retryMargin, (l.sentAt-l.unansweredSince)/4), maxRefreshInterval)
	case l.need > wire.PathNeed_KEEP_PATH:
		return l.sentAt + min(interval, waitingRefreshInterval)
	}
	return l.sentAt + interval
}

// addPart returns the sealed signal that part completes, or nil. A link keeps the parts of one large signal.
func (l *link) addPart(part *wire.SignalPart) []byte {
	if part.Count == 1 {
		return part.Data
	}
	if len(l.parts) > 0 && (l.parts[0].Sequence != part.Sequence || l.parts[0].Count != part.Count) {
		l.parts = nil
	}
	isKnown := slices.ContainsFunc(l.parts, func(other *wire.SignalPart) bool { return other.Index == part.Index })
	if isKnown || part.Index >= part.Count || part.Count > ticket.MaxPartCount {
		return nil
	}
	if l.parts = append(l.parts, part); len(l.parts) < int(part.Count) {
		return nil
	}
	pieces := make([][]byte, part.Count)
	for _, received := range l.parts {
		pieces[received.Index] = received.Data
	}
	l.parts = nil
	return bytes.Join(pieces, nil)
}

// hasPeer reports whether the other peer is present at the relay.
func (l *link) hasPeer(now time.Duration) bool {
	return l.peerHeardAt != 0 && now-l.peerHeardAt < peerTimeout
}

func (l *link) buildPathConfig(id wire.PathID, username, password string, isRemoteBrowser bool) *wire.PathConfig {
	return &wire.PathConfig{
		Id: uint32(id), ServerUrls: l.relay.Urls, RelayId: l.relay.RelayId, Username: username, Password: password, IsRemoteBrowser: isRemoteBrowser,
	}
}
