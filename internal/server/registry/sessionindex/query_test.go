package sessionindex_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/server/registry/sessionindex"
	"github.com/galewright/galewright/internal/wire"
)

const nowMs = 1_800_000_000_000

type testSession struct {
	row             sessionindex.Row
	freeze          *wire.Freeze
	earlierFreezeMs uint32
}

func drawSessions(random *rand.Rand, count int) (sessions []*testSession, indexes []*sessionindex.Index) {
	indexes = []*sessionindex.Index{sessionindex.New(), sessionindex.New()}
	drawSubject := func() string { return []string{"", "Ann", "Anna", "Åke"}[random.IntN(4)] }
	for index := range count {
		session := &testSession{row: sessionindex.Row{
			ID: fmt.Sprintf("Call-%d.%d", random.IntN(1000), index), Status: uint8(random.IntN(7)),
			FieldSubject: drawSubject(), ExpertSubject: drawSubject(),
		}}
		if kind := random.IntN(4); kind > 0 {
			ageMs := 1000 * (1 + random.Int64N(200))
			session.freeze = &wire.Freeze{StartedAtMs: nowMs - ageMs, DurationMs: uint32(ageMs)}
			if kind > 1 {
				session.freeze.DurationMs = 1000 * (1 + random.Uint32N(1<<random.IntN(8)))
			}
			session.earlierFreezeMs = 1000 * random.Uint32N(1<<random.IntN(8))
			session.row.LongestFreezeMs, session.row.FrozenMs = session.earlierFreezeMs, random.Uint32N(300_000)
			session.row.SetFreeze(session.freeze, kind == 1)
		}
		if indexes[index%2].Add(&session.row); index%5 == 0 {
			indexes[index%2].Remove(&session.row)
		} else {
			sessions = append(sessions, session)
		}
	}
	return sessions, indexes
}

func (s *testSession) matchesQuery(query sessionindex.Query) bool {
	texts := []string{s.row.ID, s.row.FieldSubject, s.row.ExpertSubject}
	needsFreeze := query.Order != sessionindex.ByID || query.MinFreezeMs > 0 || query.FrozenAfterMs > 0
	return (query.Statuses == nil || slices.Contains(query.Statuses, wire.Status(s.row.Status))) &&
		(query.Subject == "" || slices.Contains(texts[1:], query.Subject)) &&
		strings.Contains(strings.ToLower(strings.Join(texts, " ")), strings.ToLower(query.Search)) &&
		(!needsFreeze ||
			s.freeze != nil && max(s.freeze.DurationMs, s.earlierFreezeMs) >= query.MinFreezeMs &&
				s.freeze.GetEndedAtMs() > query.FrozenAfterMs)
}

func TestPagesEqualASortedScan(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	sessions, indexes := drawSessions(random, 600)
	for range 500 {
		query := sessionindex.Query{
			Limit: 1 + random.IntN(40), MaxSkipCount: random.IntN(8), NowMs: nowMs, Order: sessionindex.Order(random.IntN(4)),
			Statuses:      [][]wire.Status{nil, nil, {wire.Status_ENDED}, {1, 2}}[random.IntN(4)],
			Search:        []string{"", "", "cALL-1", "åK"}[random.IntN(4)],
			Subject:       []string{"", "", "Ann"}[random.IntN(3)],
			MinFreezeMs:   []uint32{0, 0, 0, 5000, 7000, 90_000}[random.IntN(6)],
			FrozenAfterMs: []int64{0, 0, nowMs - 50_000}[random.IntN(3)],
		}
		var expected, actual []string
		for _, session := range sessions {
			if session.matchesQuery(query) {
				expected = append(expected, query.GetSortKey(&session.row))
			}
		}
		slices.Sort(expected)
		for isLast := false; !isLast; {
			page := sessionindex.SelectPage(query, indexes...)
			require.LessOrEqual(t, len(page.Rows), query.Limit)
			for _, row := range page.Rows {
				actual = append(actual, query.GetSortKey(row))
			}
			query.After, isLast = page.Next, page.Next == ""
		}
		require.Equal(t, expected, actual, "%+v", query)
	}
}

func TestPageExaminesFewRows(t *testing.T) {
	index := sessionindex.New()
	for number := range 50_000 {
		row := &sessionindex.Row{ID: fmt.Sprint(number), Status: uint8(wire.Status_ENDED), FieldSubject: fmt.Sprint(number)}
		row.SetFreeze(&wire.Freeze{StartedAtMs: nowMs - int64(number)*1000, DurationMs: 1000}, false)
		index.Add(row)
	}
	for _, query := range []sessionindex.Query{
		{}, {After: "4"}, {Statuses: []wire.Status{wire.Status_DEGRADED}}, {Subject: "49999"}, {MinFreezeMs: 5000},
		{Order: sessionindex.ByLatestFreeze}, {Order: sessionindex.ByLatestFreeze, MinFreezeMs: 15_000}, {Order: sessionindex.ByLatestFreeze, FrozenAfterMs: nowMs},
		{Order: sessionindex.ByLongestFreeze}, {Order: sessionindex.ByTotalFreeze},
		{Search: "absent", MaxSkipCount: 20},
	} {
		query.Limit = 20
		require.LessOrEqual(t, sessionindex.SelectPage(query, index).VisitCount, 20, "%+v", query)
	}
}
