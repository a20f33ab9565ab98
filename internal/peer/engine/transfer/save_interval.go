package transfer

import (
	"slices"
	"time"

	"github.com/galewright/galewright/internal/wire"
)

// saveSpacing applies the interval that a busy node asks for. It only merges saves: an offer, a
// change of state, or the first save after a longer gap leaves at once and takes the ranges with it.
type saveSpacing struct {
	interval, sentAt time.Duration
	// isHolding is true if saved ranges wait for the end of the interval.
	isHolding bool
}

// SetSaveInterval sets the least time from one batch to a next one that has only saved ranges.
func (m *Manager) SetSaveInterval(interval time.Duration) {
	m.batcher.spacing.interval = min(interval, wire.MaxSaveInterval)
}

func (s *saveSpacing) getDueTime() time.Duration { return s.sentAt + s.interval }

// admitChanges returns changes, or nil if they must wait.
func (s *saveSpacing) admitChanges(now time.Duration, changes []*wire.TransferChange) []*wire.TransferChange {
	isUrgent := func(change *wire.TransferChange) bool { return !change.IsSave() }
	if s.isHolding = changes != nil && now < s.getDueTime() && !slices.ContainsFunc(changes, isUrgent); s.isHolding {
		return nil
	}
	if changes != nil {
		s.sentAt = now
	}
	return changes
}
