package handler

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/galewright/galewright/internal/server/admin/api"
	"github.com/galewright/galewright/internal/server/replication"
	"github.com/galewright/galewright/internal/server/signaling/freezetrend"
	"github.com/galewright/galewright/internal/server/signaling/nodewire"
)

func (h *Handler) summarizeFreezes(request *http.Request) (any, error) {
	text := cmp.Or(request.URL.Query().Get("minutes"), strconv.Itoa(freezetrend.MaxMinuteCount))
	minuteCount, err := strconv.Atoi(text)
	if err != nil || minuteCount < 1 || minuteCount > freezetrend.MaxMinuteCount {
		return nil, api.NewError(api.CodeInvalidArgument, "minutes is %q, expected 1 to %d", text, freezetrend.MaxMinuteCount)
	}
	members := h.config.Node.GetReplication().GetStatus().Members
	parts := fetchConcurrently(request.Context(), fanOutTimeout, members,
		func(ctx context.Context, member replication.Member) *nodewire.FreezeSummary {
			return h.config.Node.FetchFreezeSummary(ctx, member.ID, minuteCount)
		})
	parts = slices.DeleteFunc(parts, func(part *nodewire.FreezeSummary) bool { return part == nil })
	merged := freezetrend.MergeSummaries(parts)
	summary := api.FreezeSummary{
		Regions:          convertGroups(merged.Groups, nodewire.FreezeDimension_BY_REGION),
		Relays:           convertGroups(merged.Groups, nodewire.FreezeDimension_BY_RELAY),
		Sites:            convertGroups(merged.Groups, nodewire.FreezeDimension_BY_SITE),
		Sources:          convertGroups(merged.Groups, nodewire.FreezeDimension_BY_SOURCE),
		MissingNodeCount: len(members) - len(parts),
	}
	regions := map[int64][]*nodewire.FreezeGroup{}
	for _, minute := range merged.Minutes {
		regions[minute.Minute] = minute.Regions
	}
	last := h.config.Node.GetClusterTime().Unix() / 60
	for minute := last - int64(minuteCount) + 1; minute <= last; minute++ {
		summary.Minutes = append(summary.Minutes, api.FreezeMinute{
			Time: time.Unix(60*minute, 0).UTC(), Regions: convertGroups(regions[minute], nodewire.FreezeDimension_BY_REGION),
		})
	}
	return summary, nil
}

func convertGroups(groups []*nodewire.FreezeGroup, dimension nodewire.FreezeDimension) []api.FreezeGroup {
	converted := []api.FreezeGroup{}
	for _, group := range groups {
		if group.Dimension == dimension {
			converted = append(converted, api.FreezeGroup{
				Name: group.Name, Count: group.Count, FrozenMs: group.TotalMs,
				LongestMs: group.LongestMs, LongestSessionID: group.LongestSessionId,
			})
		}
	}
	return converted
}
