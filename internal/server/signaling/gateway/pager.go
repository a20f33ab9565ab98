package gateway

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/wire"
)

// pager holds back the transfer records that a socket's link cannot take at once. The rest of each update, and every
// other message, thus waits for one window at most, and a later socket can continue the list.
type pager struct {
	window pageWindow
	// resumeCursor is from the hello, and applies to the first update.
	resumeCursor *wire.TransferCursor
	// queue holds the unsent records, and cursor is the position of the last one sent.
	queue      []*wire.Transfer
	queuedSize int
	cursor     *wire.TransferCursor
	// The sent and queued records are all those that changed after baseVersion, up to version.
	baseVersion, version uint64
	endReason            wire.Reason
}

// sendUpdate sends message, which has an update. hasGap is true if the socket lacks its base.
func (s *Socket) sendUpdate(message *wire.ServerMessage, hasGap bool) {
	if s.pager == nil {
		s.sendMessage(message)
		return
	}
	now := s.gateway.config.Clock.Now()
	if s.pager.withholdRecords(message, hasGap, now); s.pager.queuedSize > wire.MaxServerMessageSize {
		s.refuseService(overloadRetryAfter, fmt.Sprintf("the peer is over %d bytes of transfers behind", wire.MaxServerMessageSize))
		return
	}
	if message.SizeVT() > initialWindowSize {
		// Intents can list thousands of transfers. The empty page tells the peer to allow time for them.
		s.sendMessage(&wire.ServerMessage{Page: &wire.TransferPage{}})
	}
	s.sendMessage(message)
	s.sendPages(now)
}

// acknowledgeRecords takes wire.ClientMessage.ReceivedRecordCount.
func (s *Socket) acknowledgeRecords(recordCount uint64, now time.Time) {
	if s.pager != nil {
		s.pager.window.acknowledgeRecords(recordCount, now)
		s.sendPages(now)
	}
}

func (s *Socket) sendPages(now time.Time) {
	for p := s.pager; len(p.queue) > 0 && p.window.getFreeSize() > 0; {
		s.sendMessage(p.takePage(now))
	}
}

// isStalled reports whether records wait for a peer that has stopped acknowledging. p may be nil.
func (p *pager) isStalled(now time.Time) bool {
	return p != nil && len(p.queue) > 0 && now.Sub(p.window.sentAt) >= idleTimeout
}

// withholdRecords moves the records of message to the queue, unless they can be sent now.
func (p *pager) withholdRecords(message *wire.ServerMessage, hasGap bool, now time.Time) {
	update := message.Update
	if !hasGap {
		p.omitKnownRecords(update)
		p.version, p.endReason = max(p.version, update.Version), cmp.Or(p.endReason, update.EndReason)
	}
	size := measureRecords(update.Transfers)
	if len(p.queue) == 0 {
		p.baseVersion, p.cursor = update.BaseVersion, nil
		if p.window.resetIfIdle(now); size <= min(p.window.getFreeSize(), initialWindowSize) {
			p.window.addPage(sentPage{size: size, sentAt: now}, len(update.Transfers))
			return
		}
	}
	// The update that closes a gap has these records again.
	if !hasGap {
		p.enqueueRecords(update.Transfers)
		message.Page, update.EndReason = &wire.TransferPage{EndReason: p.endReason}, wire.Reason_NO_REASON
	}
	update.Transfers = nil
}

// omitKnownRecords removes from update the records that an earlier update or an earlier socket had.
func (p *pager) omitKnownRecords(update *wire.Update) {
	cursor, cursorIndex := p.resumeCursor, -1
	if p.resumeCursor = nil; update.Version < cursor.GetSessionVersion() {
		cursor = nil
	} else if cursor != nil {
		// The leader lists records in the order of their offers.
		cursorIndex = slices.IndexFunc(update.Transfers, func(record *wire.Transfer) bool { return record.Id == cursor.TransferId })
	}
	kept := update.Transfers[:0]
	for index, record := range update.Transfers {
		precedesCursor := record.Version < cursor.GetVersion() || record.Version == cursor.GetVersion() && index <= cursorIndex
		// A record from before the base answers a request that names it.
		if record.Version <= update.BaseVersion || record.Version > p.version && !precedesCursor {
			kept = append(kept, record)
		}
	}
	update.Transfers = kept
}

// enqueueRecords also removes the queued records that records supersede.
func (p *pager) enqueueRecords(records []*wire.Transfer) {
	if len(records) == 0 {
		return
	}
	versions := make(map[uint64]uint64, len(records))
	for _, record := range records {
		versions[record.Id] = record.Version
	}
	p.queue = slices.DeleteFunc(p.queue, func(queued *wire.Transfer) bool {
		isSuperseded := queued.Version < versions[queued.Id]
		if isSuperseded {
			p.queuedSize -= queued.SizeVT()
		}
		return isSuperseded
	})
	slices.SortStableFunc(records, func(a, b *wire.Transfer) int { return cmp.Compare(a.Version, b.Version) })
	p.queue, p.queuedSize = append(p.queue, records...), p.queuedSize+measureRecords(records)
}

// takePage returns a message with at least one record.
func (p *pager) takePage(now time.Time) *wire.ServerMessage {
	update, size := &wire.Update{BaseVersion: p.baseVersion, Version: p.version}, 0
	for len(p.queue) > 0 && (size == 0 || size+p.queue[0].SizeVT() <= p.window.getPageSize()) {
		record := p.queue[0]
		p.queue[0], p.queue = nil, p.queue[1:]
		update.Transfers, size = append(update.Transfers, record), size+record.SizeVT()
		if record.Version >= p.cursor.GetVersion() {
			p.cursor = &wire.TransferCursor{Version: record.Version, TransferId: record.Id, SessionVersion: p.version}
		}
	}
	p.queuedSize -= size
	p.window.addPage(sentPage{size: size, sentAt: now, isTimed: true}, len(update.Transfers))
	if len(p.queue) > 0 {
		return &wire.ServerMessage{Update: update, Page: &wire.TransferPage{Cursor: p.cursor}}
	}
	p.queue, update.EndReason = nil, p.endReason
	return &wire.ServerMessage{Update: update}
}

func measureRecords(records []*wire.Transfer) (size int) {
	for _, record := range records {
		size += record.SizeVT()
	}
	return size
}
