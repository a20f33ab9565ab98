package leader

import (
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/galewright/galewright/internal/server/signaling/nodewire"
)

func (s *shard) listSessions(query *nodewire.ListQuery) []*nodewire.SessionSummary {
	type match struct {
		session *session
		sortKey string
	}
	var matches []match
	for _, session := range s.sessions {
		if key := session.getSortKey(query); key > query.GetAfter() && session.matchesQuery(query) {
			matches = append(matches, match{session, key})
		}
	}
	slices.SortFunc(matches, func(a, b match) int { return strings.Compare(a.sortKey, b.sortKey) })
	summaries := make([]*nodewire.SessionSummary, min(len(matches), int(query.GetLimit())))
	for index := range summaries {
		summaries[index] = matches[index].session.buildSummary()
		summaries[index].SortKey = matches[index].sortKey
	}
	return summaries
}

// getSortKey returns the session's position in the order of query, or "" if it has none.
func (s *session) getSortKey(query *nodewire.ListQuery) string {
	if !query.GetByLatestFreeze() {
		return s.state.Id
	}
	freeze, _ := s.getLatestFreeze()
	if freeze == nil {
		return ""
	}
	// The difference has 19 digits for any real time, so it sorts as text.
	return strconv.FormatInt(math.MaxInt64-max(freeze.StartedAtMs, 0), 10) + "." + s.state.Id
}

func (s *session) matchesQuery(query *nodewire.ListQuery) bool {
	field, expert := s.state.Field.GetSubject(), s.state.Expert.GetSubject()
	search, subject := strings.ToLower(query.GetSearch()), query.GetSubject()
	containsSearch := func(text string) bool { return strings.Contains(strings.ToLower(text), search) }
	switch {
	case len(query.GetStatuses()) > 0 && !slices.Contains(query.Statuses, s.status),
		subject != "" && subject != field && subject != expert,
		search != "" && !containsSearch(s.state.Id) && !containsSearch(field) && !containsSearch(expert):
		return false
	case query.GetMinFreezeMs() == 0 && query.GetFrozenAfterMs() == 0:
		return true
	}
	freeze, _ := s.getLatestFreeze()
	return freeze != nil && freeze.DurationMs >= query.MinFreezeMs && freeze.GetEndedAtMs() > query.FrozenAfterMs
}
