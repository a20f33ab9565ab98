package rendezvous

import (
	"cmp"
	"slices"
	"strconv"
	"time"

	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/wire"
	"github.com/galewright/galewright/internal/wire/ticket"
)

// The unanswered requests of all links are an eighth of the relays' silence apart, within these bounds.
// A peer without a network so sends about 1 kbit/s, which a link that holds its packets drains at once.
const minRetrySpacing, maxRetrySpacing = 50 * time.Millisecond, 500 * time.Millisecond

// maxReorderingCount later signals may overtake one on its link. Any older one is a replay.
const maxReorderingCount = 8

// Output drives the connections to relays. Its methods must not block or call the engine.
type Output interface {
	// OpenRendezvous connects to the relay that has the turn: and turns: URLs urls.
	OpenRendezvous(id LinkID, urls []string)
	// SendRendezvous sends unreliably. Until a link is connected, it keeps the newest packet.
	SendRendezvous(id LinkID, packet []byte)
	CloseRendezvous(id LinkID)
}

// linkSet holds the links of one ticket, in its order, and seals what they carry.
type linkSet struct {
	output Output
	role   wire.Role
	links  []*link
	// signalKey is that of both instances.
	signalKey ticket.Key
	// These only rise.
	linkCount                     LinkID
	requestCount, sentSignalCount uint64
	// retriedAt is when an unanswered request was last repeated, and heardAt when a relay last answered or the first link opened.
	retriedAt, heardAt time.Duration
	// meetingSince is 0 unless each request has an empty signal, which shows the other peer that this one is present.
	meetingSince time.Duration
}

// setTicket keeps the links to the relays that issued omits only while they are open.
func (s *linkSet) setTicket(issued *wire.RelayTicket) {
	previous := s.links
	s.links = nil
	for _, relay := range issued.Relays[:min(len(issued.Relays), ticket.MaxRelayCount)] {
		key, isValid := ticket.ParseKey(relay.Key)
		if !isValid {
			continue
		}
		l := new(link)
		if index := slices.IndexFunc(previous, func(l *link) bool { return l.relay.RelayId == relay.RelayId }); index >= 0 {
			l = previous[index]
			previous = slices.Delete(previous, index, index+1)
		}
		l.relay, l.claims, l.key, l.refusesTicket = relay, issued.Claims, key, false
		s.links = append(s.links, l)
	}
	s.links = append(s.links, slices.DeleteFunc(previous, func(l *link) bool { return l.id == 0 })...)
}

func (s *linkSet) findLink(matches func(*link) bool) *link {
	if index := slices.IndexFunc(s.links, matches); index >= 0 {
		return s.links[index]
	}
	return nil
}

func (s *linkSet) setOpen(now time.Duration, l *link, isOpen bool) {
	switch {
	case isOpen && l.id == 0:
		if s.findLink(func(other *link) bool { return other.id != 0 }) == nil {
			s.heardAt = now
		}
		s.linkCount++
		l.id, l.openedAt, l.isChanged = s.linkCount, now, true
		s.output.OpenRendezvous(l.id, l.relay.Urls)
	case !isOpen && l.id != 0:
		s.output.CloseRendezvous(l.id)
		*l = link{relay: l.relay, claims: l.claims, key: l.key, retryAt: l.retryAt, signalSequence: l.signalSequence}
	}
}

func (s *linkSet) setNeed(now time.Duration, l *link, need wire.PathNeed) {
	if need != l.need {
		l.need, l.needSequence, l.isChanged, l.releaseBy = need, s.requestCount+1, true, 0
		if need == wire.PathNeed_NO_PATH_NEED {
			l.path, l.iceUfrag, l.icePassword, l.releaseBy = 0, "", "", now+releaseTimeout
		}
	}
}

func (s *linkSet) setMeeting(now time.Duration, isMeeting bool) {
	if !isMeeting {
		s.meetingSince = 0
	} else if s.meetingSince == 0 {
		s.meetingSince, s.heardAt = now, now
		for _, l := range s.links {
			l.isChanged = l.id != 0
		}
	}
}

