package daemon

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"time"

	"github.com/galewright/galewright/internal/server/gctuning"
	"github.com/galewright/galewright/internal/server/settings"
	"github.com/galewright/galewright/internal/server/sfu"
	"github.com/galewright/galewright/internal/wire"
)

type sfuSettings struct {
	server       sfu.Config
	drainTimeout time.Duration
}

func (c *config) defineSFUSettings() {
	c.validateKindSettings = c.validateSFUSettings
	c.defineStorageSettings()
	set, s := &c.set, &c.sfu
	settings.Add(set, &s.server.ID, "id", "", settings.ParseText, "SFU `ID`, unique in the cluster").MarkRequired()
	settings.Add(set, &s.server.Region, "region", "", wire.ParseRegion, "`NAME` of the region, whose calls prefer this SFU")
	settings.Add(set, &s.server.Zone, "zone", "", settings.ParseText, "`NAME` of the failure zone; a call's standby SFU is in another, if possible")
	settings.AddList(set, &s.server.SignalingAddresses, "signaling", "", settings.ParseAddress,
		"`HOST:PORT` of every signaling node's listen-sfu").MarkRequired().MarkReloadable()
	settings.AddList(set, &s.server.NodeURLs, "signaling-url", "", settings.NewURLParser("wss", "ws"),
		"`URL` at which the legs reach signaling, as peers do (default: each node's advertise-url)")
	settings.Add(set, &s.server.MaxLegCount, "max-legs", fmt.Sprint(sfu.DefaultMaxLegCount), settings.ParseCount,
		"`COUNT` of legs, including standby ones, from which no further call is placed on this SFU")
	settings.Add(set, &s.drainTimeout, "drain-timeout", "2m", settings.ParseDuration,
		"longest `DURATION` for which calls may move away before the exit")
}

func (c *config) validateSFUSettings() error {
	if c.tlsCertificatePath != "" {
		return errors.New("an SFU takes no tls-cert, because no peer connects to it over TLS")
	}
	return nil
}

func (p *process) runSFU(ctx context.Context) (err error) {
	p.logger = p.logger.With("sfu", p.initial.sfu.server.ID)
	options, start := p.initial.sfu.server, sfu.Start
	options.Logger, options.ControlTLS, options.GetPeerTLS = p.logger, p.buildNodeTLS(), p.buildPeerTLS
	if options.Bucket, err = p.initial.openBucket(); err != nil {
		return err
	}
	if err := p.openAdminServer(); err != nil {
		return err
	}
	if p.admin != nil {
		start = p.admin.StartSFU
	}
	server, err := start(options)
	if err != nil {
		return err
	}
	defer server.Close()
	defer gctuning.KeepHeapSmall()()
	p.logger.Info("SFU started", "fingerprint", p.initial.computeFingerprint())
	p.reloadUntilStopped(ctx, server.Refused(), func(next *config) error {
		server.SetSignalingAddresses(next.sfu.server.SignalingAddresses)
		return nil
	})
	if err := server.GetRefusal(); err != nil {
		return err
	}
	p.logger.Info("SFU is draining", "legs", server.GetStats().LegCount)
	drainContext, cancel := context.WithTimeout(context.Background(), p.initial.sfu.drainTimeout)
	defer cancel()
	if server.Drain(drainContext) != nil {
		p.logger.Warn("drain timed out; the remaining calls wait for another SFU", "legs", server.GetStats().LegCount)
	}
	return nil
}

// buildPeerTLS trusts the system's authorities and node-ca, which signs the public certificates of "galewright generate".
func (p *process) buildPeerTLS() *tls.Config {
	roots, err := x509.SystemCertPool()
	if err != nil {
		roots = x509.NewCertPool()
	}
	for _, authority := range p.current.Load().credentials.identity.Authorities {
		roots.AddCert(authority)
	}
	return &tls.Config{RootCAs: roots}
}
