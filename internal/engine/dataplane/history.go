package dataplane

// history is a queue of consecutively numbered entries that reuses its memory.
type history[Entry any] struct {
	// entries is a ring whose length is 0 or a power of two.
	entries []Entry
	// start and end bound the numbers in the queue; end is exclusive.
	start, end uint64
}

// findEntry returns the entry with the given number, or nil.
func (h *history[Entry]) findEntry(number uint64) *Entry {
	if number < h.start || number >= h.end {
		return nil
	}
	return &h.entries[number&uint64(len(h.entries)-1)]
}

func (h *history[Entry]) getLength() int { return int(h.end - h.start) }

// pushEntry adds entry under the number end.
func (h *history[Entry]) pushEntry(entry Entry) {
	if h.getLength() == len(h.entries) {
		grown := make([]Entry, max(2*len(h.entries), 8))
		for number := h.start; number < h.end; number++ {
			grown[number&uint64(len(grown)-1)] = *h.findEntry(number)
		}
		h.entries = grown
	}
	h.end++
	*h.findEntry(h.end - 1) = entry
}

// dropOldest removes the entry with the number start.
func (h *history[Entry]) dropOldest() {
	var zero Entry
	*h.findEntry(h.start) = zero
	h.start++
}
