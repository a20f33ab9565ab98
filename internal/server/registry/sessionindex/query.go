package sessionindex

import (
	"iter"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/RaduBerinde/btreemap"

	"github.com/galewright/galewright/internal/wire"
)

// Query selects one page. Its filters are those of ListQuery in package nodewire.
type Query struct {
	// After is a result of [Query.GetSortKey], or empty for the first page.
	After           string
	Limit           int
	Statuses        []wire.Status
	Search, Subject string
	// IDPrefix is the start of the ID of the session's call, or of its own if it has none.
	IDPrefix      string
	Order         Order
	MinFreezeMs   uint32
	FrozenAfterMs int64
	// NowMs is the Unix time at which growing freezes end.
	NowMs int64
	// MaxSkipCount, if positive, ends the page early once one tree has had this many rows
	// that do not match. That bounds the time of a filter without an index, such as Search.
	MaxSkipCount int
}

// Page is the result of a query.
type Page struct {
	Rows []*Row
	// Next is the After of the next page, or empty if no later row matches. It may follow the last of Rows.
	Next string
	// VisitCount is the number of rows that were examined.
	VisitCount int
}

// GetSortKey returns the position of row in the order of the query, as text that sorts in that order.
func (q *Query) GetSortKey(row *Row) string {
	if q.Order == ByID {
		return row.ID
	}
	// The difference has 19 digits for any real time.
	return strconv.FormatInt(math.MaxInt64-row.getRank(q.Order), 10) + "." + row.ID
}

// parseAfter returns a row at the position of After.
func (q *Query) parseAfter() *Row {
	if q.Order == ByID {
		return &Row{ID: q.After}
	}
	text, id, _ := strings.Cut(q.After, ".")
	difference, _ := strconv.ParseInt(text, 10, 64) // Any other text selects the first page.
	return buildPosition(q.Order, math.MaxInt64-max(difference, 0), id)
}

func (q *Query) hasStatus(status uint8) bool {
	return len(q.Statuses) == 0 || slices.Contains(q.Statuses, wire.Status(status))
}

func (q *Query) needsFreeze() bool {
	return q.Order != ByID || q.MinFreezeMs > 0 || q.FrozenAfterMs != 0
}

// matchesRow needs Search in lower case, and leaves Subject to the choice of trees.
func (q *Query) matchesRow(row *Row) bool {
	durationMs := int64(row.FreezeMs)
	if row.IsFreezeGrowing {
		durationMs = q.NowMs - row.FreezeStartMs
	}
	isLongEnough := max(durationMs, int64(row.LongestFreezeMs)) >= int64(q.MinFreezeMs)
	if q.needsFreeze() && (!row.HasFreeze || !isLongEnough || row.FreezeStartMs+durationMs <= q.FrozenAfterMs) {
		return false
	}
	containsSearch := func(text string) bool { return strings.Contains(strings.ToLower(text), q.Search) }
	return q.hasStatus(row.Status) && strings.HasPrefix(row.getCallID(), q.IDPrefix) && (q.Search == "" ||
		containsSearch(row.ID) || containsSearch(row.FieldSubject) || containsSearch(row.ExpertSubject) || containsSearch(row.Site) ||
		containsSearch(row.InvitedSubjects))
}

// SelectPage returns the first rows of all indexes that match query.
func SelectPage(query Query, indexes ...*Index) Page {
	query.Search = strings.ToLower(query.Search)
	query.Order = min(query.Order, orderCount-1)
	s := selection{query: &query, after: query.parseAfter(), compare: query.Order.compareRows}
	for _, index := range indexes {
		if query.Subject != "" {
			s.mergeSubjectRows(index)
			continue
		}
		for key, trees := range index.partitions {
			s.mergePartition(key, trees)
		}
	}
	if s.end != nil {
		s.page.Next = query.GetSortKey(s.end)
	}
	return s.page
}

// selection merges ordered sources of rows into a page.
type selection struct {
	query   *Query
	compare func(a, b *Row) int
	// The page holds every match after after, up to and including end, which is nil for no bound.
	after, end *Row
	page       Page
}

func (k partitionKey) getMaxFreezeMs() int64 {
	if k.freezeClass < len(freezeClassBoundsMs) {
		return int64(freezeClassBoundsMs[k.freezeClass]) - 1
	}
	return math.MaxUint32
}