// sendDueRequests returns when the next one is due.
func (s *linkSet) sendDueRequests(now, roundTrip time.Duration) (deadline time.Duration) {
	getDueTime := func(l *link) time.Duration {
		if l.unansweredSince == 0 || l.isChanged {
			return l.getRefreshTime(roundTrip, s.meetingSince)
		}
		return max(l.getRefreshTime(roundTrip, s.meetingSince), s.retriedAt+min(max((s.retriedAt-s.heardAt)/8, minRetrySpacing), maxRetrySpacing))
	}
	for {
		var next *link
		for _, l := range s.links {
			if l.id != 0 && (next == nil || cmp.Or(cmp.Compare(getDueTime(l), getDueTime(next)), cmp.Compare(l.sentAt, next.sentAt)) < 0) {
				next = l
			}
		}
		if next == nil {
			return clock.Never
		}
		if deadline = getDueTime(next); deadline > now {
			return deadline
		}
		if next.unansweredSince != 0 {
			s.retriedAt = now
		}
		var part *wire.SignalPart
		if s.meetingSince != 0 {
			part = s.splitSignal(&wire.Signal{})[0]
		}
		s.sendRequest(now, next, part)
	}
}

func (s *linkSet) sendRequest(now time.Duration, l *link, part *wire.SignalPart) {
	s.requestCount++
	request := &wire.RendezvousRequest{Sequence: s.requestCount, Part: part, PathNeed: l.need}
	if part.GetCount() <= 1 && len(part.GetData()) < ticket.MaxPartSize/2 {
		// A browser's credentials would not fit beside a large part, and the relay keeps the previous ones.
		request.IceUfrag, request.IcePassword, l.isChanged = l.iceUfrag, l.icePassword, false
	}
	l.sentAt, l.unansweredSince = now, cmp.Or(l.unansweredSince, now)
	s.output.SendRendezvous(l.id, ticket.Encode(&wire.RendezvousPacket{Claims: l.claims, Sealed: l.key.Seal(ticket.Request, request)}))
}

// getSignalPurpose binds a signal to its sender and its sequence, so that a relay can neither reflect nor renumber it.
func getSignalPurpose(sender wire.Role, sequence uint64) ticket.Purpose {
	return ticket.Purpose(sender.String() + " " + strconv.FormatUint(sequence, 10))
}

func (s *linkSet) splitSignal(signal *wire.Signal) (parts []*wire.SignalPart) {
	s.sentSignalCount++
	sealed := s.signalKey.Seal(getSignalPurpose(s.role, s.sentSignalCount), signal)
	count := uint32((len(sealed)-1)/ticket.MaxPartSize + 1)
	for data := range slices.Chunk(sealed, ticket.MaxPartSize) {
		parts = append(parts, &wire.SignalPart{Sequence: s.sentSignalCount, Index: uint32(len(parts)), Count: count, Data: data})
	}
	return parts
}

// sendSignal uses the links on which the other peer has been heard since heardSince.
func (s *linkSet) sendSignal(now, heardSince time.Duration, signal *wire.Signal) {
	parts, linkCount := s.splitSignal(signal), 0
	for _, l := range s.links {
		if l.peerHeardAt > max(heardSince, 0) && linkCount < meetingLinkCount {
			linkCount++
			for _, part := range parts {
				s.sendRequest(now, l, part)
			}
		}
	}
}

// openSignal returns the signal that part completes, or nil. Another link may deliver it again, which changes nothing.
func (s *linkSet) openSignal(now time.Duration, l *link, part *wire.SignalPart) *wire.Signal {
	signal := new(wire.Signal)
	sealed := l.addPart(part)
	if sealed == nil || part.Sequence+maxReorderingCount <= l.signalSequence || part.Sequence == l.signalSequence || !s.signalKey.Open(getSignalPurpose(s.role.Other(), part.Sequence), sealed, signal) {
		return nil
	}
	l.peerHeardAt, l.signalSequence = now, max(l.signalSequence, part.Sequence)
	return signal
}
