package gateway

import (
	"cmp"
	"time"
)

const (
	// The window's sizes are in bytes. The initial one takes a second at 64 kbit/s. A smaller one would
	// leave the list no share of a link whose queue the call keeps full.
	initialWindowSize, maxWindowSize = 8 << 10, 256 << 10
	// A page is a part of the window, so that the link stays busy while an acknowledgement returns.
	pagesPerWindow, maxPageSize = 4, 16 << 10
	// targetQueueDelay is the wait behind earlier pages up to which the window grows. At twice that, it shrinks.
	targetQueueDelay = 250 * time.Millisecond
	// windowLifetime is the idle time after which the link may have another rate.
	windowLifetime = 2 * time.Second
)

// pageWindow limits the bytes of transfer records that the peer has not acknowledged.
type pageWindow struct {
	size, inFlightSize int
	inFlight           []sentPage
	sentRecordCount    uint64
	// sentAt is the time of the last timed page.
	sentAt       time.Time
	minRoundTrip time.Duration
}

type sentPage struct {
	// endCount is the sentRecordCount that includes this page.
	endCount uint64
	size     int
	sentAt   time.Time
	// isTimed is true if the peer acknowledges the page at once.
	isTimed bool
}

func (w *pageWindow) getFreeSize() int { return max(w.size-w.inFlightSize, 0) }

func (w *pageWindow) getPageSize() int { return min(w.size/pagesPerWindow, maxPageSize) }

func (w *pageWindow) resetIfIdle(now time.Time) {
	if now.Sub(w.sentAt) >= windowLifetime+w.minRoundTrip {
		w.size = initialWindowSize
	}
}

func (w *pageWindow) addPage(page sentPage, recordCount int) {
	if recordCount == 0 {
		return
	}
	w.sentRecordCount += uint64(recordCount)
	page.endCount = w.sentRecordCount
	if w.inFlight, w.inFlightSize = append(w.inFlight, page), w.inFlightSize+page.size; page.isTimed {
		w.sentAt = page.sentAt
	}
}

func (w *pageWindow) acknowledgeRecords(recordCount uint64, now time.Time) {
	for ; len(w.inFlight) > 0 && w.inFlight[0].endCount <= recordCount; w.inFlight = w.inFlight[1:] {
		page := w.inFlight[0]
		if w.inFlightSize -= page.size; !page.isTimed {
			continue
		}
		roundTrip := now.Sub(page.sentAt)
		w.minRoundTrip = min(cmp.Or(w.minRoundTrip, roundTrip), roundTrip)
		if queueDelay := roundTrip - w.minRoundTrip; queueDelay < targetQueueDelay {
			w.size = min(w.size+page.size, maxWindowSize)
		} else if queueDelay > 2*targetQueueDelay {
			w.size = max(w.size-page.size/2, initialWindowSize)
		}
	}
}
