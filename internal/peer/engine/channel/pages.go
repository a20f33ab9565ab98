package channel

import (
	"slices"
	"time"

	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/wire"
)

// partialList holds the pages of a list of transfers until the last one arrives, on this socket or a later one.
type partialList struct {
	records   []*wire.Transfer
	indexByID map[uint64]int
	cursor    *wire.TransferCursor
	// version is the newest that a page has named.
	version uint64
}

// IsListIncomplete reports whether the newest update lacks transfers, so that its version is not yet known.
func (c *Channel) IsListIncomplete() bool { return c.list != nil }

// collectPage takes the records out of an incomplete update, and puts all of them into the update that completes the list.
func (c *Channel) collectPage(now time.Duration, message *wire.ServerMessage) {
	s, update := &c.socket, message.Update
	recordCount := len(update.GetTransfers())
	s.receivedRecordCount += uint64(recordCount)
	if message.Page != nil && (c.list == nil || s.pageAt == 0 || update == nil) {
		s.pageAt = now
	}
	if update == nil || message.Page == nil && c.list == nil {
		return
	}
	if c.list == nil {
		// The node may be waiting for the acknowledgement of earlier updates.
		c.list, s.owesAcknowledgement = &partialList{indexByID: map[uint64]int{}}, true
	}
	if recordCount > 0 {
		s.pageAt, s.owesAcknowledgement = now, true
	}
	c.list.addPage(update, message.Page.GetCursor())
	if message.Page != nil || update.BaseVersion > c.KnownVersion {
		update.Transfers = nil
		c.holdTransferReply(message)
		return
	}
	update.Transfers, c.list = c.list.records, nil
	if message.Reply == nil {
		message.Reply = s.heldReply
	} else if s.heldReply != nil {
		c.scheduleResubmission(now)
	}
	s.heldReply = nil
}

func (l *partialList) addPage(update *wire.Update, cursor *wire.TransferCursor) {
	if l.version = max(l.version, update.Version); cursor != nil {
		l.cursor = cursor
	}
	for _, record := range update.Transfers {
		if index, isKnown := l.indexByID[record.Id]; !isKnown {
			l.indexByID[record.Id], l.records = len(l.records), append(l.records, record)
		} else if record.Version > l.records[index].Version {
			l.records[index] = record
		}
	}
}

// holdTransferReply keeps the final reply to a change of transfers for the last page, which has none of its own.
func (c *Channel) holdTransferReply(message *wire.ServerMessage) {
	index := slices.IndexFunc(c.requests, func(pending *request) bool {
		return pending.message.GetChangeTransfers() != nil && pending.message.Id == message.Reply.GetRequestId()
	})
	if index >= 0 && message.Reply.Result.IsFinal() {
		c.socket.heldReply, c.socket.nodeUnavailable = message.Reply, false
		c.requests[index].dueAt, c.requests[index].result, message.Reply = clock.Never, wire.Result_NO_RESULT, nil
	}
}

// resumeList returns the cursor for the hello of a new socket, or nil.
func (c *Channel) resumeList() *wire.TransferCursor {
	if c.list == nil || c.list.version == c.KnownVersion {
		// Such a list only answered a request, so no node continues it.
		c.list = nil
		return nil
	}
	return c.list.cursor
}
