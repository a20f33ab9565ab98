// Package interval is set algebra on half-open ranges of time or of chunk indexes.
// The checker uses it instead of the product's own range code.
package interval

import (
	"cmp"
	"slices"
	"sort"
)

// Point is an instant or an index.
type Point interface{ ~int64 | ~uint32 }

// Range includes Start and excludes End. It is empty unless Start < End.
type Range[P Point] struct{ Start, End P }

// Set is ascending, non-empty ranges that neither overlap nor touch. Methods never modify a set.
type Set[P Point] []Range[P]

// New returns the set of one range.
func New[P Point](start, end P) Set[P] {
	return Merge([]Range[P]{{start, end}})
}

// Merge returns the union of ranges in any order.
func Merge[P Point](ranges []Range[P]) Set[P] {
	var set Set[P]
	for _, next := range slices.SortedFunc(slices.Values(ranges), func(a, b Range[P]) int {
		return cmp.Compare(a.Start, b.Start)
	}) {
		switch last := len(set) - 1; {
		case next.Start >= next.End:
		case last >= 0 && next.Start <= set[last].End:
			set[last].End = max(set[last].End, next.End)
		default:
			set = append(set, next)
		}
	}
	return set
}

// Union returns the points in s or other.
func (s Set[P]) Union(other Set[P]) Set[P] { return Merge(slices.Concat(s, other)) }

// Intersect returns the points in both s and other.
func (s Set[P]) Intersect(other Set[P]) Set[P] {
	var result Set[P]
	for _, limits := range other {
		result = append(result, s.Clip(limits.Start, limits.End)...)
	}
	return result
}

// Clip returns the points of s from start to end.
func (s Set[P]) Clip(start, end P) Set[P] {
	var result Set[P]
	for _, current := range s.SkipTo(start) {
		if max(current.Start, start) >= end {
			break
		}
		result = append(result, Range[P]{max(current.Start, start), min(current.End, end)})
	}
	return result
}

// Subtract returns the points in s and not in other.
func (s Set[P]) Subtract(other Set[P]) Set[P] {
	var result []Range[P]
	for _, current := range s {
		for _, removed := range other.Clip(current.Start, current.End) {
			result = append(result, Range[P]{current.Start, removed.Start})
			current.Start = removed.End
		}
		result = append(result, current)
	}
	return Merge(result)
}

// SkipTo returns the ranges that end after point.
func (s Set[P]) SkipTo(point P) Set[P] {
	return s[sort.Search(len(s), func(index int) bool { return s[index].End > point }):]
}

// Contains reports whether point is in s.
func (s Set[P]) Contains(point P) bool {
	rest := s.SkipTo(point)
	return len(rest) > 0 && rest[0].Start <= point
}

// SumLengths returns the number of points in s.
func (s Set[P]) SumLengths() P {
	var sum P
	for _, current := range s {
		sum += current.End - current.Start
	}
	return sum
}

// DropFirst returns s without its first count points.
func (s Set[P]) DropFirst(count P) Set[P] {
	for index, current := range s {
		if count < current.End-current.Start {
			return append(Set[P]{{current.Start + count, current.End}}, s[index+1:]...)
		}
		count -= current.End - current.Start
	}
	return nil
}
