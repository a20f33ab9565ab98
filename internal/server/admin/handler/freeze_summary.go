package handler

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/galewright/galewright/internal/server/admin/api"
	"github.com/galewright/galewright/internal/server/replication/core"
	"github.com/galewright/galewright/internal/server/signaling/freezetrend"
	"github.com/galewright/galewright/internal/server/signaling/nodewire"
)

// freezeScanTimeout covers an election, or the scan of full shards whose sessions are all at their limit of records.
const freezeScanTimeout = 4 * time.Second

func (h *Handler) summarizeFreezes(request *http.Request) (any, error) {
	text := cmp.Or(request.URL.Query().Get("minutes"), strconv.Itoa(freezetrend.MaxMinuteCount))
	minuteCount, err := strconv.Atoi(text)
	if err != nil || minuteCount < 1 || minuteCount > freezetrend.MaxMinuteCount {
		return nil, api.NewError(api.CodeInvalidArgument, "minutes is %q, expected 1 to %d", text, freezetrend.MaxMinuteCount)
	}
	owner, err := h.resolveTenantFilter(request)
	if err != nil {
		return nil, err
	}
	period := nodewire.NewFreezePeriod(h.config.Node.GetClusterTime(), minuteCount)
	period.Tenant = string(owner)
	shards := h.config.Node.GetReplication().GetStatus().Shards
	parts := fetchConcurrently(request.Context(), freezeScanTimeout, shards,
		func(ctx context.Context, shard core.ShardStatus) *nodewire.FreezeSummary {
			return h.config.Node.SummarizeFreezes(ctx, shard.Shard, period)
		})
	isMissingLeader := map[core.NodeID]bool{}
	for index, part := range parts {
		if part == nil {
			isMissingLeader[shards[index].Leader] = true
		}
	}
	parts = slices.DeleteFunc(parts, func(part *nodewire.FreezeSummary) bool { return part == nil })
	summary := convertFreezeSummary(freezetrend.MergeSummaries(parts), period)
	summary.MissingShardCount, summary.MissingNodeCount = len(shards)-len(parts), len(isMissingLeader)
	summary.Complete = summary.MissingShardCount == 0 && summary.CompleteSince.IsZero() &&
		summary.TruncatedSessionCount == 0 && !summary.GroupsTruncated
	return summary, nil
}

func convertFreezeSummary(merged *nodewire.FreezeSummary, period *nodewire.FreezePeriod) api.FreezeSummary {
	summary := api.FreezeSummary{
		Regions:               convertGroups(merged.Groups, nodewire.FreezeDimension_BY_REGION),
		Relays:                convertGroups(merged.Groups, nodewire.FreezeDimension_BY_RELAY),
		Sites:                 convertGroups(merged.Groups, nodewire.FreezeDimension_BY_SITE),
		Sources:               convertGroups(merged.Groups, nodewire.FreezeDimension_BY_SOURCE),
		WorstCalls:            []api.FrozenCall{},
		TruncatedSessionCount: merged.TruncatedSessionCount, GroupsTruncated: merged.HasOmittedGroups,
	}
	for _, total := range convertGroups(merged.Groups, nodewire.FreezeDimension_TOTAL) {
		summary.Total = total.FreezeFigures
	}
	for _, call := range convertGroups(merged.Groups, nodewire.FreezeDimension_BY_SESSION) {
		if index := slices.IndexFunc(merged.Sessions, func(session *nodewire.SessionSummary) bool { return session.Id == call.Name }); index >= 0 {
			summary.WorstCalls = append(summary.WorstCalls,
				api.FrozenCall{FreezeFigures: call.FreezeFigures, Session: convertSummary(merged.Sessions[index])})
		}
	}
	if merged.CompleteSinceMs > period.GetStartMs() {
		summary.CompleteSince = convertTime(merged.CompleteSinceMs)
	}
	regions := map[int64][]*nodewire.FreezeGroup{}
	for _, minute := range merged.Minutes {
		regions[minute.Minute] = minute.Regions
	}
	for minute := period.FirstMinute; minute <= period.LastMinute; minute++ {
		summary.Minutes = append(summary.Minutes, api.FreezeMinute{
			Time: time.Unix(60*minute, 0).UTC(), Regions: convertGroups(regions[minute], nodewire.FreezeDimension_BY_REGION),
		})
	}
	return summary
}

func convertGroups(groups []*nodewire.FreezeGroup, dimension nodewire.FreezeDimension) []api.FreezeGroup {
	converted := []api.FreezeGroup{}
	for _, group := range groups {
		if group.Dimension == dimension {
			converted = append(converted, api.FreezeGroup{
				Name: group.Name, LongestSessionID: group.LongestSessionId,
				FreezeFigures: api.FreezeFigures{
					Count: group.Count, OpenCount: group.OpenCount, ApproximateCount: group.ApproximateCount,
					FrozenMs: group.TotalMs, LongestMs: group.LongestMs,
				},
			})
		}
	}
	return converted
}
