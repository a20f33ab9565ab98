package signaling

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/galewright/galewright/internal/server/registry"
	"github.com/galewright/galewright/internal/server/registry/sessionindex"
	"github.com/galewright/galewright/internal/server/replication"
	"github.com/galewright/galewright/internal/server/signaling/nodewire"
	"github.com/galewright/galewright/internal/server/tenant"
	"github.com/galewright/galewright/internal/wire"
	"github.com/galewright/galewright/internal/wire/token"
)

// The default and the maximum of [ListOptions.Limit].
const (
	defaultPageSize = 100
	MaxPageSize     = 1000
)

type (
	// SessionSummary is a session's status and newest attempt.
	SessionSummary = nodewire.SessionSummary
	// SessionDetail adds the replicated state and the peers' presence.
	// State.BuildUpdate(0) gives the state as peers see it, without credentials.
	SessionDetail = nodewire.SessionDetail
	// Stats holds one node's gauges and counters. Sums over all nodes describe the cluster.
	Stats = nodewire.NodeStats
)

// ListOptions selects one page of sessions.
type ListOptions struct {
	// After is the previous page's Next, or empty for the first page.
	After  string
	Tenant tenant.Name
	Limit  int
	// Statuses, if not empty, keeps only sessions with one of these.
	Statuses []wire.Status
	// Search is part of the ID, the site, or a peer's or an invited subject, in any letter case. Subject is a whole subject.
	Search, Subject string
	Order           sessionindex.Order
	// MinFreeze is the least duration of the longest freeze, and FrozenAfter a time that precedes the end of the latest.
	MinFreeze   time.Duration
	FrozenAfter time.Time
}

// SessionPage is one page of sessions, by default sorted by ID.
type SessionPage struct {
	Sessions []*SessionSummary
	// Next is empty on the last page.
	Next string
}

// CreateSession creates a session unless it exists. It returns [ErrSessionEnded]
// while an ended session with that ID is retained.
func (n *Node) CreateSession(ctx context.Context, id string) (*SessionDetail, error) {
	return n.CreateInvitedSession(ctx, id, nil)
}

// CreateInvitedSession is [Node.CreateSession] for a session that a search finds by invitation, which may be nil.
func (n *Node) CreateInvitedSession(ctx context.Context, id string, invitation *registry.Invitation) (*SessionDetail, error) {
	detail, err := n.callSession(ctx, &nodewire.Call{Operation: nodewire.Operation_CREATE_SESSION, SessionId: id, Invitation: invitation})
	if errors.Is(err, ErrSessionNotFound) {
		return nil, fmt.Errorf("%w: the registry shard of session %s is at its size limit, or holds too many "+
			"undelivered webhook events", ErrUnavailable, id)
	}
	if err == nil && detail.State.HasEnded() {
		return nil, fmt.Errorf("%w: %s", ErrSessionEnded, id)
	}
	return detail, err
}

// EndSession ends a session unless it has ended.
func (n *Node) EndSession(ctx context.Context, id string) (*SessionDetail, error) {
	return n.callSession(ctx, &nodewire.Call{Operation: nodewire.Operation_END_SESSION, SessionId: id})
}

// InspectSession is a linearizable read of one session.
func (n *Node) InspectSession(ctx context.Context, id string) (*SessionDetail, error) {
	return n.callSession(ctx, &nodewire.Call{Operation: nodewire.Operation_INSPECT_SESSION, SessionId: id})
}

func (n *Node) callSession(ctx context.Context, call *nodewire.Call) (*SessionDetail, error) {
	id := call.SessionId
	if err := token.ValidateSessionID(id); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidArgument, err)
	}
	result, err := n.callShard(ctx, nodewire.GetShard(id, n.config.ShardCount), call)
	if err == nil && result.Session == nil {
		err = fmt.Errorf("%w: %s", ErrSessionNotFound, id)
	}
	return result.GetSession(), err
}

// ListSessions returns one page of the cluster's sessions.
func (n *Node) ListSessions(ctx context.Context, options ListOptions) (SessionPage, error) {
	limit := cmp.Or(options.Limit, defaultPageSize)
	if limit < 1 || limit > MaxPageSize {
		return SessionPage{}, fmt.Errorf(
			"%w: the limit is %d, expected 1 to %d", ErrInvalidArgument, limit, MaxPageSize,
		)
	}
	query := &nodewire.ListQuery{
		After: options.After, Statuses: options.Statuses, Tenant: string(options.Tenant),
		Search: options.Search, Subject: options.Subject,
		ByLatestFreeze: options.Order != sessionindex.ByID, FreezeOrder: uint32(options.Order),
		MinFreezeMs: nodewire.ToMilliseconds(options.MinFreeze),
	}
	if !options.FrozenAfter.IsZero() {
		query.FrozenAfterMs = options.FrozenAfter.UnixMilli()
	}
	// One extra session shows whether another page follows.
	sessions, err := n.mergeShardLists(ctx, query, limit+1)
	if err != nil {
		return SessionPage{}, err
	}
	page := SessionPage{Sessions: sessions}
	if len(page.Sessions) > limit {
		page.Sessions, page.Next = page.Sessions[:limit], page.Sessions[limit-1].SortKey
	}
	return page, nil
}

// CountLiveSessions returns the number of one shard's sessions that have not ended.
func (n *Node) CountLiveSessions(ctx context.Context, shard replication.ShardID) (int, error) {
	result, err := n.callShard(ctx, shard, &nodewire.Call{Operation: nodewire.Operation_COUNT_SESSIONS})
	liveCount := 0
	for status, count := range result.GetStatusCounts() {
		if wire.Status(status) != wire.Status_ENDED {
			liveCount += int(count)
		}
	}
	return liveCount, err
}

// SummarizeFreezes sums one shard's stored and open freezes. It returns nil if the shard has no leader, or one
// that does not answer or is of an earlier release.
func (n *Node) SummarizeFreezes(ctx context.Context, shard replication.ShardID, period *nodewire.FreezePeriod) *nodewire.FreezeSummary {
	result, _ := n.callShard(ctx, shard, &nodewire.Call{Operation: nodewire.Operation_SUMMARIZE_FREEZES, FreezePeriod: period})
	return result.GetFreezes()
}
