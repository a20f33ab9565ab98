package handler

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/galewright/galewright/internal/server/admin/api"
	"github.com/galewright/galewright/internal/server/replication"
	"github.com/galewright/galewright/internal/server/replication/core"
	"github.com/galewright/galewright/internal/server/signaling"
	"github.com/galewright/galewright/internal/server/tenant"
)

// fanOutTimeout is how long a view of the cluster waits for a node or a shard. It
// allows two retransmissions and is shorter than sampleInterval.
const fanOutTimeout = 750 * time.Millisecond

// regionFanOutTimeout replaces it for an operator's view of several regions. The first request to a
// distant node opens a connection each way, at three round trips each.
const regionFanOutTimeout = 2 * time.Second

// A relay reports a change of its drain at once. drainReportTimeout allows several retransmissions between regions.
const drainReportTimeout, drainPollInterval = 5 * time.Second, 10 * time.Millisecond

// fetchConcurrently returns the result of fetch for each value, within timeout.
func fetchConcurrently[From, To any](
	ctx context.Context, timeout time.Duration, values []From, fetch func(context.Context, From) To,
) []To {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	results := make([]To, len(values))
	var group sync.WaitGroup
	for index, value := range values {
		group.Go(func() { results[index] = fetch(ctx, value) })
	}
	group.Wait()
	return results
}

// fetchStats returns nil if member does not answer.
func (h *Handler) fetchStats(ctx context.Context, member replication.Member) *signaling.Stats {
	stats, _ := h.config.Node.FetchStats(ctx, member.ID)
	return stats
}

// inspectCluster needs no quorum, so it also describes a cluster that has failed.
func (h *Handler) inspectCluster(request *http.Request) (any, error) {
	status := h.config.Node.GetReplication().GetStatus()
	timeout := fanOutTimeout
	if slices.ContainsFunc(status.Members, func(member replication.Member) bool {
		return member.Region != status.Members[0].Region
	}) {
		timeout = regionFanOutTimeout
	}
	return api.Cluster{
		ID:            h.config.ClusterID,
		Node:          uint64(h.config.NodeID),
		Ready:         status.Ready,
		Balanced:      status.Balanced,
		FormatVersion: status.FormatVersion,
		Incarnation:   strconv.FormatUint(status.Incarnation, 16),
		Nodes: fetchConcurrently(
			request.Context(), timeout,
			status.Members,
			func(ctx context.Context, member replication.Member) api.SignalingNode {
				return convertNode(member, status, h.fetchStats(ctx, member))
			},
		),
		Shards: fetchConcurrently(request.Context(), timeout, status.Shards, h.fetchShard),
		Relays: mapSlice(h.config.Node.GetRelayPool().ListRelays(), api.ConvertRelay),
		SFUs:   h.listSFUs(),

		RegionProblems: h.config.Node.ListRegionProblems(),
	}, nil
}

func convertNode(member replication.Member, status replication.Status, stats *signaling.Stats) api.SignalingNode {
	node := api.SignalingNode{
		ID:          uint64(member.ID),
		Member:      api.Member{Address: member.Address, Zone: member.Zone},
		Region:      member.Region,
		URL:         signaling.GetClientURL(member),
		Reachable:   stats != nil,
		Leaving:     member.Leaving,
		SocketCount: stats.GetGateway().GetOpenSockets(),
		Ready:       stats.GetIsReady(),
		Draining:    stats.GetIsDraining(),
		Degraded:    stats.GetGateway().GetIsDegraded(),
		Duplicated:  slices.Contains(status.Duplicates, member.ID),
	}
	node.NotReadyCause, node.Outdated = stats.GetNotReadyCause(), slices.Contains(status.Outdated, member.ID)
	for _, shard := range status.Shards {
		if shard.Leader == member.ID {
			node.LeaderCount++
		}
		if slices.Contains(shard.Voters, member.ID) {
			node.ReplicaCount++
		}
	}
	return node
}

func (h *Handler) fetchShard(ctx context.Context, status core.ShardStatus) api.Shard {
	convertID := func(id replication.NodeID) uint64 { return uint64(id) }
	shard := api.Shard{
		ID: uint32(status.Shard), Leader: uint64(status.Leader), Term: status.Term,
		Voters: mapSlice(status.Voters, convertID), Learners: mapSlice(status.Learners, convertID),
	}
	if count, err := h.config.Node.CountLiveSessions(ctx, status.Shard); err == nil {
		shard.SessionCount = &count
	}
	return shard
}

