package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"
)

// clusterPollInterval is short beside the seconds that a change takes.
const clusterPollInterval = 200 * time.Millisecond

// electionTimeout is how long a command waits for a cluster in which no shard has a leader.
const electionTimeout = 5 * time.Second

// ParseNodeID parses a decimal node ID. Its error has [CodeInvalidArgument].
func ParseNodeID(text string) (uint64, error) {
	id, err := strconv.ParseUint(text, 10, 63)
	if err != nil || id == 0 {
		return 0, NewError(CodeInvalidArgument, "the node ID is %q, expected an integer from 1 up", text)
	}
	return id, nil
}

// InspectCluster returns one node's view of the cluster.
func (c *Client) InspectCluster(ctx context.Context) (Cluster, error) {
	return Call[Cluster](ctx, c, http.MethodGet, "/v1/cluster", nil)
}

// FetchClusterStatus returns the view of the first node that is a member, or else that of the first
// that answers. It fails if that node has been removed, since it then learns of no leader.
func (c *Client) FetchClusterStatus(ctx context.Context) (Cluster, error) {
	cluster, err := c.selectMember(ctx)
	if err == nil && cluster.isOfRemovedNode() {
		err = NewError(CodeUnavailable, "node %d is no longer a member, and no member answers at the admin URLs", cluster.Node)
	}
	return cluster, err
}

// selectMember makes later calls begin at a node that has joined the cluster and is still
// a member, and returns its view. If none answers, it returns the view of another node.
func (c *Client) selectMember(ctx context.Context) (Cluster, error) {
	hasVoters := func(shard Shard) bool { return len(shard.Voters) > 0 }
	for skipped := map[int64]bool{}; ; {
		cluster, err := c.InspectCluster(ctx)
		index := c.preferredIndex.Load()
		if err != nil || skipped[index] || len(c.URLs) == 1 ||
			!cluster.isOfRemovedNode() && slices.ContainsFunc(cluster.Shards, hasVoters) {
			return cluster, err
		}
		skipped[index] = true
		c.preferredIndex.Store((index + 1) % int64(len(c.URLs)))
	}
}

// inspectThroughMember skips the nodes that know no leader. Such a node may have been
// removed or never accepted, so its members and shard count say nothing about the cluster.
func (c *Client) inspectThroughMember(ctx context.Context) (Cluster, error) {
	deadline := time.Now().Add(electionTimeout)
	for count := 1; ; count++ {
		cluster, err := c.InspectCluster(ctx)
		if err != nil || slices.ContainsFunc(cluster.Shards, func(shard Shard) bool { return shard.Leader != 0 }) {
			return cluster, err
		}
		if count > len(c.URLs) && time.Now().After(deadline) || !waitForNextPoll(ctx) {
			return cluster, NewError(CodeUnavailable, "no node at the admin URLs knows the leader of any shard")
		}
		c.preferredIndex.Store((c.preferredIndex.Load() + 1) % int64(len(c.URLs)))
	}
}

// AddNode adds a node and waits until it answers and the cluster has rebalanced.
func (c *Client) AddNode(ctx context.Context, idText string, member Member) (Cluster, error) {
	id, err := c.changeMember(ctx, http.MethodPut, idText, member)
	if err != nil {
		return Cluster{}, err
	}
	return c.waitForCluster(
		ctx,
		fmt.Sprintf("the new member %d answers at %s and holds its replicas", id, member.Address),
		func(cluster Cluster) bool {
			// A node that the registry ignores, as for its shard count, is reachable too.
			node := cluster.findNode(id)
			return node.Reachable && (node.Ready || node.ReplicaCount > 0) && cluster.isSettled()
		},
	)
}

// RemoveNode waits until a node is no longer a member and the cluster has rebalanced.
func (c *Client) RemoveNode(ctx context.Context, idText string) (Cluster, error) {
	if _, err := c.requireMember(ctx, idText); err != nil {
		return Cluster{}, err
	}
	id, err := c.changeMember(ctx, http.MethodDelete, idText, nil)
	if err != nil {
		return Cluster{}, err
	}
	// A removed node receives no further updates, so its own view never settles.
	return c.waitForCluster(
		ctx, "the remaining nodes are balanced",
		func(cluster Cluster) bool { return cluster.Node == id || cluster.isSettled() },
	)
}

// ReplaceNode removes a node only after its replacement has been added and answers.
func (c *Client) ReplaceNode(ctx context.Context, oldIDText, newIDText string, member Member) (Cluster, error) {
	oldID, err := c.requireMember(ctx, oldIDText)
	if err != nil {
		return Cluster{}, err
	}
	if newID, _ := ParseNodeID(newIDText); newID == oldID {
		return Cluster{}, NewError(
			CodeInvalidArgument, "both node IDs are %d; a node that starts under an existing ID needs no command",
			oldID,
		)
	}
	if _, err := c.AddNode(ctx, newIDText, member); err != nil {
		return Cluster{}, err
	}
	return c.RemoveNode(ctx, oldIDText)
}

