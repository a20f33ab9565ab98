package assembly

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// never is later than every Unix time, and adding a tolerance to it does not overflow.
const never = time.Duration(math.MaxInt64 / 2)

// span is a range of Unix times, inclusive at both ends.
type span struct{ start, end time.Duration }

func (s span) contains(instant time.Duration) bool { return s.start <= instant && instant <= s.end }

// convertSpan takes Unix times in milliseconds. An endMs of 0 has not come.
func convertSpan(startMs, endMs int64) span {
	return span{time.Duration(startMs) * time.Millisecond, cmp.Or(time.Duration(endMs)*time.Millisecond, never)}
}

// convertTime returns the zero time for 0 and never.
func convertTime(instant time.Duration) time.Time {
	if instant == 0 || instant == never {
		return time.Time{}
	}
	return time.UnixMilli(instant.Milliseconds()).UTC()
}

// spanSet is sorted and disjoint.
type spanSet []span

// findFirst returns the index of the first span that ends at instant or later.
func (s spanSet) findFirst(instant time.Duration) int {
	index, _ := slices.BinarySearchFunc(s, instant, func(element span, instant time.Duration) int { return cmp.Compare(element.end, instant) })
	return index
}

// covers reports whether one span has all of other.
func (s spanSet) covers(other span) bool {
	index := s.findFirst(other.end)
	return index < len(s) && s[index].start <= other.start
}

func (s spanSet) overlaps(other span) bool {
	index := s.findFirst(other.start)
	return index < len(s) && s[index].start <= other.end
}

// addSpan may modify s.
func (s spanSet) addSpan(added span) spanSet {
	if added.end < added.start {
		return s
	}
	first := s.findFirst(added.start)
	end := first
	for ; end < len(s) && s[end].start <= added.end; end++ {
		added = span{min(added.start, s[end].start), max(added.end, s[end].end)}
	}
	return slices.Replace(s, first, end, added)
}
