package handler

import (
	"cmp"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/server/admin/api"
	"github.com/galewright/galewright/internal/server/registry"
	"github.com/galewright/galewright/internal/server/signaling"
	"github.com/galewright/galewright/internal/server/signaling/nodewire"
	"github.com/galewright/galewright/internal/server/tenant"
	"github.com/galewright/galewright/internal/wire"
)

func convertSummary(summary *signaling.SessionSummary) api.SessionSummary {
	converted := api.SessionSummary{
		ID:              summary.Id,
		Status:          api.FormatEnum(summary.Status),
		Reason:          api.FormatEnum(summary.Reason),
		Epoch:           summary.Epoch,
		Step:            api.FormatEnum(summary.Step),
		PathKind:        api.FormatEnum(summary.ActivePathKind),
		CreatedAt:       convertTime(summary.CreatedAtMs),
		FieldSubject:    summary.FieldSubject,
		ExpertSubject:   summary.ExpertSubject,
		Site:            summary.Site,
		CallID:          summary.CallId,
		Tenant:          string(tenant.FindOwner(cmp.Or(summary.CallId, summary.Id))),
		InvitedSubjects: summary.InvitedSubjects,
		FreezeCount:     summary.FreezeCount,
		FrozenMs:        summary.FrozenMs,
		LongestFreezeMs: summary.LongestFreezeMs,

		CaptureUnverified: summary.IsCaptureUnverified,
	}
	if summary.LatestFreeze != nil {
		converted.LatestFreeze = api.ConvertFreeze(summary.LatestFreeze)
	}
	if summary.IsFrozen && !summary.LatestFreeze.Unfinished {
		converted.LatestFreeze.Outcome = api.FreezeOpen
	}
	return converted
}

func convertFreezes(detail *signaling.SessionDetail) api.FreezeList {
	freezes := mapSlice(detail.State.ListFreezes(wire.MaxFreezeCount), api.ConvertFreeze)
	slices.SortStableFunc(freezes, func(a, b api.Freeze) int { return a.StartedAt.Compare(b.StartedAt) })
	if detail.Summary.IsFrozen {
		freezes = append(freezes, convertSummary(detail.Summary).LatestFreeze)
	}
	return api.FreezeList{Freezes: freezes, Absences: mapSlice(detail.State.Freezes.GetAbsences(), api.ConvertAbsence)}
}

func convertTransfers(state *registry.Session) []api.Transfer {
	isPaused := map[uint64]bool{}
	for _, role := range []wire.Role{wire.Role_FIELD, wire.Role_EXPERT} {
		for _, id := range state.GetPeer(role).GetIntent().GetPausedTransfers() {
			isPaused[id] = true
		}
	}
	return mapSlice(state.Transfers, func(transfer *wire.Transfer) api.Transfer {
		converted := api.ConvertTransfer(transfer)
		converted.Paused = isPaused[transfer.Id] && transfer.State == wire.TransferState_TRANSFER_ACTIVE
		return converted
	})
}

func convertSession(detail *signaling.SessionDetail) api.Session {
	state := detail.State
	return api.Session{
		SessionSummary: convertSummary(detail.Summary),
		EndedAt:        convertTime(state.EndedAtMs),
		Shard:          detail.Shard,
		AttemptList:    api.AttemptList{Attempts: mapSlice(state.Attempts, convertAttempt)},
		TransferList:   api.TransferList{Transfers: convertTransfers(state)},
		FreezeList:     convertFreezes(detail),
		Peers: mapSlice(
			detail.Peers, func(presence *nodewire.PeerPresence) api.Peer { return convertPeer(state, presence) },
		),
		Paths: mapSlice(state.Grant.Paths, func(path *wire.Path) api.Path { return convertPath(state, path) }),
	}
}

func convertPeer(state *registry.Session, presence *nodewire.PeerPresence) api.Peer {
	registered := state.GetPeer(presence.Role)
	peer := api.Peer{
		Role:        api.FormatEnum(presence.Role),
		Reachable:   presence.Reachable,
		Node:        presence.Gateway,
		Generation:  registered.GetGeneration(),
		VideoPaused: registered.GetIntent().GetVideoPaused(),
		Muted:       registered.GetIntent().GetMuted(),
	}
	for _, entry := range presence.Location.GetRoundTrips() {
		peer.Regions = append(peer.Regions, api.RegionRoundTrip{Region: entry.Region, RoundTripMs: entry.RoundTripMs})
	}
	if report := presence.Report; report != nil {
		peer.Status, peer.Reason = api.FormatEnum(report.Status), api.FormatEnum(report.Reason)
	}
	return peer
}

func convertPath(state *registry.Session, path *wire.Path) api.Path {
	relayID := state.FindPlacement(path.Id).GetConfig().GetRelayId()
	return api.Path{
		PathReference: api.PathReference{ID: path.Id, Kind: api.FormatEnum(path.Kind), Relay: relayID},
		InUse:         path.InUse, Active: path.Id == state.Grant.ActivePath, Retired: path.Retired,
	}
}

func convertAttempt(attempt *registry.Attempt) api.Attempt {
	return api.Attempt{
		Epoch:         attempt.Epoch,
		Step:          api.FormatEnum(attempt.Step),
		Outcome:       api.FormatEnum(attempt.Outcome),
		Reason:        api.FormatEnum(attempt.Reason),
		Evidence:      api.FormatEnum(attempt.Evidence),
		Requester:     api.FormatEnum(attempt.Requester),
		StartedAt:     convertTime(attempt.StartedAtMs),
		EndedAt:       convertTime(attempt.EndedAtMs),
		UsedPath:      attempt.UsedPath,
		RecoveredPath: attempt.RecoveredPath,
		CreatedPaths: mapSlice(attempt.CreatedPaths, func(path *registry.CreatedPath) api.PathReference {
			return api.PathReference{ID: path.Id, Kind: api.FormatEnum(path.Kind), Relay: path.RelayId}
		}),
	}
}

// convertTime maps 0 to the zero time, which the JSON types omit.
func convertTime(unixMs int64) time.Time {
	if unixMs == 0 {
		return time.Time{}
	}
	return time.UnixMilli(unixMs).UTC()
}