func (h *Handler) addNode(request *http.Request) (any, error) {
	id, err := api.ParseNodeID(request.PathValue("id"))
	if err != nil {
		return nil, err
	}
	body, err := decodeBody[api.Member](request)
	if err != nil {
		return nil, err
	}
	if host, port, err := net.SplitHostPort(body.Address); err != nil || host == "" || port == "" {
		return nil, api.NewError(api.CodeInvalidArgument, "the address is %q, expected host:port", body.Address)
	}
	member := replication.Member{ID: replication.NodeID(id), Address: body.Address, Zone: body.Zone}
	return emptyResponse(http.StatusAccepted), h.config.Node.GetReplication().AddMember(request.Context(), member)
}

func (h *Handler) removeNode(request *http.Request) (any, error) {
	id, err := api.ParseNodeID(request.PathValue("id"))
	if err != nil {
		return nil, err
	}
	if err = h.config.Node.GetReplication().
		RemoveMember(request.Context(), replication.NodeID(id)); errors.Is(err, context.DeadlineExceeded) {
		err = api.NewError(
			api.CodeUnavailable, "node %d is still a member after %v; a removal that has begun continues", id,
			api.RequestTimeout,
		)
	}
	return emptyResponse(http.StatusNoContent), err
}

func (h *Handler) setNodeDraining(request *http.Request) (any, error) {
	id, err := api.ParseNodeID(request.PathValue("id"))
	if err != nil {
		return nil, err
	}
	ctx, target, isDraining := request.Context(), replication.NodeID(id), request.Method == http.MethodPut
	members := h.config.Node.GetReplication().ListMembers()
	others := slices.DeleteFunc(
		slices.Clone(members), func(member replication.Member) bool { return member.ID == target },
	)
	if len(others) == len(members) {
		return nil, api.NewError(api.CodeNotFound, "node %d is not a member", id)
	}
	lacksSuccessor := func() bool {
		return isDraining &&
			!slices.ContainsFunc(fetchConcurrently(ctx, fanOutTimeout, others, h.fetchStats), (*signaling.Stats).GetIsReady)
	}
	conflict := api.NewError(api.CodeConflict, "no other node is ready to take the sockets of node %d", id)
	if lacksSuccessor() {
		return nil, conflict
	}
	// Of concurrent drains that all passed the first check, at least the last fails the second.
	if err = h.config.Node.SetDraining(ctx, target, isDraining); err == nil && lacksSuccessor() {
		return nil, cmp.Or[error](h.config.Node.SetDraining(ctx, target, false), conflict)
	}
	return emptyResponse(http.StatusAccepted), err
}

func (h *Handler) setDraining(request *http.Request) (any, error) {
	relays, id := h.config.Node.GetRelayPool(), request.PathValue("id")
	if _, isKnown := relays.GetStatus(id); !isKnown {
		return nil, api.NewError(
			api.CodeNotFound, "no relay with the ID %q has connected to node %d", id, h.config.NodeID,
		)
	}
	isDraining := request.Method == http.MethodPut
	if err := relays.SetDraining(id, isDraining); err != nil {
		return nil, err
	}
	return emptyResponse(http.StatusAccepted), h.waitForDrainReport(request.Context(), id, isDraining)
}

// waitForDrainReport waits until a new report of the relay id has isDraining, since a command is lost with its connection.
func (h *Handler) waitForDrainReport(ctx context.Context, id string, isDraining bool) error {
	ctx, cancel := context.WithTimeout(ctx, drainReportTimeout)
	defer cancel()
	for sentAt, ticks := time.Now(), time.Tick(drainPollInterval); ; {
		elapsed := time.Since(sentAt)
		if status, _ := h.config.Node.GetRelayPool().GetStatus(id); status.Draining == isDraining && status.ReportAge < elapsed {
			return nil
		}
		select {
		case <-ctx.Done():
			return api.NewError(api.CodeUnavailable, "relay %q has not confirmed the request to node %d within %v",
				id, h.config.NodeID, drainReportTimeout)
		case <-ticks:
		}
	}
}

// markDownRelays sets RelayDown on the paths of session.
func (h *Handler) markDownRelays(session api.Session) api.Session {
	for index, path := range session.Paths {
		status, _ := h.config.Node.GetRelayPool().GetStatus(path.Relay)
		session.Paths[index].RelayDown = path.Relay != "" && !status.Alive
	}
	return session
}

// chooseSessionID returns the ID of the session that request creates.
func (h *Handler) chooseSessionID(request api.CreateSessionRequest, owner tenant.Name) (string, error) {
	if request.Region == "" && request.ID != "" {
		return owner.QualifyID(request.ID), nil
	}
	if request.ID != "" {
		return "", api.NewError(api.CodeInvalidArgument, "id and region exclude each other: the ID decides the shard")
	}
	id, isKnown := h.config.Node.ChooseSessionID(strings.ToLower(request.Region), newIDGenerator(owner))
	if !isKnown && request.Region != "" {
		return "", api.NewError(api.CodeInvalidArgument, "no signaling node is in the region %q", request.Region)
	}
	return id, nil
}
