// Package handler serves the routes under /v1 from one signaling node. The caller authenticates requests.
package handler

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"net/url"

	"github.com/galewright/galewright/internal/server/admin/api"
	"github.com/galewright/galewright/internal/server/relay/pool"
	"github.com/galewright/galewright/internal/server/replication"
	sfupool "github.com/galewright/galewright/internal/server/sfu/pool"
	"github.com/galewright/galewright/internal/server/signaling"
	"github.com/galewright/galewright/internal/server/tenant"
	"github.com/galewright/galewright/internal/wire/token"
)

const (
	// maxBodyBytes is several times the largest request other than a restore, a member's address and zone.
	maxBodyBytes = 16 << 10
	// maxConcurrentRequestCount bounds the work that waits for an unavailable shard.
	maxConcurrentRequestCount = 512
)

// Config configures a [Handler]. Every field is required.
type Config struct {
	Node      *signaling.Node
	NodeID    replication.NodeID
	ClusterID string
	TokenKeys *token.KeySet
	Logger    *slog.Logger
	// GetCallLimit returns a tenant's limit of concurrent calls, or 0.
	GetCallLimit func(tenant.Name) int
}

// Handler is the http.Handler of the API.
type Handler struct {
	config      Config
	mux         http.ServeMux
	history     history
	callLimiter callLimiter
	// requestSlots is a semaphore of maxConcurrentRequestCount.
	requestSlots chan struct{}
}

// operation returns a response body, an emptyResponse, an http.Handler that takes the request over, or an error.
type operation func(*Handler, *http.Request) (any, error)

// emptyResponse is the HTTP status of a response without a body.
type emptyResponse int

var routes = map[string]operation{
	"POST /v1/sessions":                    (*Handler).createSession,
	"GET /v1/sessions":                     (*Handler).listSessions,
	"GET /v1/sessions/{id}":                (*Handler).inspectSession,
	"DELETE /v1/sessions/{id}":             (*Handler).endSession,
	"GET /v1/sessions/{id}/attempts":       (*Handler).listAttempts,
	"GET /v1/sessions/{id}/freezes":        (*Handler).listFreezes,
	"GET /v1/sessions/{id}/transfers":      (*Handler).listTransfers,
	"GET /v1/sessions/{id}/record":         (*Handler).readRecord,
	"POST /v1/sessions/{id}/tokens":        (*Handler).createToken,
	"POST /v1/calls":                       (*Handler).createCall,
	"GET /v1/calls":                        (*Handler).listCalls,
	"GET /v1/calls/{id}":                   (*Handler).inspectCall,
	"DELETE /v1/calls/{id}":                (*Handler).endCall,
	"POST /v1/calls/{id}/participants":     (*Handler).addParticipant,
	removalRoute:                           (*Handler).removeParticipant,
	"PUT /v1/cluster/sfus/{id}/drain":      (*Handler).setSFUDraining,
	"DELETE /v1/cluster/sfus/{id}/drain":   (*Handler).setSFUDraining,
	"GET /v1/calls/{id}/files":             (*Handler).delegateToFiles,
	"DELETE /v1/calls/{id}/files":          (*Handler).delegateToFiles,
	"GET /v1/calls/{id}/files/{file}":      (*Handler).delegateToFiles,
	"DELETE /v1/calls/{id}/files/{file}":   (*Handler).delegateToFiles,
	"GET /v1/calls/{id}/recording":         (*Handler).delegateToRecordings,
	"DELETE /v1/calls/{id}/recording":      (*Handler).delegateToRecordings,
	mediaRoute:                             (*Handler).delegateToRecordings,
	"POST /v1/calls/{id}/recording/start":  (*Handler).setRecording,
	"POST /v1/calls/{id}/recording/stop":   (*Handler).setRecording,
	"GET /v1/freezes":                      (*Handler).summarizeFreezes,
	"GET /v1/cluster":                      (*Handler).inspectCluster,
	"GET /v1/cluster/history":              (*Handler).listSamples,
	"PUT /v1/cluster/nodes/{id}":           (*Handler).addNode,
	"DELETE /v1/cluster/nodes/{id}":        (*Handler).removeNode,
	"PUT /v1/cluster/nodes/{id}/drain":     (*Handler).setNodeDraining,
	"DELETE /v1/cluster/nodes/{id}/drain":  (*Handler).setNodeDraining,
	"POST /v1/cluster/shards/{id}/backup":  (*Handler).backUpShard,
	restoreRoute:                           (*Handler).restoreShard,
	"PUT /v1/cluster/relays/{id}/drain":    (*Handler).setDraining,
	"DELETE /v1/cluster/relays/{id}/drain": (*Handler).setDraining,
}