// buildStartBound returns the position in ByLatestFreeze after which the partition's freezes have ended before timeMs.
func (k partitionKey) buildStartBound(timeMs int64) btreemap.UpperBound[*Row] {
	return btreemap.LT(&Row{FreezeStartMs: max(timeMs, 0) - k.getMaxFreezeMs()})
}

// ListFrozenAfter returns the IDs of the rows whose latest freeze ends after timeMs or grows, in no particular order.
func ListFrozenAfter(timeMs int64, indexes ...*Index) (ids []string) {
	for _, index := range indexes {
		for key, trees := range index.partitions {
			for row := range trees[ByLatestFreeze].Ascend(btreemap.Min[*Row](), key.buildStartBound(timeMs)) {
				if row.IsFreezeGrowing || row.FreezeStartMs+int64(row.FreezeMs) > timeMs {
					ids = append(ids, row.ID)
				}
			}
		}
	}
	return ids
}

// FormatCallKey returns a text that no session has as its ID, although a session and a call may have the same.
func FormatCallKey(callID string) string { return callID + "/" }

// ListLiveCallIDs returns, for the live sessions whose IDs start with prefix, the [FormatCallKey] of their calls.
// A session without a call is listed by its ID.
func (x *Index) ListLiveCallIDs(prefix string) (ids []string) {
	for key, trees := range x.partitions {
		if wire.Status(key.status) == wire.Status_ENDED {
			continue
		}
		// An ID is ASCII, so this is the range of the prefix.
		for row := range trees[ByID].Ascend(btreemap.GE(&Row{ID: prefix}), btreemap.LT(&Row{ID: prefix + "\xff"})) {
			if row.CallID == "" {
				ids = append(ids, row.ID)
			} else {
				ids = append(ids, FormatCallKey(row.CallID))
			}
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

func (s *selection) mergePartition(key partitionKey, trees partition) {
	q, start, stop := s.query, btreemap.GT(s.after), btreemap.Max[*Row]()
	switch {
	case !q.hasStatus(key.status) || q.needsFreeze() && key.getMaxFreezeMs() < int64(q.MinFreezeMs):
	case q.Order == ByLatestFreeze:
		s.mergeRows(trees[q.Order].Ascend(start, key.buildStartBound(q.FrozenAfterMs)))
	default:
		s.mergeRows(trees[q.Order].Ascend(start, stop))
	}
}

func (s *selection) mergeSubjectRows(index *Index) {
	subject := s.query.Subject
	// A subject cannot sort between these two.
	first := &Row{FieldSubject: subject, ExpertSubject: subject}
	stop := btreemap.LT(&Row{FieldSubject: subject + "\x00", ExpertSubject: subject + "\x00"})
	for _, bySubject := range []*tree{index.byFieldSubject, index.byExpertSubject} {
		if s.query.Order == ByID {
			first.ID = s.after.ID
			s.mergeRows(bySubject.Ascend(btreemap.GT(first), stop))
			continue
		}
		// One user has few sessions, so they are sorted here.
		sorted := newTree(s.compare)
		for row := range bySubject.Ascend(btreemap.GT(first), stop) {
			if s.page.VisitCount++; row.HasFreeze {
				sorted.ReplaceOrInsert(row, struct{}{})
			}
		}
		s.mergeRows(sorted.Ascend(btreemap.GT(s.after), btreemap.Max[*Row]()))
	}
}

func (s *selection) mergeRows(source iter.Seq2[*Row, struct{}]) {
	rows, matchCount, skipCount := s.page.Rows, 0, 0
	for row := range source {
		if s.end != nil && s.compare(row, s.end) > 0 {
			break
		}
		if s.page.VisitCount++; s.query.matchesRow(row) {
			rows, matchCount = append(rows, row), matchCount+1
		} else {
			skipCount++
		}
		if matchCount >= s.query.Limit || skipCount > 0 && skipCount == s.query.MaxSkipCount {
			s.end = row
			break
		}
	}
	slices.SortFunc(rows, s.compare)
	rows = slices.Compact(rows) // Both peers may have the subject.
	if limit := max(s.query.Limit, 1); len(rows) > limit && (s.end == nil || s.compare(rows[limit-1], s.end) < 0) {
		s.end = rows[limit-1]
	}
	s.page.Rows = slices.DeleteFunc(rows, func(row *Row) bool { return s.end != nil && s.compare(row, s.end) > 0 })
}
