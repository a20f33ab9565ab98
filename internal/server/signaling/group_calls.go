package signaling

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/galewright/galewright/internal/server/catalog"
	"github.com/galewright/galewright/internal/server/registry"
	"github.com/galewright/galewright/internal/server/replication"
	sfupool "github.com/galewright/galewright/internal/server/sfu/pool"
	"github.com/galewright/galewright/internal/server/signaling/nodewire"
	"github.com/galewright/galewright/internal/server/tenant"
	"github.com/galewright/galewright/internal/wire"
	"github.com/galewright/galewright/internal/wire/token"
)

// legSuffixLength gives a leg's ID 60 random bits, so that no token fits a later call with the same IDs.
const legSuffixLength = 12

// Errors of the operations on calls, wrapped with the cause.
var (
	ErrCallNotFound = errors.New("signaling: call not found")
	ErrCallRefused  = errors.New("signaling: the change of the call was refused")
	// errRestorePossible accompanies ErrCallNotFound while a backup may still bring the call back.
	errRestorePossible = errors.New("the cluster is new")
)

// CallDetail is a call with the status of each participant's session.
type CallDetail = nodewire.CallDetail

// GetSFUPool returns the node's view of the SFUs.
func (n *Node) GetSFUPool() *sfupool.Pool { return n.sfus }

// ChangeCall commits change, and returns the call after it. It chooses the session IDs of new participants.
func (n *Node) ChangeCall(ctx context.Context, change *registry.CallChange) (*CallDetail, error) {
	if change.GetSetRecording() && (n.config.SFUListener == nil || n.files.GetStorageID() == catalog.NoStorageID) {
		return nil, fmt.Errorf("%w: a recording needs an SFU and storage, and this deployment lacks one of them", ErrCallRefused)
	}
	switch {
	case change.Create == nil || change.Create.Topology == registry.Topology_TOPOLOGY_DIRECT:
	case n.config.SFUListener == nil && change.Create.Topology == registry.Topology_TOPOLOGY_AUTO:
		change.Create.Topology = registry.Topology_TOPOLOGY_DIRECT
	case n.config.SFUListener == nil:
		return nil, fmt.Errorf(`%w: this deployment has no SFU, so a call has two people and the topology "direct"`, ErrCallRefused)
	case !n.sfus.HasLiveSFU():
		return nil, fmt.Errorf("%w: no SFU is connected to node %d", ErrUnavailable, n.config.ID)
	}
	if change.Create != nil {
		change.Create.ShardCount = uint32(n.config.ShardCount)
	}
	shard := nodewire.GetShard(change.CallId, n.config.ShardCount)
	for _, participant := range append(slices.Clone(change.Create.GetParticipants()), change.AddParticipant) {
		for participant != nil && (participant.SessionId == "" || nodewire.GetShard(participant.SessionId, n.config.ShardCount) != shard) {
			participant.SessionId = strings.Join([]string{change.CallId, participant.Id, strings.ToLower(rand.Text()[:legSuffixLength])}, ".")
		}
	}
	return n.requestCall(ctx, nodewire.Operation_CHANGE_CALL, change)
}

// InspectCall is a linearizable read of one call.
func (n *Node) InspectCall(ctx context.Context, id string) (*CallDetail, error) {
	return n.requestCall(ctx, nodewire.Operation_INSPECT_CALL, &registry.CallChange{CallId: id})
}

func (n *Node) requestCall(ctx context.Context, operation nodewire.Operation, change *registry.CallChange) (*CallDetail, error) {
	if !registry.SupportsCalls(n.leader.GetFormat()) {
		return nil, fmt.Errorf("%w: %w", ErrUnavailable, registry.ErrCallsUnsupported)
	}
	shard := nodewire.GetShard(change.CallId, n.config.ShardCount)
	switch result, err := n.callShard(ctx, shard, &nodewire.Call{Operation: operation, CallChange: change}); {
	case err != nil:
		return nil, err
	case operation == nodewire.Operation_INSPECT_CALL && result.Rejection != "":
		return nil, fmt.Errorf("%w: %s; %w", ErrCallNotFound, change.CallId, errRestorePossible)
	case len(result.Calls) == 0 && change.Create == nil:
		return nil, fmt.Errorf("%w: %s", ErrCallNotFound, change.CallId)
	case result.Rejection != "":
		return nil, fmt.Errorf("%w: %s", ErrCallRefused, result.Rejection)
	default:
		return result.Calls[0], nil
	}
}

// ListCalls returns the first limit calls of owner whose IDs exceed after, and whether more follow.
func (n *Node) ListCalls(ctx context.Context, owner tenant.Name, after string, limit int) (calls []*CallDetail, hasMore bool, err error) {
	pages := make([][]*CallDetail, n.config.ShardCount)
	group, ctx := errgroup.WithContext(ctx)
	for shard := range pages {
		group.Go(func() error {
			request := &nodewire.Call{Operation: nodewire.Operation_LIST_CALLS, Query: &nodewire.ListQuery{Tenant: string(owner), After: after, Limit: uint32(limit + 1)}}
			result, err := n.callShard(ctx, replication.ShardID(shard), request)
			pages[shard] = result.GetCalls()
			return err
		})
	}
	err = group.Wait()
	calls = slices.Concat(pages...)
	slices.SortFunc(calls, func(a, b *CallDetail) int { return cmp.Compare(a.Call.Id, b.Call.Id) })
	return calls[:min(len(calls), limit)], len(calls) > limit, err
}

// sfuCluster implements [sfupool.Cluster].
type sfuCluster struct{ *Node }

func (c sfuCluster) ListSFUCalls(ctx context.Context) ([]*registry.Call, error) {
	return readLeader(ctx, c.Node, c.leader.ListSFUCalls)
}

func (c sfuCluster) AssignSFU(change *registry.CallChange) {
	c.callLeader(func() { c.leader.AssignSFU(change) })
}

func (c sfuCluster) LocateCalls(ctx context.Context, callIDs []string) ([]*wire.Location, error) {
	return readLeader(ctx, c.Node, func() (locations []*wire.Location) {
		for _, id := range callIDs {
			locations = append(locations, c.leader.LocateCall(id))
		}
		return locations
	})
}

func (c sfuCluster) IssueLegToken(ctx context.Context, sessionID string, role wire.Role) (string, error) {
	now, err := c.WaitForClusterTime(ctx)
	if err != nil {
		return "", err
	}
	return c.config.Keys.SignClaims(token.Claims{
		SessionID: sessionID, Role: token.Role(strings.ToLower(role.String())), Subject: registry.SFUSubject,
		IssuedAt: now.Truncate(time.Second), ExpiresAt: now.Add(sfupool.TokenLifetime), IsFromCluster: true,
	})
}
