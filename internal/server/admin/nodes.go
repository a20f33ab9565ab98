package admin

import (
	"cmp"
	"errors"
	"net/http"

	"github.com/galewright/galewright/internal/server/admin/api"
	"github.com/galewright/galewright/internal/server/admin/console"
	"github.com/galewright/galewright/internal/server/admin/handler"
	"github.com/galewright/galewright/internal/server/admin/metrics"
	"github.com/galewright/galewright/internal/server/admin/webhook"
	"github.com/galewright/galewright/internal/server/relay"
	"github.com/galewright/galewright/internal/server/sfu"
	"github.com/galewright/galewright/internal/server/signaling"
	"github.com/galewright/galewright/internal/server/tenant"
)

// StartSignaling calls [signaling.Start] and serves the node, which the caller must
// close. It sets the OnEvent and RecordEvents of config.
func (s *Server) StartSignaling(config signaling.Config) (*signaling.Node, error) {
	events := newEventLog(s.config.Logger)
	config.OnEvent, config.RecordEvents = events.enqueueEvent, s.config.WebhookURL != ""
	s.acceptConnections()
	node, err := signaling.Start(config)
	if err != nil {
		return nil, err
	}
	s.workers.Go(func() { events.writeEvents(s.ctx) })
	s.collectors.MustRegister(metrics.NewSignalingCollector(node), metrics.Collector(events.writeMetrics))
	if config.RecordEvents {
		s.startWebhooks(node)
	}
	s.addAPIRoutes(
		handler.Config{
			Node:         node,
			NodeID:       config.ID,
			ClusterID:    config.ClusterID,
			TokenKeys:    config.Keys,
			Logger:       s.config.Logger,
			GetCallLimit: func(owner tenant.Name) int { return s.credentials.Load().tenants[owner].CallLimit },
		},
	)
	s.startServing(func() error {
		if cause := node.GetNotReadyCause(); cause != "" {
			return errors.New(cause)
		}
		return node.Err()
	})
	return node, nil
}

func (s *Server) startWebhooks(node *signaling.Node) {
	dispatcher := webhook.NewDispatcher(webhook.Config{
		URL: s.config.WebhookURL, Source: node, Logger: s.config.Logger,
		GetSigner: func() webhook.Signer { return s.credentials.Load().signer },
	})
	s.collectors.MustRegister(metrics.Collector(dispatcher.WriteMetrics))
	s.workers.Go(func() { dispatcher.Run(s.ctx) })
}

func (s *Server) addAPIRoutes(config handler.Config) {
	apiHandler := handler.New(config)
	s.workers.Go(func() { apiHandler.RecordHistory(s.ctx) })
	s.mux.Handle("GET /v1/", s.requireAccess(accessReadOnly, apiHandler))
	s.mux.Handle("/v1/", s.requireAccess(accessFull, apiHandler))
	s.mux.HandleFunc("GET /openapi.yaml", func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Type", "application/yaml")
		_, _ = writer.Write(api.OpenAPI) // It fails only if the client has disconnected.
	})
	console.AddRoutes(&s.mux)
}

// StartRelay calls [relay.Start] and serves the relay, which the caller must close.
func (s *Server) StartRelay(config relay.Config) (*relay.Server, error) {
	s.acceptConnections()
	server, err := relay.Start(config)
	if err != nil {
		return nil, err
	}
	s.collectors.MustRegister(metrics.NewRelayCollector(server, cmp.Or(config.EgressLimit, relay.DefaultEgressLimit)))
	s.startServing(func() error {
		switch stats := server.GetStats(); {
		case stats.Draining:
			return errors.New("the relay is draining")
		case stats.ControlConnections == 0:
			return errors.New("the relay has no control connection to a signaling node")
		}
		return server.CheckReachability()
	})
	return server, nil
}

// StartSFU calls [sfu.Start] and serves the SFU, which the caller must close.
func (s *Server) StartSFU(config sfu.Config) (*sfu.Server, error) {
	s.acceptConnections()
	server, err := sfu.Start(config)
	if err != nil {
		return nil, err
	}
	s.collectors.MustRegister(metrics.NewSFUCollector(server))
	s.startServing(func() error {
		switch stats := server.GetStats(); {
		case stats.IsDraining:
			return errors.New("the SFU is draining")
		case stats.ControlConnectionCount == 0:
			return errors.New("the SFU has no control connection to a signaling node")
		}
		return nil
	})
	return server, nil
}
