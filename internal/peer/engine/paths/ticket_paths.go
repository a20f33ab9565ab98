package paths

import (
	"slices"
	"time"

	"github.com/galewright/galewright/internal/wire"
)

const (
	// MaxTicketPathCount bounds the ticket paths of a Set. A further one replaces the oldest.
	MaxTicketPathCount = 3
	// A description is repeated at the rendezvous after a round trip and resendMargin, and then after half its age, up to maxResendInterval.
	resendMargin, maxResendInterval = 80 * time.Millisecond, 5 * time.Second
)

// instancePair names the generations of both instances. It is zero while this one may use no path.
type instancePair struct{ field, expert uint64 }

func getInstancePair(grant *wire.Grant) instancePair {
	return instancePair{grant.GetFieldGeneration(), grant.GetExpertGeneration()}
}

// rendezvousDelivery is the progress of a path's local description through the rendezvous.
// Signaling continues to send that of a granted path, because the relay needs its credentials.
type rendezvousDelivery struct {
	sentSequence, acknowledgedSequence uint32
	// The description is repeated at resendAt. It was first sent at sentAt.
	sentAt, resendAt time.Duration
}

func (p *openPath) isFromTicket() bool { return p.ticketConfig != nil }

// OpenTicketPath opens a relay path that no grant lists. It lasts until Close, or until either instance
// is replaced. It counts as a retired spare, so that any granted path that works takes its traffic.
func (s *Set) OpenTicketPath(now time.Duration, config *wire.PathConfig) {
	id := wire.PathID(config.Id)
	if s.instances == (instancePair{}) || !id.IsFromTicket() || s.IsOpen(id) || slices.Contains(s.closed, id) {
		return
	}
	if held := slices.DeleteFunc(slices.Clone(s.open), func(p *openPath) bool { return !p.isFromTicket() }); len(held) >= MaxTicketPathCount {
		s.Close(wire.PathID(held[0].Id))
	}
	config.Kind = wire.PathKind_RELAY
	record := &wire.Path{Id: config.Id, Kind: config.Kind, Retired: true, MaxRate: wire.TicketPathRate}
	s.open = append(s.open, &openPath{Path: Path{Path: record, OpenedAt: now, RetiredAt: now}, relayID: config.RelayId, ticketConfig: config})
	s.output.OpenPath(config)
}

// IterateRelayPaths yields the relay and the state of each open relay path, those of tickets too, as of the last ListPaths.
func (s *Set) IterateRelayPaths(yield func(relayID string, path Path) bool) {
	for _, path := range s.open {
		if path.Kind == wire.PathKind_RELAY && !yield(path.relayID, path.Path) {
			return
		}
	}
}

// TakeRendezvousDescriptions returns the descriptions that neither signaling nor the rendezvous has delivered in time.
func (x *Exchange) TakeRendezvousDescriptions(now, roundTrip time.Duration) (due []*wire.Description) {
	for _, path := range x.paths.open {
		delivery := &path.rendezvous
		if path.description != nil && delivery.acknowledgedSequence < path.localSequence &&
			(delivery.sentSequence < path.localSequence || now >= delivery.resendAt) {
			if delivery.sentSequence < path.localSequence {
				delivery.sentSequence, delivery.sentAt = path.localSequence, now
			}
			delivery.resendAt = now + min(max(roundTrip+resendMargin, (now-delivery.sentAt)/2), maxResendInterval)
			due = append(due, path.description)
		}
	}
	return due
}

// HandleRendezvousAcknowledgements stops the repetition of descriptions through the rendezvous.
func (x *Exchange) HandleRendezvousAcknowledgements(acknowledgements []*wire.Description) {
	for _, acknowledgement := range acknowledgements {
		if path := x.paths.find(wire.PathID(acknowledgement.Path)); path != nil && acknowledgement.Sequence == path.localSequence {
			path.rendezvous.acknowledgedSequence = acknowledgement.Sequence
		}
	}
}
