package transfer

import (
	"cmp"
	"time"

	"github.com/galewright/galewright/internal/wire"
)

const (
	// An offer goes to the receiver too if the registry has not delivered it in minPeerOfferDelay, which covers a commit
	// over a satellite link. Until an inventory answers it, it is repeated at doubling intervals of up to maxPeerOfferDelay.
	minPeerOfferDelay, maxPeerOfferDelay = 2 * time.Second, 32 * time.Second
	// maxPeerOfferCount unanswered offers have at most 48 KiB, and usually 2 KiB.
	maxPeerOfferCount = 16
)

// peerOffer is the state of one transfer's offer to its receiver.
type peerOffer struct {
	// dueAt is 0 while no offer is needed.
	dueAt, delay time.Duration
	// isSent is true from the first offer until its withdrawal.
	isSent bool
}

// peerOffers selects what a sender tells the receiver about transfers whose records that peer lacks.
type peerOffers struct {
	// due is that of the last pass.
	due       []*outgoing
	withdrawn []uint64
}

// isUnknownToReceiver reports whether the transfer waits for the receiver to learn of it.
func (o *outgoing) isUnknownToReceiver() bool {
	return o.isRunning() && o.inventoryStatus == inventoryUnknown &&
		(o.record == nil && !o.isOfferHeld || o.refusal == wire.Reason_REGISTRY_UNAVAILABLE)
}

// planOffers follows every change of transfers, which are in sending order.
func (p *peerOffers) planOffers(schedule *schedule, transfers []*outgoing) {
	p.due = nil
	unansweredCount := 0
	for _, transfer := range transfers {
		offer := &transfer.peerOffer
		if offer.isSent && (transfer.isTerminal() || transfer.cancelled || transfer.failure != "") {
			offer.isSent, p.withdrawn = false, append(p.withdrawn, uint64(transfer.id))
		}
		if !transfer.isUnknownToReceiver() {
			offer.dueAt, offer.delay = 0, 0
			continue
		}
		if offer.dueAt == 0 && transfer.isPrefetch() {
			offer.dueAt = schedule.now
		}
		offer.dueAt = cmp.Or(offer.dueAt, schedule.now+minPeerOfferDelay)
		if unansweredCount++; unansweredCount <= maxPeerOfferCount && schedule.isDue(offer.dueAt) {
			p.due = append(p.due, transfer)
		}
	}
}

// TakePeerOffers adds the due offers and withdrawals to message, which must reach the receiver reliably and in order.
func (s *Sender) TakePeerOffers(now time.Duration, message *wire.PeerMessage) {
	for _, transfer := range s.offers.due {
		if offer := &transfer.peerOffer; transfer.isUnknownToReceiver() {
			offer.delay = min(max(2*offer.delay, minPeerOfferDelay), maxPeerOfferDelay)
			offer.dueAt, offer.isSent, s.changed = now+offer.delay, true, true
			message.Offers = append(message.Offers, &wire.Transfer{Id: uint64(transfer.id), File: transfer.file})
		}
	}
	message.WithdrawnOffers, s.offers = s.offers.withdrawn, peerOffers{}
}
