package leader

import (
	"time"

	"github.com/galewright/galewright/internal/server/registry/sessionindex"
	"github.com/galewright/galewright/internal/server/signaling/nodewire"
	"github.com/galewright/galewright/internal/server/tenant"
	"github.com/galewright/galewright/internal/wire"
)

// maxStartJitterMs is the change in the estimated start of a freeze that does not move its session in a listing.
const maxStartJitterMs = 50

// listSessions fills result with one page of the shard's sessions.
func (s *shard) listSessions(request *nodewire.ListQuery, result *nodewire.CallResult) {
	query := sessionindex.Query{
		After: request.GetAfter(), Limit: int(request.GetLimit()), Statuses: request.GetStatuses(),
		Search: request.GetSearch(), Subject: request.GetSubject(), IDPrefix: tenant.Name(request.GetTenant()).GetPrefix(),
		MinFreezeMs: request.GetMinFreezeMs(), FrozenAfterMs: request.GetFrozenAfterMs(),
		NowMs: s.config.Clock.GetWallTime().UnixMilli(), MaxSkipCount: int(request.GetMaxSkipCount()),
	}
	if request.GetByLatestFreeze() {
		query.Order = max(sessionindex.Order(request.FreezeOrder), sessionindex.ByLatestFreeze)
	}
	page := sessionindex.SelectPage(query, s.index, s.registry.GetPackedIndex())
	for _, row := range page.Rows {
		summary := s.viewSession(row.ID).buildSummary()
		summary.SortKey = query.GetSortKey(row)
		result.Summaries = append(result.Summaries, summary)
	}
	result.Next = page.Next
}

// viewSession returns a session for reading, without unpacking it, or nil. A packed one lacks its transfers.
func (s *shard) viewSession(id string) *session {
	if loaded := s.sessions[id]; loaded != nil {
		return loaded
	}
	state := s.registry.GetSessionWithoutTransfers(id)
	if state == nil {
		return nil
	}
	return &session{shard: s, state: state, status: wire.Status_ENDED, reason: state.EndReason}
}

// updateRow keeps the session's entry in the shard's index current. open is its freeze in progress, or nil.
func (s *session) updateRow(open *wire.Freeze, now time.Time) {
	row := s.state.BuildRow(s.status)
	freeze, isOpen := s.state.Freezes.GetLatest(), false
	if open != nil {
		isGrowing := !s.getPeer(wire.Role_EXPERT).hasClosedSocket
		if open.DurationMs >= nodewire.ToMilliseconds(wire.MinFreezeDuration) {
			freeze, isOpen = open, isGrowing
		} else if isGrowing {
			s.shard.timers.Schedule(&s.timer, now.Add(wire.MinFreezeDuration-nodewire.ToDuration(open.DurationMs)))
		}
	}
	row.SetFreeze(freeze, isOpen)
	if isOpen && max(row.FreezeStartMs-s.row.FreezeStartMs, s.row.FreezeStartMs-row.FreezeStartMs) <= maxStartJitterMs {
		row.FreezeStartMs = s.row.FreezeStartMs
	}
	if row != s.row {
		s.shard.index.Remove(&s.row)
		s.row = row
		s.shard.index.Add(&s.row)
	}
}
