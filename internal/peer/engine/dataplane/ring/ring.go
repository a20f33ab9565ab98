// Package ring provides a queue of consecutively numbered entries that reuses its memory.
package ring

// Ring is such a queue. The zero value is empty, and numbers its entries from 0.
type Ring[Entry any] struct {
	// The length of entries is 0 or a power of two.
	entries    []Entry
	start, end uint64
}

// GetStart returns the number of the oldest entry.
func (r *Ring[Entry]) GetStart() uint64 { return r.start }

// GetEnd returns the number of the next entry.
func (r *Ring[Entry]) GetEnd() uint64 { return r.end }

// GetLength returns the number of entries.
func (r *Ring[Entry]) GetLength() int { return int(r.end - r.start) }

// FindEntry returns the entry with the given number, or nil. It is valid until the next PushEntry.
func (r *Ring[Entry]) FindEntry(number uint64) *Entry {
	if number < r.start || number >= r.end {
		return nil
	}
	return &r.entries[number&uint64(len(r.entries)-1)]
}

// FindOldest returns the oldest entry, or nil.
func (r *Ring[Entry]) FindOldest() *Entry { return r.FindEntry(r.start) }

// PushEntry adds entry under the number GetEnd.
func (r *Ring[Entry]) PushEntry(entry Entry) {
	if r.GetLength() == len(r.entries) {
		grown := make([]Entry, max(2*len(r.entries), 4))
		for number := r.start; number < r.end; number++ {
			grown[number&uint64(len(grown)-1)] = *r.FindEntry(number)
		}
		r.entries = grown
	}
	r.end++
	*r.FindEntry(r.end - 1) = entry
}

// DropOldest removes the oldest entry, which must exist.
func (r *Ring[Entry]) DropOldest() {
	var zero Entry
	*r.FindOldest() = zero
	r.start++
}

// DropBefore removes the entries below number. If none remains, the next entry has at least that number.
func (r *Ring[Entry]) DropBefore(number uint64) {
	for r.start < min(number, r.end) {
		r.DropOldest()
	}
	if number > r.end {
		r.start, r.end = number, number
	}
}
