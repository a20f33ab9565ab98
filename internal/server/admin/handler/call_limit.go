package handler

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/galewright/galewright/internal/server/admin/api"
	"github.com/galewright/galewright/internal/server/signaling"
	"github.com/galewright/galewright/internal/server/tenant"
)

// callLimiter applies the tenants' limits of concurrent calls to the creations of one node.
type callLimiter struct {
	// getLimit returns 0 for a tenant without a limit.
	getLimit    func(tenant.Name) int
	listLiveIDs func(context.Context, tenant.Name) []string

	mutex sync.Mutex
	// pendingIDs holds the calls that this node is creating, which listLiveIDs may miss.
	pendingIDs []string
}

// createWithinLimit calls create, unless id is new and its tenant is at its limit. id is a session's, or a sessionindex.FormatCallKey.
func (l *callLimiter) createWithinLimit(ctx context.Context, id string, create func() error) error {
	owner := tenant.FindOwner(id)
	limit := l.getLimit(owner)
	if limit == 0 {
		return create()
	}
	ids := slices.DeleteFunc(l.addPendingID(id), func(pendingID string) bool { return !owner.OwnsID(pendingID) })
	defer l.removePendingID(id)
	liveIDs := l.listLiveIDs(ctx, owner)
	if slices.Contains(liveIDs, id) {
		return create()
	}
	ids = append(ids, liveIDs...)
	slices.Sort(ids)
	if len(slices.Compact(ids)) > limit {
		return api.NewError(api.CodeCallLimitReached, "the tenant %q is at its limit of %d concurrent calls; end one, or raise tenant-call-limit", owner, limit)
	}
	return create()
}

// addPendingID returns a copy of pendingIDs, which includes id.
func (l *callLimiter) addPendingID(id string) []string {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.pendingIDs = append(l.pendingIDs, id)
	return slices.Clone(l.pendingIDs)
}

func (l *callLimiter) removePendingID(id string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	index := slices.Index(l.pendingIDs, id)
	l.pendingIDs = slices.Delete(l.pendingIDs, index, index+1)
}

// createLimitedSession creates the session id if it is missing and its tenant has a limit, because a peer
// with a token would otherwise create it uncounted. An unavailable shard is no error: a recovery may need the token.
func (h *Handler) createLimitedSession(ctx context.Context, id string) error {
	if h.callLimiter.getLimit(tenant.FindOwner(id)) == 0 {
		return nil
	}
	if !canTokenCreateSession(ctx, id, h.config.Node.InspectSession) {
		return nil
	}
	return h.callLimiter.createWithinLimit(ctx, id, func() error {
		_, err := h.config.Node.CreateSession(ctx, id)
		return err
	})
}

// canTokenCreateSession follows the issue of a token for the session id. A deletion revokes only the tokens of
// earlier seconds, so an ended session must outlast the token's second. The result is false if inspectSession fails otherwise.
func canTokenCreateSession(ctx context.Context, id string, inspectSession func(context.Context, string) (*signaling.SessionDetail, error)) bool {
	detail, err := inspectSession(ctx, id)
	if err == nil && detail.State.HasEnded() {
		time.Sleep(time.Second)
		_, err = inspectSession(ctx, id)
	}
	return errors.Is(err, signaling.ErrSessionNotFound)
}
