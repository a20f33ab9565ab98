package dataplane

// ring is a queue of consecutively numbered entries that reuses its memory.
type ring[Entry any] struct {
	// The length of entries is 0 or a power of two.
	entries []Entry
	// start and end bound the numbers in the queue; end is exclusive.
	start, end uint64
}

// findEntry returns the entry with the given number, or nil.
func (r *ring[Entry]) findEntry(number uint64) *Entry {
	if number < r.start || number >= r.end {
		return nil
	}
	return &r.entries[number&uint64(len(r.entries)-1)]
}

func (r *ring[Entry]) getLength() int { return int(r.end - r.start) }

// pushEntry adds entry under the number end.
func (r *ring[Entry]) pushEntry(entry Entry) {
	if r.getLength() == len(r.entries) {
		grown := make([]Entry, max(2*len(r.entries), 8))
		for number := r.start; number < r.end; number++ {
			grown[number&uint64(len(grown)-1)] = *r.findEntry(number)
		}
		r.entries = grown
	}
	r.end++
	*r.findEntry(r.end - 1) = entry
}

// dropOldest removes the entry with the number start.
func (r *ring[Entry]) dropOldest() {
	var zero Entry
	*r.findEntry(r.start) = zero
	r.start++
}
