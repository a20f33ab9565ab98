package admin

import (
	"context"
	"log/slog"
	"sync/atomic"

	"golang.org/x/time/rate"

	"github.com/galewright/galewright/internal/server/admin/api"
	"github.com/galewright/galewright/internal/server/admin/metrics"
	"github.com/galewright/galewright/internal/server/signaling"
	"github.com/galewright/galewright/internal/wire"
)

const (
	// maxQueuedEventCount holds a stall and a recovery of each of a node's 4,000 sessions.
	maxQueuedEventCount = 8192
	// maxEventRate limits the lines per second, after a burst of maxQueuedEventCount, to about 40 kB.
	maxEventRate = 200
)

// eventLog logs session events from its own goroutine, so that a blocked log output cannot stop the registry.
type eventLog struct {
	logger       *slog.Logger
	queue        chan signaling.Event
	limiter      *rate.Limiter
	droppedCount atomic.Uint64
}

func newEventLog(logger *slog.Logger) *eventLog {
	return &eventLog{
		logger:  logger,
		queue:   make(chan signaling.Event, maxQueuedEventCount),
		limiter: rate.NewLimiter(maxEventRate, maxQueuedEventCount),
	}
}

func (l *eventLog) enqueueEvent(event signaling.Event) {
	select {
	case l.queue <- event:
	default:
		l.droppedCount.Add(1)
	}
}

func (l *eventLog) writeEvents(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case event := <-l.queue:
			if l.limiter.Allow() {
				l.writeEvent(ctx, event)
			} else {
				l.droppedCount.Add(1)
			}
		}
	}
}

func (l *eventLog) writeEvent(ctx context.Context, event signaling.Event) {
	if event.Transfer != nil {
		transfer := api.ConvertTransfer(event.Transfer)
		l.logger.Info(
			"transfer finished", "session", event.SessionID, "epoch", event.Epoch, "transfer", transfer.ID, "state",
			transfer.State, "size_bytes", transfer.SizeBytes, "failure", transfer.Failure,
		)
		return
	}
	level := slog.LevelInfo
	if event.Status == wire.Status_DEGRADED {
		level = slog.LevelWarn
	}
	l.logger.Log(
		ctx,
		level,
		"session status changed",
		"session",
		event.SessionID,
		"epoch",
		event.Epoch,
		"status",
		api.FormatEnum(event.Status),
		"previous_status",
		api.FormatEnum(event.PreviousStatus),
		"reason",
		api.FormatEnum(event.Reason),
	)
}

func (l *eventLog) writeMetrics(w metrics.Writer) {
	w.WriteCounter(
		"log_dropped_events_total",
		"Session events that were not logged because of the rate limit or a slow log output.", l.droppedCount.Load(),
	)
}
