// Package admin is the admin listener of a signaling node or a relay: probes,
// metrics and profiles on both, and the API, the console and webhooks on a
// signaling node. See docs/api.md.
package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/net/netutil"

	"github.com/galewright/galewright/internal/server/admin/api"
	"github.com/galewright/galewright/internal/server/admin/metrics"
)

const (
	// readTimeout bounds the arrival of one request.
	readTimeout = 10 * time.Second
	// writeTimeout bounds one response and exceeds api.RequestTimeout. pprof extends it by a profile's duration.
	writeTimeout = time.Minute
	// idleTimeout keeps a connection across scrapes at the usual intervals.
	idleTimeout    = 2 * time.Minute
	maxHeaderBytes = 16 << 10
	// maxConnectionCount leaves the process's file descriptors to peers. Further connections wait in the backlog.
	maxConnectionCount = 2048
)

// ErrInvalidConfig is wrapped by errors about a [Config] or [Secrets].
var ErrInvalidConfig = errors.New("admin: invalid configuration")

// Config configures a [Server].
type Config struct {
	// Listener is closed by the server, also if NewServer fails. Wrap it with tls.NewListener for TLS.
	Listener net.Listener
	Secrets  Secrets
	// WebhookURL, if set, receives a signaling node's events. It must be equal on all nodes.
	WebhookURL string
	// WriteMetrics, if set, adds the caller's metrics to each scrape.
	WriteMetrics metrics.Collector
	// Logger defaults to discarding.
	Logger *slog.Logger
}

// Server is the admin listener of one node.
type Server struct {
	config      Config
	credentials atomic.Pointer[credentials]
	// mux and checkReadiness are complete once started is closed.
	mux            http.ServeMux
	checkReadiness func() error
	started        chan struct{}
	httpServer     *http.Server
	collectors     *prometheus.Registry

	// ctx ends when the server closes, which stops the workers and the pending requests.
	ctx     context.Context
	cancel  context.CancelFunc
	workers sync.WaitGroup
}

// NewServer returns a server that accepts connections after one call of
// [Server.StartSignaling] or [Server.StartRelay]. The caller must call [Server.Close].
func NewServer(config Config) (*Server, error) {
	if config.Listener == nil {
		return nil, fmt.Errorf("%w: the listener is nil", ErrInvalidConfig)
	}
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	s := &Server{config: config, collectors: prometheus.NewRegistry(), started: make(chan struct{})}
	if err := errors.Join(validateWebhookURL(config.WebhookURL), s.ReplaceSecrets(config.Secrets)); err != nil {
		config.Listener.Close()
		return nil, err
	}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.httpServer = &http.Server{
		Handler:        s.newRootHandler(),
		ReadTimeout:    readTimeout,
		WriteTimeout:   writeTimeout,
		IdleTimeout:    idleTimeout,
		MaxHeaderBytes: maxHeaderBytes,
		BaseContext:    func(net.Listener) context.Context { return s.ctx },
		ErrorLog:       slog.NewLogLogger(config.Logger.Handler(), slog.LevelWarn),
	}
	return s, nil
}

func validateWebhookURL(text string) error {
	if text != "" && !api.IsHTTPURL(text) {
		return fmt.Errorf("%w: the webhook URL must start with http:// or https:// and have a host", ErrInvalidConfig)
	}
	return nil
}

// newRootHandler answers the probes while the node starts, which may wait for its disk. Other requests wait too.
func (s *Server) newRootHandler() http.Handler {
	root := http.NewServeMux()
	root.Handle("GET /livez", newProbeHandler(func() error { return nil }))
	root.Handle("GET /readyz", newProbeHandler(func() error {
		select {
		case <-s.started:
			return s.checkReadiness()
		default:
			return errors.New("the node is starting; if that lasts, its disk may be full")
		}
	}))
	root.HandleFunc("/", func(writer http.ResponseWriter, request *http.Request) {
		select {
		case <-s.started:
			s.mux.ServeHTTP(writer, request)
		case <-request.Context().Done():
			api.NewError(api.CodeUnavailable, "the node has not started").WriteResponse(writer)
		}
	})
	return root
}

// startServing adds the routes that all nodes have, and releases the requests that wait for the start.
func (s *Server) startServing(checkReadiness func() error) {
	s.collectors.MustRegister(
		collectors.NewGoCollector(),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
		metrics.Collector(
			func(w metrics.Writer) { w.WriteBool("ready", "Whether /readyz succeeds.", checkReadiness() == nil) }),
	)
	if s.config.WriteMetrics != nil {
		s.collectors.MustRegister(s.config.WriteMetrics)
	}
	s.mux.Handle("GET /metrics", promhttp.HandlerFor(s.collectors, promhttp.HandlerOpts{}))
	for name, serveProfile := range map[string]http.HandlerFunc{
		"": pprof.Index, "profile": pprof.Profile, "symbol": pprof.Symbol, "trace": pprof.Trace,
	} {
		s.mux.Handle("/debug/pprof/"+name, s.requireAccess(accessFull, serveProfile))
	}
	s.checkReadiness = checkReadiness
	close(s.started)
}

func (s *Server) acceptConnections() {
	s.workers.Go(func() {
		err := s.httpServer.Serve(netutil.LimitListener(s.config.Listener, maxConnectionCount))
		if !errors.Is(err, http.ErrServerClosed) {
			s.config.Logger.Error("the admin listener has failed", "error", err)
		}
	})
}

func newProbeHandler(check func() error) http.HandlerFunc {
	return func(writer http.ResponseWriter, _ *http.Request) {
		if err := check(); err != nil {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(writer, "ok")
	}
}

// Close closes the listener and its connections, and waits for the server's goroutines. The node keeps running.
func (s *Server) Close() {
	s.cancel()
	s.httpServer.Close()
	s.config.Listener.Close()
	s.workers.Wait()
}
