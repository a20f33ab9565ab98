package nodewire

// FreezeBoundsMs are the upper bounds of a [FreezeHistogram]. They include the promised 2 s and 15 s.
var FreezeBoundsMs = [...]uint32{1500, 2000, 3000, 5000, 10_000, 15_000, 30_000, 60_000, 120_000, 300_000, 900_000}

// NewFreezeHistogram returns an empty histogram.
func NewFreezeHistogram() *FreezeHistogram {
	return &FreezeHistogram{CumulativeCounts: make([]uint64, len(FreezeBoundsMs))}
}

// AddFreeze counts one freeze.
func (h *FreezeHistogram) AddFreeze(durationMs uint32) {
	h.Count, h.TotalMs = h.Count+1, h.TotalMs+uint64(durationMs)
	for index, boundMs := range FreezeBoundsMs {
		if durationMs <= boundMs {
			h.CumulativeCounts[index]++
		}
	}
}