// SetDraining waits until a relay has no path left or, if not isDraining, takes sessions again.
func (c *Client) SetDraining(ctx context.Context, id string, isDraining bool) (Cluster, error) {
	method, condition := http.MethodDelete, "takes sessions"
	if isDraining {
		method, condition = http.MethodPut, "has no path"
	}
	if err := c.retryChange(ctx, method, "/v1/cluster/relays/"+url.PathEscape(id)+"/drain", nil); err != nil {
		return Cluster{}, err
	}
	return c.waitForCluster(ctx, fmt.Sprintf("relay %q %s", id, condition), func(cluster Cluster) bool {
		return slices.ContainsFunc(cluster.Relays, func(relay Relay) bool {
			return relay.ID == id && (relay.State == RelayDraining) == isDraining &&
				(!isDraining || relay.ActivePathCount+relay.StandbyPathCount == 0)
		})
	})
}

// SetNodeDraining waits until a signaling node has no shard or socket left or, if not isDraining, is ready again.
func (c *Client) SetNodeDraining(ctx context.Context, idText string, isDraining bool) (Cluster, error) {
	id, err := ParseNodeID(idText)
	if err != nil {
		return Cluster{}, err
	}
	method, condition := http.MethodDelete, "is ready"
	if isDraining {
		method, condition = http.MethodPut, "leads no shard and has no socket"
	}
	if err := c.retryChange(ctx, method, fmt.Sprintf("/v1/cluster/nodes/%d/drain", id), nil); err != nil {
		return Cluster{}, err
	}
	return c.waitForCluster(ctx, fmt.Sprintf("node %d %s", id, condition), func(cluster Cluster) bool {
		node := cluster.findNode(id)
		return !isDraining && node.Ready ||
			isDraining && node.Draining && node.LeaderCount == 0 && node.SocketCount == 0
	})
}

func (c *Client) requireMember(ctx context.Context, idText string) (uint64, error) {
	id, err := ParseNodeID(idText)
	if err != nil {
		return 0, err
	}
	cluster, err := c.inspectThroughMember(ctx)
	if err == nil && cluster.findNode(id).ID == 0 {
		err = NewError(CodeNotFound, "node %d is not a member", id)
	}
	return id, err
}

func (c *Client) changeMember(ctx context.Context, method, idText string, body any) (uint64, error) {
	id, err := ParseNodeID(idText)
	if err != nil {
		return 0, err
	}
	if err = c.retryChange(ctx, method, fmt.Sprint("/v1/cluster/nodes/", id), body); err != nil && ctx.Err() != nil {
		err = fmt.Errorf("stopped waiting for the change of node %d, which continues if it has begun: %w", id, err)
	}
	return id, err
}

// retryChange sends an idempotent request to a member, for as long as its error is retryable.
func (c *Client) retryChange(ctx context.Context, method, path string, body any) error {
	return retryRequest(ctx, func() (err error) {
		if _, err = c.selectMember(ctx); err == nil {
			_, err = Call[struct{}](ctx, c, method, path, body)
		}
		return err
	})
}

func retryRequest(ctx context.Context, send func() error) error {
	for {
		err := send()
		failure, isResponse := errors.AsType[*Error](err)
		if !isResponse || !failure.isRetryable() || !waitForNextPoll(ctx) {
			return err
		}
	}
}

func (c *Client) waitForCluster(
	ctx context.Context, condition string, isSatisfied func(Cluster) bool,
) (Cluster, error) {
	for {
		cluster, err := c.selectMember(ctx)
		if err == nil && isSatisfied(cluster) {
			return cluster, nil
		}
		if !waitForNextPoll(ctx) {
			return cluster, fmt.Errorf(
				"the change continues; stopped waiting until %s: %w", condition, cmp.Or(err, ctx.Err()),
			)
		}
	}
}

// waitForNextPoll returns false if ctx ends first.
func waitForNextPoll(ctx context.Context) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(clusterPollInterval):
		return true
	}
}

// findNode returns the zero value if id is not a member.
func (c Cluster) findNode(id uint64) SignalingNode {
	if index := slices.IndexFunc(c.Nodes, func(node SignalingNode) bool { return node.ID == id }); index >= 0 {
		return c.Nodes[index]
	}
	return SignalingNode{}
}

func (c Cluster) isOfRemovedNode() bool { return c.findNode(c.Node).ID == 0 }

// isSettled reports whether waiting is over: the cluster is balanced, or cannot be because a member is down.
func (c Cluster) isSettled() bool {
	return c.Balanced || slices.ContainsFunc(c.Nodes, func(node SignalingNode) bool { return !node.Reachable })
}
