package handler

import (
	"net/http"
	"strconv"

	"github.com/galewright/galewright/internal/server/admin/api"
	"github.com/galewright/galewright/internal/server/replication"
)

const (
	restoreRoute = "PUT /v1/cluster/shards/{id}/backup"
	// maxRestoreBodyBytes holds the largest backup that a mesh message can carry, in base64.
	maxRestoreBodyBytes = 684 << 20
)

func parseShardID(request *http.Request) (replication.ShardID, error) {
	id, err := strconv.ParseUint(request.PathValue("id"), 10, 32)
	if err != nil {
		return 0, api.NewError(api.CodeInvalidArgument, "the shard is %q, expected an integer", request.PathValue("id"))
	}
	return replication.ShardID(id), nil
}

// backUpShard is a POST, so that a read-only key cannot obtain relay credentials.
func (h *Handler) backUpShard(request *http.Request) (any, error) {
	shard, err := parseShardID(request)
	if err != nil {
		return nil, err
	}
	snapshot, err := h.config.Node.BackUpShard(request.Context(), shard)
	return api.ShardBackup{Snapshot: snapshot}, err
}

func (h *Handler) restoreShard(request *http.Request) (any, error) {
	shard, err := parseShardID(request)
	if err != nil {
		return nil, err
	}
	body, err := decodeBody[api.ShardBackup](request)
	if err != nil {
		return nil, err
	}
	return emptyResponse(http.StatusNoContent), h.config.Node.RestoreShard(request.Context(), shard, body.Snapshot)
}
