package handler

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/galewright/galewright/internal/server/admin/api"
	"github.com/galewright/galewright/internal/server/replication"
	"github.com/galewright/galewright/internal/server/signaling"
)

const (
	// sampleInterval resolves a link flap, which lasts a few seconds.
	sampleInterval = time.Second
	// maxSampleCount keeps 30 minutes. Prometheus holds longer periods.
	maxSampleCount = 1800
)

// history holds the recent samples of the cluster in memory.
type history struct {
	// mutex protects all fields.
	mutex   sync.Mutex
	samples []api.Sample
	// admissionCounts holds the counter of each node that answered for the newest sample, taken at sampledAt.
	admissionCounts map[replication.NodeID]uint64
	sampledAt       time.Time
}

// RecordHistory samples every node's statistics until ctx ends.
func (h *Handler) RecordHistory(ctx context.Context) {
	for ticks := time.Tick(sampleInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
			now, status := time.Now(), h.config.Node.GetReplication().GetStatus()
			h.history.addSample(now, status, fetchConcurrently(ctx, fanOutTimeout, status.Members, h.fetchStats))
		}
	}
}

// addSample sums stats, which has one entry for each member: nil if it did not answer.
func (h *history) addSample(now time.Time, cluster replication.Status, stats []*signaling.Stats) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	sample := api.Sample{
		Time:           convertTime(now.UnixMilli()),
		Sessions:       map[string]uint64{},
		AdmissionQueue: map[string]uint64{},
	}
	admissionCounts := map[replication.NodeID]uint64{}
	countedShards := map[uint32]bool{}
	for index, member := range cluster.Members {
		leader := stats[index].GetLeader()
		if leader == nil {
			sample.MissingNodeCount++
			continue
		}
		for _, shard := range leader.LedShards {
			countedShards[shard] = true
		}
		for status, count := range leader.StatusCounts {
			sample.Sessions[api.FormatStatus(status)] += count
		}
		for class, depth := range leader.ClassQueueDepths {
			sample.AdmissionQueue[api.FormatClass(class)] += depth
		}
		// A counter that fell belongs to a restarted node.
		if previous, isKnown := h.admissionCounts[member.ID]; isKnown && leader.Admissions > previous {
			sample.AdmissionRate += float64(leader.Admissions-previous) / now.Sub(h.sampledAt).Seconds()
		}
		admissionCounts[member.ID] = leader.Admissions
	}
	sample.MissingShardCount = len(cluster.Shards) - len(countedShards)
	h.admissionCounts, h.sampledAt = admissionCounts, now
	// Later samples are from before the clock was set back.
	h.samples = slices.DeleteFunc(h.samples, func(earlier api.Sample) bool { return !earlier.Time.Before(sample.Time) })
	h.samples = append(h.samples[max(0, len(h.samples)+1-maxSampleCount):], sample)
}

func (h *history) listSamplesAfter(after time.Time) []api.Sample {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return slices.DeleteFunc(
		append([]api.Sample{}, h.samples...), func(sample api.Sample) bool { return !sample.Time.After(after) },
	)
}

func (h *Handler) listSamples(request *http.Request) (any, error) {
	after, err := parseTime(request.URL.Query(), "after")
	return api.History{Samples: h.history.listSamplesAfter(after)}, err
}
