package admin_test

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/server/admin"
	"github.com/galewright/galewright/internal/server/admin/api"
	"github.com/galewright/galewright/internal/server/signaling"
)

func TestFirstTokenOfANodeThatStartsWithAFastClockIsValid(t *testing.T) {
	t.Parallel()
	var offset atomic.Int64
	f := startFixture(t, 3, admin.Config{}, func(config *signaling.Config) {
		if config.ID == 1 {
			config.GetWallTime = func() time.Time { return time.Now().Add(time.Duration(offset.Load())) }
		}
	})
	require.NoError(t, f.GetNode(1).Close())
	offset.Store(int64(10 * time.Minute))
	f.BeginRestart(1)
	issued, err := api.Call[api.Token](
		t.Context(), f.newClient(), http.MethodPost, "/v1/sessions/call/tokens", api.TokenRequest{Role: "field"},
	)
	require.NoError(t, err)
	_, err = f.Keys.Verify(issued.Token, time.Now())
	require.NoError(t, err)
}
