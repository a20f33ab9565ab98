package native

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/wire"
)

func TestWaitingForTheSessionDoesNotDateACaptureLater(t *testing.T) {
	session, err := Connect(t.Context(), newExpertConfig(t, &recordingDecoder{}))
	require.NoError(t, err)
	defer session.Close()
	session.mutex.Lock()
	session.role = wire.Role_FIELD
	capture, latestAt := Capture{Time: time.Now()}, session.getTime()
	time.AfterFunc(20*time.Millisecond, session.mutex.Unlock)
	plan, _ := session.PlanFrame(capture)
	require.Positive(t, plan.CapturedAt)
	require.Less(t, plan.CapturedAt, latestAt+time.Millisecond)
}
