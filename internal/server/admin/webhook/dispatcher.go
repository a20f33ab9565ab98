// Package webhook delivers the events of the registry's replicated outboxes to one
// HTTP endpoint, at least once, signed as the Standard Webhooks specification defines.
package webhook

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/galewright/galewright/internal/server/admin/api"
	"github.com/galewright/galewright/internal/server/admin/metrics"
	"github.com/galewright/galewright/internal/server/registry"
	"github.com/galewright/galewright/internal/server/replication"
)

const (
	// pollInterval is the longest delay of a first request, and the period of batched acknowledgements.
	pollInterval = 100 * time.Millisecond
	// requestTimeout bounds one request, including the connection's setup.
	requestTimeout = 10 * time.Second
	// An event's retry interval doubles from minRetryInterval, which spans an endpoint's
	// restart, to maxRetryInterval, which bounds the delay after a long outage.
	minRetryInterval = time.Second
	maxRetryInterval = 5 * time.Minute
	// maxConcurrentRequestCount is the limit per node.
	maxConcurrentRequestCount = 32
	// failureLogInterval keeps an endpoint's outage from flooding the log.
	failureLogInterval = 10 * time.Second
)

// Source holds the outboxes of the shards that a node leads, as signaling.Node does.
type Source interface {
	ListOutboxes(ctx context.Context) (map[replication.ShardID]*registry.Outbox, error)
	// AcknowledgeEvents deletes events. It is idempotent and may have no effect.
	AcknowledgeEvents(shard replication.ShardID, sequences []uint64)
}

// Config configures a [Dispatcher]. Every field is required.
type Config struct {
	URL       string
	Source    Source
	GetSigner func() Signer
	Logger    *slog.Logger
}

// Dispatcher delivers the events of one node's shards.
type Dispatcher struct {
	config Config
	client *http.Client

	// The fields of this group belong to the goroutine of Run.
	deliveries map[eventKey]*delivery
	// outboxes is the result of the last poll.
	outboxes map[replication.ShardID]*registry.Outbox
	// due holds the deliveries that wait for a request slot.
	due           []*delivery
	inFlightCount int
	failureLog    rate.Sometimes

	pendingCount, evictedCount, successCount, failureCount atomic.Uint64
	// maxLoad is that of the fullest outbox in the last poll, or nil.
	maxLoad atomic.Pointer[float64]
}

type eventKey struct {
	shard    replication.ShardID
	sequence uint64
}

// delivery is this node's progress with one event. A new leader starts again.
type delivery struct {
	event *registry.Event
	// size is that of the encoded event.
	size int
	// isFinished means that only the acknowledgement remains.
	isInFlight, isFinished bool
	retryInterval          time.Duration
	retryAt                time.Time
	// listedAt is the last poll that found the event in an outbox.
	listedAt time.Time
}

type requestResult struct {
	delivery *delivery
	err      error
}

// NewDispatcher returns a dispatcher that sends nothing before [Dispatcher.Run].
func NewDispatcher(config Config) *Dispatcher {
	// A dead connection is closed before the retry of the request that found it.
	transport := api.NewTransport(requestTimeout - time.Second)
	transport.MaxIdleConnsPerHost = maxConcurrentRequestCount
	client := &http.Client{
		Transport: transport, Timeout: requestTimeout,
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
	return &Dispatcher{
		config:     config,
		client:     client,
		deliveries: map[eventKey]*delivery{},
		failureLog: rate.Sometimes{Interval: failureLogInterval},
	}
}

// Run delivers events until ctx ends.
func (d *Dispatcher) Run(ctx context.Context) {
	defer d.client.CloseIdleConnections()
	var requests sync.WaitGroup
	defer requests.Wait()
	results := make(chan requestResult, maxConcurrentRequestCount)
	for ticks := time.Tick(pollInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
			d.pollOutboxes(ctx)
		case result := <-results:
			d.handleResult(result)
		}
		for ; len(d.due) > 0 && d.inFlightCount < maxConcurrentRequestCount; d.due = d.due[1:] {
			next := d.due[0]
			next.isInFlight = true
			d.inFlightCount++
			requests.Go(func() { results <- requestResult{next, d.postEvent(ctx, convertEvent(next.event))} })
		}
	}
}

