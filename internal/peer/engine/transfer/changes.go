package transfer

import (
	"time"

	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/wire"
)

// changeBatcher times the registry batches. A batch is local state minus
// registry state, so one that is lost or rejected is simply derived again.
type changeBatcher struct {
	inFlight []*wire.TransferChange
	// mayHaveChanges is false if nothing has happened since an empty derivation.
	mayHaveChanges bool
	// recordChanged is true if any record has changed since the last batch was taken.
	recordChanged bool
	nextAt        time.Duration
	spacing       saveSpacing
}

func (b *changeBatcher) getDeadline() time.Duration {
	if b.inFlight == nil && !b.mayHaveChanges && b.spacing.isHolding {
		return b.spacing.getDueTime()
	}
	if b.inFlight != nil || !b.mayHaveChanges {
		return clock.Never
	}
	return b.nextAt
}

// TakeChanges returns the next batch for the registry, which covers all
// transfers. It returns nil if none is due or the previous one is unanswered. Offers need no epoch.
func (m *Manager) TakeChanges(now time.Duration) []*wire.TransferChange {
	if m.replaced || now < m.batcher.getDeadline() {
		return nil
	}
	changes := appendChanges(appendChanges(batch{}, m.Receiver.transfers), m.Sender.transfers).changes
	if changes = m.batcher.spacing.admitChanges(now, changes); changes == nil {
		m.batcher.mayHaveChanges = false
	} else {
		m.batcher = changeBatcher{
			inFlight: changes, mayHaveChanges: true, nextAt: now + changeInterval, spacing: m.batcher.spacing,
		}
	}
	return changes
}

// HandleChangesReply ends the batch in flight, after HandleRecord for the reply's update.
func (m *Manager) HandleChangesReply(now time.Duration, result wire.Result, message string) {
	if result != wire.Result_STALE && !m.batcher.recordChanged {
		m.batcher.nextAt = now + changeRetryInterval
	}
	if result == wire.Result_INVALID {
		for _, change := range m.batcher.inFlight {
			m.failRefusedTransfer(wire.TransferID(change.Id), message)
		}
	}
	m.batcher.inFlight = nil
}

// failRefusedTransfer ends a transfer whose change can never apply.
func (m *Manager) failRefusedTransfer(id wire.TransferID, message string) {
	transfer := m.findState(id)
	if transfer == nil {
		return
	}
	transfer.setFailure("the registry refused the transfer: " + message)
	if transfer.record == nil {
		m.failLocally(transfer, transfer.failure)
	}
}

type changeBuilder interface{ buildChange() *wire.TransferChange }

type batch struct {
	changes []*wire.TransferChange
	size    int
}

func appendChanges[Builder changeBuilder](extended batch, transfers []Builder) batch {
	for _, transfer := range transfers {
		if len(extended.changes) == maxBatchChangeCount || extended.size >= maxBatchSize {
			break
		}
		if change := transfer.buildChange(); change != nil {
			extended.changes = append(extended.changes, change)
			extended.size += change.SizeVT()
		}
	}
	return extended
}
