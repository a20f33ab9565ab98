// Package daemon runs a production signaling node, relay or SFU: it defines their settings,
// opens their listeners, and reloads keys and certificates while they run.
package daemon

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"os/signal"
	"sync/atomic"
	"syscall"

	"github.com/spf13/pflag"

	"github.com/galewright/galewright/internal/platform/network"
	"github.com/galewright/galewright/internal/server/admin"
	"github.com/galewright/galewright/internal/server/keys"
	"github.com/galewright/galewright/internal/server/relay"
	"github.com/galewright/galewright/internal/server/settings"
	"github.com/galewright/galewright/internal/server/sfu"
	"github.com/galewright/galewright/internal/server/signaling"
)

var errInvalidConfig = errors.New("invalid configuration")

// IsConfigError reports whether err is about a setting or a file that one names, so that a restart cannot help.
func IsConfigError(err error) bool {
	return errors.Is(err, errInvalidConfig) || errors.Is(err, signaling.ErrInvalidConfig) ||
		errors.Is(err, relay.ErrInvalidConfig) || errors.Is(err, admin.ErrInvalidConfig) || errors.Is(err, sfu.ErrInvalidConfig)
}

// Kind is [Signaling], [Relay] or [SFU].
type Kind struct {
	// Role is the name that a node's certificate must have.
	Role           keys.Role
	defineSettings func(*config)
	run            func(*process, context.Context) error
}

// The kinds of node.
var (
	Signaling = Kind{keys.RoleSignaling, (*config).defineSignalingSettings, (*process).runSignaling}
	Relay     = Kind{keys.RoleRelay, (*config).defineRelaySettings, (*process).runRelay}
	SFU       = Kind{keys.RoleSFU, (*config).defineSFUSettings, (*process).runSFU}
)

func (k Kind) newConfig() *config {
	c := &config{role: k.Role}
	k.defineSettings(c)
	c.defineCommonSettings()
	return c
}

// NewSettings returns the kind's settings, not yet loaded.
func (k Kind) NewSettings() *settings.Set { return &k.newConfig().set }

func (k Kind) loadConfig(flags *pflag.FlagSet) (*config, error) {
	c := k.newConfig()
	loadSettings := func() error { return c.set.Load(flags) }
	for _, step := range []func() error{
		loadSettings, c.validateCommonSettings, c.validateKindSettings, c.readCredentials,
	} {
		if err := step(); err != nil {
			return nil, fmt.Errorf("%w: %w", errInvalidConfig, err)
		}
	}
	return c, nil
}

// CheckConfig validates the settings and the files that they name, and writes the effective values.
func (k Kind) CheckConfig(flags *pflag.FlagSet, output io.Writer) error {
	c, err := k.loadConfig(flags)
	if err != nil {
		return err
	}
	c.set.WriteValues(output)
	_, err = fmt.Fprintln(output, "# fingerprint:", c.computeFingerprint())
	return err
}

// Run runs a node until it fails, or until ctx ends and it has drained. flags holds
// the parsed flags of [Kind.NewSettings].
func (k Kind) Run(ctx context.Context, flags *pflag.FlagSet, logOutput io.Writer) error {
	initial, err := k.loadConfig(flags)
	if err != nil {
		return err
	}
	p := &process{initial: initial, loadConfig: func() (*config, error) { return k.loadConfig(flags) }}
	p.logQueue = newLogQueue(logOutput)
	defer p.logQueue.flushAndClose()
	p.logger = slog.New(slog.NewJSONHandler(p.logQueue, &slog.HandlerOptions{Level: &p.logLevel}))
	p.setCurrentConfig(initial)
	p.hangups = make(chan os.Signal, 1)
	signal.Notify(p.hangups, syscall.SIGHUP)
	defer signal.Stop(p.hangups)
	defer p.closeListeners()
	return k.run(p, ctx)
}

// process is the state that all kinds of running node have.
type process struct {
	initial *config
	// current holds the reloadable settings and the credentials in use.
	current         atomic.Pointer[config]
	loadConfig      func() (*config, error)
	hasReloadFailed atomic.Bool
	// hangups receives SIGHUP, which would otherwise end a starting or draining node.
	hangups chan os.Signal

	logger   *slog.Logger
	logLevel slog.LevelVar
	logQueue *logQueue
	// signalingNode is nil in a relay, and until the node has started.
	signalingNode atomic.Pointer[signaling.Node]
	// admin is nil without listen-admin.
	admin     *admin.Server
	listeners []net.Listener
	// listenErr joins the errors of openListener.
	listenErr error
}

func (p *process) setCurrentConfig(c *config) {
	p.current.Store(c)
	p.logLevel.Set(c.logLevel)
}

// openListener returns nil if address is empty, and after recording an error in p.listenErr.
func (p *process) openListener(settingName, address string, tlsConfig *tls.Config) net.Listener {
	if address == "" {
		return nil
	}
	listen := net.Listen
	switch settingName { // Peers reach these listeners over their access links.
	case "listen":
		listen = network.ListenForSignaling
	case "listen-tcp", "listen-tls":
		listen = network.ListenForPeers
	}
	listener, err := listen("tcp", address)
	if err != nil {
		p.listenErr = errors.Join(p.listenErr, fmt.Errorf("%s: %w", settingName, err))
		return nil
	}
	p.listeners = append(p.listeners, listener)
	if tlsConfig == nil {
		return listener
	}
	return tls.NewListener(listener, tlsConfig)
}

func (p *process) closeListeners() {
	if p.admin != nil {
		p.admin.Close()
	}
	for _, listener := range p.listeners {
		listener.Close()
	}
}

// openAdminServer opens the last listener, and also returns the errors of the earlier ones.
func (p *process) openAdminServer() (err error) {
	var tlsConfig *tls.Config
	if !p.initial.insecureAdmin {
		tlsConfig = p.buildServerTLS(func(c *config) *tls.Certificate { return c.credentials.identity.Certificate })
	}
	listener := p.openListener("listen-admin", p.initial.listenAdmin, tlsConfig)
	if listener == nil || p.listenErr != nil {
		return p.listenErr
	}
	p.admin, err = admin.NewServer(admin.Config{
		Listener: listener, Secrets: p.initial.credentials.adminSecrets, WebhookURL: p.initial.signaling.webhookURL,
		WriteMetrics: p.writeMetrics, Logger: p.logger,
	})
	return err
}

// buildServerTLS returns nil if the selected certificate is not configured.
func (p *process) buildServerTLS(selectCertificate func(*config) *tls.Certificate) *tls.Config {
	if selectCertificate(p.initial) == nil {
		return nil
	}
	return &tls.Config{
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
			return selectCertificate(p.current.Load()), nil
		},
	}
}

func (p *process) buildPublicTLS() *tls.Config {
	return p.buildServerTLS(func(c *config) *tls.Certificate { return c.credentials.publicCertificate })
}

// buildNodeTLS returns nil with insecure-nodes.
func (p *process) buildNodeTLS() *tls.Config {
	if p.initial.insecureNodes {
		return nil
	}
	return keys.NewMutualTLS(func() *keys.Identity {
		identity := p.current.Load().credentials.identity
		if node := p.signalingNode.Load(); node != nil {
			identity.CurrentTime = node.GetClusterTime()
		}
		return &identity
	})
}
