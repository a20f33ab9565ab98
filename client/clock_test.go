package client_test

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/client"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/wire/token"
)

func newSessionID() string { return rand.Text() }

type shiftedClock struct {
	client.Clock
	origin time.Duration
}

func (c shiftedClock) Now() time.Duration { return c.origin + c.Clock.Now() }

func TestClockMayHaveAnyOrigin(t *testing.T) {
	const year = 365 * 24 * time.Hour
	for _, origin := range []time.Duration{57 * year, 250 * year, -48 * time.Hour} {
		t.Run(origin.String(), func(t *testing.T) {
			t.Parallel()
			sessionID := newSessionID()
			var sender *client.Session
			var isCompleted atomic.Bool
			for _, role := range []token.Role{token.RoleExpert, token.RoleField} {
				config := newFileConfig(sessionID, role)
				config.Clock = shiftedClock{clock.NewSystem(), origin}
				config.Events.TransferProgressed = func(progress client.Progress) {
					isCompleted.CompareAndSwap(false, progress.State == client.TransferCompleted)
				}
				session := mustConnect(config)
				t.Cleanup(func() { require.NoError(t, session.Close()) })
				sender = session
			}
			path := filepath.Join(t.TempDir(), sessionID)
			require.NoError(t, os.WriteFile(path, make([]byte, 100_000), 0o600))
			mustSucceed(sender.SendFile(path))
			require.Eventually(t, func() bool {
				return isCompleted.Load() && sender.GetStatistics().AcknowledgedBytes > 0
			}, 30*time.Second, 10*time.Millisecond)
		})
	}
}
