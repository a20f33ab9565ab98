package wire

import (
	"cmp"
	"slices"
	"sort"
)

// Ranges is a set of chunk indexes as sorted, disjoint, non-adjacent ranges.
// Its methods never modify the receiver, so sets can be shared.
type Ranges []*ChunkRange

// Add returns the set with the indexes from start to end, exclusive, added.
func (r Ranges) Add(start, end uint32) Ranges {
	return r.Union(Ranges{{Start: start, End: end}})
}

// Union returns the set with all of other added. other may be in any order.
func (r Ranges) Union(other []*ChunkRange) Ranges {
	spans := slices.Concat(r, other)
	slices.SortFunc(spans, func(a, b *ChunkRange) int { return cmp.Compare(a.Start, b.Start) })
	var union Ranges
	for _, span := range spans {
		switch last := len(union) - 1; {
		case span.Start >= span.End:
		case last < 0 || span.Start > union[last].End:
			union = append(union, span)
		case span.End > union[last].End:
			union[last] = &ChunkRange{Start: union[last].Start, End: span.End}
		}
	}
	return union
}

// Subtract returns the indexes of r that other lacks.
func (r Ranges) Subtract(other Ranges) Ranges {
	var remainder Ranges
	for _, span := range r {
		start := span.Start
		for _, removed := range other[other.search(start):] {
			if removed.Start >= span.End {
				break
			}
			if removed.Start > start {
				remainder = append(remainder, &ChunkRange{Start: start, End: removed.Start})
			}
			start = removed.End
		}
		if start < span.End {
			remainder = append(remainder, &ChunkRange{Start: start, End: span.End})
		}
	}
	return remainder
}

// Contains reports whether index is in the set.
func (r Ranges) Contains(index uint32) bool {
	position := r.search(index)
	return position < len(r) && r[position].Start <= index
}

// CountChunks returns the number of indexes in the set.
func (r Ranges) CountChunks() uint32 {
	var count uint32
	for _, span := range r {
		count += span.End - span.Start
	}
	return count
}

// CountBytes returns how many bytes of file the set covers.
func (r Ranges) CountBytes(file *FileInfo) uint64 {
	var count uint64
	for _, span := range r {
		count += min(uint64(span.End)*uint64(file.ChunkSize), file.Size) - uint64(span.Start)*uint64(file.ChunkSize)
	}
	return count
}

// search returns the position of the first range that ends after index.
func (r Ranges) search(index uint32) int {
	return sort.Search(len(r), func(i int) bool { return r[i].End > index })
}