// pollOutboxes makes deliveries equal to the events of the led shards, and rebuilds due.
func (d *Dispatcher) pollOutboxes(ctx context.Context) {
	outboxes, err := d.config.Source.ListOutboxes(ctx)
	if err != nil {
		return // The node is overloaded or closing, and the next poll repeats the call.
	}
	now, maxLoad := time.Now(), 0.0
	d.due = nil
	for shard, outbox := range outboxes {
		maxLoad = max(maxLoad, registry.GetOutboxLoad(len(outbox.Events), d.scheduleEvents(shard, outbox.Events, now)))
		if previous := d.outboxes[shard]; previous != nil && outbox.EvictedCount > previous.EvictedCount {
			d.evictedCount.Add(outbox.EvictedCount - previous.EvictedCount)
		}
	}
	d.outboxes = outboxes
	d.maxLoad.Store(&maxLoad)
	maps.DeleteFunc(d.deliveries, func(_ eventKey, current *delivery) bool { return !current.listedAt.Equal(now) })
	// The longest overdue go first, so that neither a shard nor a failing event starves the others.
	slices.SortStableFunc(d.due, func(a, b *delivery) int { return a.retryAt.Compare(b.retryAt) })
	d.pendingCount.Store(uint64(len(d.deliveries)))
}

// scheduleEvents returns the encoded size of events.
func (d *Dispatcher) scheduleEvents(shard replication.ShardID, events []*registry.Event, now time.Time) (size int) {
	var finishedSequences []uint64
	for _, event := range events {
		key := eventKey{shard, event.Sequence}
		current := d.deliveries[key]
		if current == nil {
			current = &delivery{event: event, size: event.SizeVT(), retryInterval: minRetryInterval, retryAt: now}
			d.deliveries[key] = current
		}
		current.listedAt, size = now, size+current.size
		if current.isFinished {
			finishedSequences = append(finishedSequences, event.Sequence)
		} else if !current.isInFlight && !now.Before(current.retryAt) {
			d.due = append(d.due, current)
		}
	}
	if len(finishedSequences) > 0 {
		d.config.Source.AcknowledgeEvents(shard, finishedSequences)
	}
	return size
}

func (d *Dispatcher) handleResult(result requestResult) {
	current, now := result.delivery, time.Now()
	d.inFlightCount--
	current.isInFlight = false
	if result.err == nil {
		d.successCount.Add(1)
		current.isFinished = true
		return
	}
	d.failureCount.Add(1)
	d.failureLog.Do(func() {
		event := current.event
		d.config.Logger.Warn("webhook request failed",
			"session", event.SessionId, "epoch", event.Epoch, "sequence", event.Sequence, "error", result.err)
	})
	current.retryAt = now.Add(current.retryInterval - rand.N(current.retryInterval/2))
	current.retryInterval = min(2*current.retryInterval, maxRetryInterval)
}

// WriteMetrics is the dispatcher's [metrics.Collector].
func (d *Dispatcher) WriteMetrics(w metrics.Writer) {
	w.WriteGauge(
		"webhook_pending_events", "Events in the outboxes of the shards that this node leads.",
		float64(d.pendingCount.Load()),
	)
	w.WriteCounter(
		"webhook_evicted_events_total", "Events deleted undelivered from a full outbox, which happens only before registry format 5.",
		d.evictedCount.Load(),
	)
	w.WriteGauge(
		"webhook_outbox_fill_ratio", "Load of the fullest outbox that this node leads. From 0.75, its shard refuses new sessions.",
		*cmp.Or(d.maxLoad.Load(), new(float64)),
	)
	for result, count := range map[string]uint64{"success": d.successCount.Load(), "failure": d.failureCount.Load()} {
		w.WriteCounter("webhook_requests_total", "Webhook requests.", count, "result", result)
	}
}
