package loadtest

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"github.com/galewright/galewright/internal/harness/localcluster"
	"github.com/galewright/galewright/internal/harness/subprocess"
	"github.com/galewright/galewright/internal/server/admin/api"
	"github.com/galewright/galewright/internal/server/registry"
)

// apiReadTimeout abandons a paused node. A running one answers, or reports an unavailable shard, within 5 s.
const apiReadTimeout = 8 * time.Second

// readSession is a linearizable read through the API. It returns nil for an unknown session.
func (c *ExistingCluster) readSession(ctx context.Context, id string) (*registry.Session, error) {
	ctx, cancel := context.WithTimeout(ctx, apiReadTimeout)
	defer cancel()
	record, err := api.CallSession[api.Record](ctx, c.API, http.MethodGet, id, "/record", nil)
	if isNotFound(err) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	session := new(registry.Session)
	return session, session.UnmarshalVT(record.Protobuf)
}

// endSession ends a session through the API, if it exists.
func (c *ExistingCluster) endSession(ctx context.Context, id string) error {
	if _, err := api.CallSession[api.Session](ctx, c.API, http.MethodDelete, id, "", nil); !isNotFound(err) {
		return err
	}
	return nil
}

func isNotFound(err error) bool {
	failure, isResponse := errors.AsType[*api.Error](err)
	return isResponse && failure.Code == api.CodeNotFound
}

// listNodes returns nodes that have only a role and, as their name, an admin URL.
func (c *ExistingCluster) listNodes() (nodes []*localcluster.Node) {
	for index, url := range slices.Concat(c.API.URLs, c.RelayAdminURLs) {
		nodes = append(nodes, &localcluster.Node{Name: strings.TrimSuffix(url, "/"), IsRelay: index >= len(c.API.URLs)})
	}
	return nodes
}

// scrapeNode reads a node's metrics. Faults are injected from outside, so a node that does not answer is no error.
func (c *ExistingCluster) scrapeNode(ctx context.Context, node *localcluster.Node) (reading, error) {
	ctx, cancel := context.WithTimeout(ctx, nodeSampleTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, node.Name+"/metrics", nil)
	if err != nil {
		return reading{}, err
	}
	response, err := c.API.HTTPClient.Do(request)
	if err != nil {
		return reading{}, nil
	}
	defer response.Body.Close()
	parser := expfmt.NewTextParser(model.LegacyValidation)
	families, err := parser.TextToMetricFamilies(response.Body)
	if err != nil || len(families) == 0 {
		return reading{}, nil
	}
	// sumMetric sums all series of a metric, or those with one of labelValues.
	sumMetric := func(name string, labelValues ...string) (sum float64) {
		for _, metric := range families[name].GetMetric() {
			if len(labelValues) == 0 || slices.Contains(labelValues, metric.Label[0].GetValue()) {
				sum += metric.GetCounter().GetValue() + metric.GetGauge().GetValue()
			}
		}
		return sum
	}
	return reading{takenAt: time.Now(), Stats: localcluster.Stats{
		Usage: subprocess.Usage{
			CPUTime:       time.Duration(sumMetric("process_cpu_seconds_total") * float64(time.Second)),
			ResidentBytes: int64(sumMetric("process_resident_memory_bytes")),
		},
		ProcessID:          int(sumMetric("process_start_time_seconds")),
		SentBytes:          int64(sumMetric("galewright_relay_forwarded_bytes_total")),
		AdmissionCount:     int64(sumMetric("galewright_admissions_total")),
		ResumeCount:        int64(sumMetric("galewright_gateway_resumes_total")),
		QueueDepth:         int64(sumMetric("galewright_admission_queue_depth")),
		PathCount:          int64(sumMetric("galewright_relay_paths")),
		AllocationCount:    int64(sumMetric("galewright_relay_allocations")),
		DroppedPacketCount: int64(sumMetric("galewright_relay_dropped_packets_total", "egress_limit")),
	}}, nil
}
