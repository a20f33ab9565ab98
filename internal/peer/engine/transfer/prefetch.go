package transfer

import (
	"errors"

	"github.com/galewright/galewright/internal/wire"
)

// An SFU sends a file on while it is still being uploaded. Such a prefetch is offered to the receiver alone, where it is a
// provisional transfer. SendFile turns it into an ordinary one. Until then it has no progress, and is no reason for a status.

// ErrWithdrawing reports the ID of a prefetch that has not been released yet. A repetition succeeds soon.
var ErrWithdrawing = errors.New("transfer: the prefetch with this ID is being withdrawn")

// prefetch is the state of an outgoing transfer whose source is incomplete.
type prefetch struct {
	// availableCount is the number of the source's first chunks that can be read. awaited holds the others that the receiver lacks.
	availableCount uint32
	awaited        wire.Ranges
}

// ChunkObserver gets each incoming chunk of a transfer with a record when it is complete. It must not modify its arguments.
type ChunkObserver func(record *wire.Transfer, chunk Chunk)

// SetChunkObserver makes HandleSegment call observe, before the chunk's digest is checked.
func (r *Receiver) SetChunkObserver(observe ChunkObserver) { r.observeChunk = observe }

// ExpectPrefetches states that the sender is an SFU, whose provisional transfers may pause for any time.
func (r *Receiver) ExpectPrefetches() { r.expectsPrefetches = true }

// isQuiet reports whether transfer is left out of the receiver's health.
func (r *Receiver) isQuiet(transfer *incoming) bool {
	return transfer.isBackground() || r.expectsPrefetches && transfer.isProvisional()
}

// Prefetch starts or extends the prefetch id, of which the first availableCount chunks can be read. It ignores any
// other known ID, and a new one beside maxActiveCount transfers, so that no prefetch exceeds the limits of SendFile.
func (m *Manager) Prefetch(id wire.TransferID, file *wire.FileInfo, availableCount uint32) {
	if _, isFinished := m.finished[id]; !isFinished && m.findState(id) == nil && file.Validate() == nil && !m.sessionEnded &&
		len(m.Sender.transfers) < maxActiveCount {
		m.Sender.addTransfer(m.buildState(id, file)).prefetch = &prefetch{}
	}
	if transfer := m.Sender.byID[id]; transfer != nil && transfer.isPrefetch() {
		transfer.prefetch.availableCount, m.changed = availableCount, true
		transfer.restrictUnread()
	}
}

// WithdrawPrefetches makes the receiver delete each prefetch for which shouldWithdraw is true.
func (m *Manager) WithdrawPrefetches(shouldWithdraw func(wire.TransferID) bool) {
	for _, transfer := range m.Sender.transfers {
		if transfer.isPrefetch() && shouldWithdraw(transfer.id) {
			transfer.setFailure("withdrawn")
			m.markChanged()
		}
	}
}

// promotePrefetch lets the registry have the offer of transfer, and its remaining chunks be read.
func (m *Manager) promotePrefetch(transfer *outgoing) error {
	if transfer.failure != "" {
		return ErrWithdrawing
	}
	transfer.endPrefetch()
	m.reportProgress(transfer.id)
	return nil
}

func (o *outgoing) isPrefetch() bool { return o.prefetch != nil }

func (o *outgoing) endPrefetch() {
	if o.isPrefetch() {
		o.unread, o.prefetch = o.unread.Union(o.prefetch.awaited), nil
	}
}

// restrictUnread moves chunks between unread and awaited, until unread has those that can be read.
func (o *outgoing) restrictUnread() {
	if p := o.prefetch; p != nil {
		lacking := o.unread.Union(p.awaited)
		p.awaited = lacking.Subtract(wire.Ranges{}.Add(0, p.availableCount))
		o.unread = lacking.Subtract(p.awaited)
	}
}

// replaceUnread sets all chunks that the receiver lacks, and that have not been read.
func (o *outgoing) replaceUnread(lacking wire.Ranges) {
	if o.unread = lacking; o.isPrefetch() {
		o.prefetch.awaited = nil
		o.restrictUnread()
	}
}

// excuseFailedRead returns result without the error of a prefetch's read, which then waits for more chunks or for SendFile.
func (o *outgoing) excuseFailedRead(result Result) Result {
	if o.isPrefetch() && result.Kind == ReadSource && result.Err != nil {
		result.Err, result.Chunks, o.prefetch.availableCount = nil, nil, 0
		o.restrictUnread()
	}
	return result
}
