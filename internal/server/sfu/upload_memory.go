package sfu

import (
	"sync/atomic"

	"github.com/galewright/galewright/internal/peer/engine"
	"github.com/galewright/galewright/internal/peer/engine/transfer"
)

const (
	// totalWindowSize bounds the chunks of all legs that wait for the bucket. Garbage can double it.
	totalWindowSize = 512 << 20
	// minWindowSize lets an upload save 8 Mbit/s.
	minWindowSize = 1 << 20
)

// uploadMemory divides totalWindowSize equally among the legs that have unfinished uploads.
type uploadMemory struct{ legCount atomic.Int64 }

// setCounted is called under the mutex of the leg's call.
func (m *uploadMemory) setCounted(l *leg, isCounted bool) {
	if isCounted && !l.hasUploads {
		m.legCount.Add(1)
	} else if !isCounted && l.hasUploads {
		m.legCount.Add(-1)
	}
	l.hasUploads = isCounted
}

// getWindowSize needs at least one counted leg.
func (m *uploadMemory) getWindowSize() int {
	return int(min(max(totalWindowSize/m.legCount.Load(), minWindowSize), transfer.MaxWindowSize))
}

// adjustWindow follows each synchronization of l, whose end is end.
func (m *uploadMemory) adjustWindow(l *leg, end *engine.Leg) {
	receiver := end.GetFileReceiver()
	if m.setCounted(l, receiver.HasTransfers()); l.hasUploads {
		receiver.SetWindowSize(m.getWindowSize())
	}
}
