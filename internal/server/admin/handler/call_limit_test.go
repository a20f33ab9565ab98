package handler

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/server/admin/api"
	"github.com/galewright/galewright/internal/server/tenant"
)

func TestConcurrentCreationsOnOneNodeFillTheLimitExactly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := callLimiter{
			getLimit:    func(tenant.Name) int { return 5 },
			listLiveIDs: func(_ context.Context, owner tenant.Name) []string { return []string{owner.QualifyID("live")} },
		}
		commit, results := make(chan struct{}), make(chan error, 20)
		for index := range cap(results) {
			id := fmt.Sprint([]string{"acme", "globex"}[index%2], "__", index)
			go func() {
				results <- limiter.createWithinLimit(t.Context(), id, func() error { <-commit; return nil })
			}()
			synctest.Wait()
		}
		require.Len(t, results, 12, "each tenant has one live call, and four creations wait for their commit")
		for range 12 {
			require.Equal(t, api.CodeCallLimitReached, classifyError(<-results).Code)
		}
		close(commit)
		errCreation := errors.New("the shard is unavailable")
		synctest.Wait()
		require.ErrorIs(t, limiter.createWithinLimit(t.Context(), "acme__next", func() error { return errCreation }), errCreation)
		require.Empty(t, limiter.pendingIDs)
	})
}