// New returns a handler. The caller must also run [Handler.RecordHistory].
func New(config Config) *Handler {
	h := &Handler{config: config, requestSlots: make(chan struct{}, maxConcurrentRequestCount)}
	h.callLimiter.getLimit, h.callLimiter.listLiveIDs = config.GetCallLimit, config.Node.ListLiveCallIDs
	for pattern, operation := range routes {
		h.mux.HandleFunc(
			pattern,
			func(writer http.ResponseWriter, request *http.Request) { h.serveOperation(writer, request, operation) },
		)
	}
	h.mux.HandleFunc("/", func(writer http.ResponseWriter, request *http.Request) {
		api.NewError(api.CodeNotFound, "the API has no operation %s %q", request.Method, request.URL.Path).
			WriteResponse(writer)
	})
	return h
}

func (h *Handler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	select {
	case h.requestSlots <- struct{}{}:
		defer func() { <-h.requestSlots }()
		h.mux.ServeHTTP(writer, request)
	default:
		api.NewError(api.CodeOverloaded, "the node is at its limit of %d concurrent requests",
			maxConcurrentRequestCount).
			WriteResponse(writer)
	}
}

func (h *Handler) serveOperation(writer http.ResponseWriter, request *http.Request, operation operation) {
	// URL.Query would discard a malformed parameter, and so a filter.
	if _, err := url.ParseQuery(request.URL.RawQuery); err != nil {
		api.NewError(api.CodeInvalidArgument, "parse the query: %v", err).WriteResponse(writer)
		return
	}
	ctx, cancel := context.WithTimeout(request.Context(), api.RequestTimeout)
	defer cancel()
	if err := h.confineToTenant(ctx, request); err != nil {
		classifyError(err).WriteResponse(writer)
		return
	}
	bodyLimit := int64(maxBodyBytes)
	if request.Pattern == restoreRoute {
		bodyLimit = maxRestoreBodyBytes
	}
	request.Body = http.MaxBytesReader(writer, request.Body, bodyLimit)
	body, err := operation(h, request.WithContext(ctx))
	if delegate, isDelegated := body.(http.Handler); isDelegated {
		delegate.ServeHTTP(writer, request)
		return
	}
	if request.Method != http.MethodGet {
		h.config.Logger.Info(
			"API request", "method", request.Method, "path", request.URL.Path, "remote", request.RemoteAddr, "error",
			err, "tenant", getKeyTenant(request),
		)
	}
	switch status, isEmpty := body.(emptyResponse); {
	case err != nil:
		classifyError(err).WriteResponse(writer)
	case isEmpty:
		writer.WriteHeader(int(status))
	default:
		api.WriteJSON(writer, http.StatusOK, body)
	}
}

func classifyError(err error) *api.Error {
	if classified, isClassified := errors.AsType[*api.Error](err); isClassified {
		return classified
	}
	code := api.CodeUnavailable
	switch {
	case errors.Is(err, signaling.ErrInvalidArgument),
		errors.Is(err, token.ErrSessionID),
		errors.Is(err, token.ErrRole):
		code = api.CodeInvalidArgument
	case errors.Is(err, signaling.ErrSessionNotFound), errors.Is(err, signaling.ErrCallNotFound):
		code = api.CodeNotFound
	case errors.Is(err, signaling.ErrSessionEnded), errors.Is(err, replication.ErrInvalidMembership),
		errors.Is(err, pool.ErrRelayUnavailable), errors.Is(err, signaling.ErrRestoreRejected),
		errors.Is(err, signaling.ErrCallRefused), errors.Is(err, sfupool.ErrSFUUnavailable):
		code = api.CodeConflict
	}
	return &api.Error{Code: code, Message: err.Error()}
}

// decodeBody reads one JSON object without unknown fields. An empty body is an empty object.
func decodeBody[Body any](request *http.Request) (body Body, err error) {
	encoded, err := io.ReadAll(request.Body)
	if excess, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
		return body, api.NewError(api.CodeInvalidArgument, "the request body exceeds %d bytes", excess.Limit)
	} else if err != nil {
		return body, api.NewError(api.CodeInvalidArgument, "read the request body: %v", err)
	}
	encoded = bytes.TrimSpace(bytes.TrimPrefix(encoded, []byte("\ufeff")))
	decoder := json.NewDecoder(bytes.NewReader(encoded))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&body); err != nil && !errors.Is(err, io.EOF) {
		return body, api.NewError(api.CodeInvalidArgument, "request body: %v", err)
	}
	if offset := decoder.InputOffset(); offset < int64(len(encoded)) {
		return body, api.NewError(api.CodeInvalidArgument, "request body: unexpected data at offset %d", offset)
	}
	return body, nil
}

// mapSlice never returns nil, so that an empty result encodes as [].
func mapSlice[From, To any](values []From, convert func(From) To) []To {
	converted := make([]To, len(values))
	for index, value := range values {
		converted[index] = convert(value)
	}
	return converted
}
