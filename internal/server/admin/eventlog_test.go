package admin

import (
	"log/slog"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/server/signaling"
)

func TestEventsBeyondBurstAreDropped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		events := newEventLog(slog.New(slog.DiscardHandler))
		go events.writeEvents(t.Context())
		for range maxQueuedEventCount + 5 {
			events.enqueueEvent(signaling.Event{})
			synctest.Wait()
		}
		require.EqualValues(t, 5, events.droppedCount.Load())
	})
}
