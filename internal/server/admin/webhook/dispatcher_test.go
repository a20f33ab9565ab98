package webhook

import (
	"context"
	"encoding/json"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/server/admin/api"
	"github.com/galewright/galewright/internal/server/registry"
	"github.com/galewright/galewright/internal/server/replication"
)

// fixture is one shard's outbox and an endpoint, on virtual time.
type fixture struct {
	*Dispatcher
	// getStatus returns the response's status, or 0 for no response.
	getStatus func(sequence uint64) int

	// mutex protects the fields below.
	mutex        sync.Mutex
	outbox       registry.Outbox
	isDeposed    bool
	pollDelay    time.Duration
	requestTimes map[uint64][]time.Time
}

func startFixture(t *testing.T, eventCount uint64, getStatus func(sequence uint64) int) *fixture {
	f := &fixture{getStatus: getStatus, requestTimes: map[uint64][]time.Time{}}
	for index := range eventCount {
		f.outbox.Events = append(
			f.outbox.Events, &registry.Event{Sequence: index + 1, Kind: registry.EventKind_SESSION_ENDED},
		)
	}
	f.Dispatcher = NewDispatcher(
		Config{
			URL:       "http://endpoint.invalid",
			Source:    f,
			GetSigner: func() Signer { return nil },
			Logger:    slog.New(slog.DiscardHandler),
		},
	)
	f.client.Transport = f
	go f.Run(t.Context())
	return f
}

func (f *fixture) ListOutboxes(context.Context) (map[replication.ShardID]*registry.Outbox, error) {
	f.mutex.Lock()
	delay := f.pollDelay
	f.mutex.Unlock()
	time.Sleep(delay)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.isDeposed {
		return nil, nil
	}
	return map[replication.ShardID]*registry.Outbox{0: f.outbox.CloneVT()}, nil
}

func (f *fixture) AcknowledgeEvents(_ replication.ShardID, sequences []uint64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.outbox.Events = slices.DeleteFunc(
		f.outbox.Events, func(event *registry.Event) bool { return slices.Contains(sequences, event.Sequence) },
	)
}

func (f *fixture) RoundTrip(request *http.Request) (*http.Response, error) {
	var event api.Event
	if err := json.NewDecoder(request.Body).Decode(&event); err != nil {
		return nil, err
	}
	f.mutex.Lock()
	f.requestTimes[event.Data.Sequence] = append(f.requestTimes[event.Data.Sequence], time.Now())
	f.mutex.Unlock()
	if status := f.getStatus(event.Data.Sequence); status != 0 {
		return &http.Response{StatusCode: status, Header: http.Header{"Location": {"/moved"}}, Body: http.NoBody}, nil
	}
	<-request.Context().Done()
	return nil, request.Context().Err()
}

// runAfter advances the time and calls action with the mutex held.
func (f *fixture) runAfter(duration time.Duration, action func()) {
	time.Sleep(duration)
	synctest.Wait()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	action()
}

func TestFailingEventBacksOffWithoutDelayingOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, 1000, func(sequence uint64) int {
			if sequence == 1 {
				return http.StatusTemporaryRedirect
			}
			return http.StatusNoContent
		})
		f.runAfter(2*pollInterval, func() { require.Len(t, f.outbox.Events, 1) })
		f.runAfter(time.Hour, func() {
			require.EqualValues(t, 999, f.successCount.Load())
			require.InDelta(t, 1.0/registry.MaxOutboxLength, *f.maxLoad.Load(), 1e-9)
			times, interval := f.requestTimes[1], minRetryInterval
			for index, previous := range times[:len(times)-1] {
				require.WithinRange(t, times[index+1], previous.Add(interval/2), previous.Add(interval+pollInterval))
				interval = min(2*interval, maxRetryInterval)
			}
		})
	})
}

func TestEventIsDeliveredAfterAnOutageOfFourDays(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const outage = 96 * time.Hour
		repairedAt := time.Now().Add(outage)
		f := startFixture(t, 1, func(uint64) int {
			if time.Now().Before(repairedAt) {
				return http.StatusBadGateway
			}
			return http.StatusNoContent
		})
		// A poll every pollInterval for the whole outage would take seconds of real time.
		f.runAfter(0, func() { f.pollDelay = time.Minute })
		f.runAfter(outage-time.Hour, func() { f.pollDelay = 0 })
		f.runAfter(time.Hour+2*maxRetryInterval, func() {
			require.Empty(t, f.outbox.Events)
			require.EqualValues(t, 1, f.successCount.Load())
		})
	})
}

func TestUnresponsiveEndpointGetsBoundedRequestsInTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, 4*maxConcurrentRequestCount, func(uint64) int { return 0 })
		f.runAfter(requestTimeout, func() { require.Len(t, f.requestTimes, maxConcurrentRequestCount) })
		f.runAfter(3*requestTimeout, func() { require.Len(t, f.requestTimes, 4*maxConcurrentRequestCount) })
	})
}

func TestDeposedLeaderStopsSendingAndKeepsItsEvictionCount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, 1, func(uint64) int { return http.StatusBadGateway })
		f.runAfter(pollInterval, func() { f.outbox.EvictedCount = 5 })
		f.runAfter(2*pollInterval, func() { f.isDeposed = true })
		f.runAfter(time.Minute, func() {
			require.Len(t, f.requestTimes[1], 1)
			require.Len(t, f.outbox.Events, 1)
			require.Equal(t, []uint64{0, 5}, []uint64{f.pendingCount.Load(), f.evictedCount.Load()})
		})
	})
}
