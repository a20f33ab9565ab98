package handler

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/server/admin/api"
	"github.com/galewright/galewright/internal/server/registry"
	"github.com/galewright/galewright/internal/server/signaling"
	"github.com/galewright/galewright/internal/server/tenant"
	"github.com/galewright/galewright/internal/wire"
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

func TestTokenThatOutlastsTheDeletionOfItsSessionCountsAsACall(t *testing.T) {
	for name, test := range map[string]struct {
		endReason                    wire.Reason
		deletionDelay, expectedDelay time.Duration
		expected                     bool
	}{
		"live":                          {wire.Reason_NO_REASON, time.Hour, 0, false},
		"missing":                       {wire.Reason_NO_REASON, 0, 0, true},
		"deleted in the token's second": {wire.Reason_OPERATOR_ENDED, 999 * time.Millisecond, time.Second, true},
		"deleted later":                 {wire.Reason_OPERATOR_ENDED, 2 * time.Second, time.Second, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			issuedAt := time.Now()
			canCreate := canTokenCreateSession(t.Context(), "acme__blade", func(context.Context, string) (*signaling.SessionDetail, error) {
				if time.Since(issuedAt) >= test.deletionDelay {
					return nil, signaling.ErrSessionNotFound
				}
				return &signaling.SessionDetail{State: &registry.Session{EndReason: test.endReason}}, nil
			})
			require.Equal(t, test.expected, canCreate, name)
			require.Equal(t, test.expectedDelay, time.Since(issuedAt), name)
		})
	}
}
