package files

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"
	"sync"

	"github.com/galewright/galewright/internal/server/admin/api"
	"github.com/galewright/galewright/internal/server/catalog"
	"github.com/galewright/galewright/internal/server/registry"
	"github.com/galewright/galewright/internal/wire/token"
)

// ParticipantPath begins the routes of [Service.NewParticipantHandler].
const ParticipantPath = "/v1/files"

// A download buffers 1 MiB. One call's requests leave most of a node to the others.
const (
	maxRequestCount        = 256
	maxRequestCountPerCall = 32
	maxFormSize            = 2 * token.MaxTokenBytes
)

// SelectOperatorHandler takes an authenticated GET or DELETE request with the path values "id" and, optionally, "file".
func (s *Service) SelectOperatorHandler(request *http.Request) http.Handler {
	switch {
	case request.Method == http.MethodDelete:
		return s.newHandler(findCallOfPath, deleteFiles)
	case request.PathValue("file") == "":
		return s.newHandler(findCallOfPath, listFiles)
	default:
		return s.newHandler(findCallOfPath, downloadFile)
	}
}

// NewParticipantHandler serves each participant the files of their call. It accepts any origin, because the credential is never a cookie.
func (s *Service) NewParticipantHandler() http.Handler {
	mux, download := http.NewServeMux(), s.newHandler(s.findCallOfToken, downloadFile)
	mux.Handle("GET "+ParticipantPath, s.newHandler(s.findCallOfToken, listFiles))
	mux.Handle("GET "+ParticipantPath+"/{file}", download)
	// A page can let the browser save a file without putting the token in a URL only by a form (RFC 6750, section 2.2).
	mux.Handle("POST "+ParticipantPath+"/{file}", download)
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		header := writer.Header()
		header.Set("Access-Control-Allow-Origin", "*")
		header.Set("Access-Control-Allow-Headers", "Authorization, Range, If-Range")
		header.Set("Access-Control-Expose-Headers", "Content-Range, ETag")
		header.Set("Access-Control-Max-Age", "600")
		if request.Body = http.MaxBytesReader(writer, request.Body, maxFormSize); request.Method != http.MethodOptions {
			mux.ServeHTTP(writer, request)
		}
	})
}

// callFinder returns the call that a request may use.
type callFinder func(context.Context, *http.Request) (catalog.CallKey, error)

// callOperation is an operation on more than the files of a call.
type callOperation func(ctx context.Context, writer http.ResponseWriter, request *http.Request, stored *catalog.Catalog, call catalog.CallKey) error

func (s *Service) newHandler(findCall callFinder, operation operation) http.Handler {
	return s.newCallHandler(findCall, func(ctx context.Context, writer http.ResponseWriter, request *http.Request, stored *catalog.Catalog, call catalog.CallKey) error {
		selected, err := selectFiles(ctx, request, stored, call)
		if err != nil {
			return err
		}
		return operation(ctx, writer, request, selected)
	})
}

func (s *Service) newCallHandler(findCall callFinder, operation callOperation) http.Handler {
	serveRequest := func(writer http.ResponseWriter, request *http.Request) error {
		ctx, cancel := context.WithTimeout(request.Context(), api.RequestTimeout)
		defer cancel()
		call, err := findCall(ctx, request)
		if err != nil {
			return err
		}
		if !s.requests.acquire(call.ID) {
			return api.NewError(api.CodeOverloaded, "the node is at its limit of %d requests for files, or %d for one call", maxRequestCount, maxRequestCountPerCall)
		}
		defer s.requests.release(call.ID)
		stored, err := s.getCatalog()
		if err != nil {
			return err
		}
		return operation(ctx, writer, request, stored, call)
	}
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		err := serveRequest(writer, request)
		if request.Method == http.MethodDelete {
			s.logger.Info("API request", "method", request.Method, "path", request.URL.Path, "remote", request.RemoteAddr, "error", err)
		}
		if refusal, isRefusal := errors.AsType[*api.Error](err); isRefusal {
			refusal.WriteResponse(writer)
		} else if err != nil {
			// The cause names the bucket, which a participant need not know.
			s.logger.Warn("a request for files has failed", "path", request.URL.Path, "error", err)
			api.NewError(api.CodeUnavailable, "the storage or the registry does not answer; the node's log has the cause").WriteResponse(writer)
		}
	})
}

// findCallOfPath selects every call that has had the ID.
func findCallOfPath(_ context.Context, request *http.Request) (catalog.CallKey, error) {
	id := request.PathValue("id")
	return catalog.CallKey{ID: id}, api.ValidateID("call", id, api.MaxCallIDBytes)
}

// findCallOfToken asks the registry, because the ID of a session proves nothing about its call.
func (s *Service) findCallOfToken(ctx context.Context, request *http.Request) (key catalog.CallKey, err error) {
	scheme, text, _ := strings.Cut(request.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		text = request.PostFormValue("access_token")
	}
	claims, err := s.cluster.VerifyToken(strings.TrimSpace(text))
	if err != nil {
		return key, api.NewError(api.CodeUnauthenticated, `expected a participant's token in the header "Authorization: Bearer TOKEN": %v`, err)
	}
	session, err := s.cluster.FindSession(ctx, claims.SessionID)
	var call *registry.Call
	if session.GetCallId() != "" {
		call, err = s.cluster.FindCall(ctx, session.CallId)
	}
	if err != nil {
		return key, err
	}
	if !slices.ContainsFunc(call.GetParticipants(), func(p *registry.CallParticipant) bool {
		return p.SessionId == claims.SessionID && api.FormatEnum(p.Role) == string(claims.Role) && !p.IsRemoved
	}) {
		return key, api.NewError(api.CodeForbidden, "the token is not that of a participant of a call, or the call is no longer in the registry")
	}
	if call.WasRolledBackAfter(claims.IssuedAt) {
		// The restore may have lost a removal.
		return key, api.NewError(api.CodeUnauthenticated, "the token was issued before the cluster was restored; a newer token is required")
	}
	if call.Topology == registry.Topology_TOPOLOGY_DIRECT {
		return key, api.NewError(api.CodeConflict, "a direct call stores no files")
	}
	return catalog.CallKey{ID: call.Id, CreatedAtMs: call.CreatedAtMs}, nil
}

// requestLimiter counts the running requests of each call.
type requestLimiter struct {
	mutex      sync.Mutex
	counts     map[string]int
	totalCount int
}

func (l *requestLimiter) acquire(callID string) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.totalCount == maxRequestCount || l.counts[callID] == maxRequestCountPerCall {
		return false
	}
	if l.counts == nil {
		l.counts = map[string]int{}
	}
	l.counts[callID]++
	l.totalCount++
	return true
}

func (l *requestLimiter) release(callID string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.totalCount--
	if l.counts[callID]--; l.counts[callID] == 0 {
		delete(l.counts, callID)
	}
}
