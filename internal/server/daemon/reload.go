package daemon

import (
	"context"
	"errors"
	"time"

	"golang.org/x/time/rate"

	"github.com/galewright/galewright/internal/server/admin/metrics"
)

const (
	// reloadInterval is the period at which a node reads its files again. Polling also
	// detects the symbolic-link swaps of Kubernetes and of ACME clients.
	reloadInterval = 2 * time.Second
	// reloadErrorInterval keeps an invalid file from flooding the log.
	reloadErrorInterval = time.Minute
)

// reloadUntilStopped reloads the configuration periodically and on SIGHUP, until ctx ends or
// failed closes. apply passes the reloadable values of the node's kind to the node.
func (p *process) reloadUntilStopped(ctx context.Context, failed <-chan struct{}, apply func(*config) error) {
	ticks := time.Tick(reloadInterval)
	errorLog := &rate.Sometimes{Interval: reloadErrorInterval}
	for {
		select {
		case <-ctx.Done():
			return
		case <-failed:
			return
		case <-p.hangups:
		case <-ticks:
		}
		err := p.reloadConfig(apply)
		p.hasReloadFailed.Store(err != nil)
		if err == nil {
			errorLog = &rate.Sometimes{Interval: reloadErrorInterval}
			continue
		}
		errorLog.Do(func() { p.logger.Error("reload failed; the previous configuration stays in use", "error", err) })
	}
}

func (p *process) reloadConfig(apply func(*config) error) error {
	next, err := p.loadConfig()
	if err != nil {
		return err
	}
	fingerprint := next.computeFingerprint()
	if fingerprint == p.current.Load().computeFingerprint() {
		return nil
	}
	if next.insecureNodes != p.initial.insecureNodes ||
		(next.tlsCertificatePath == "") != (p.initial.tlsCertificatePath == "") {
		return errors.New("adding or removing node-cert or tls-cert requires a restart")
	}
	if p.admin != nil {
		if err := p.admin.ReplaceSecrets(next.credentials.adminSecrets); err != nil {
			return err
		}
	}
	if err := apply(next); err != nil {
		return err
	}
	p.setCurrentConfig(next)
	if names := next.set.ListRestartChanges(&p.initial.set); len(names) > 0 {
		p.logger.Warn("changed settings take effect at the next restart", "settings", names)
	}
	p.logger.Info("configuration reloaded", "fingerprint", fingerprint)
	return nil
}

func (p *process) writeMetrics(writer metrics.Writer) {
	writer.WriteReloadResult(!p.hasReloadFailed.Load())
	writer.WriteCounter(
		"log_dropped_lines_total", "Log lines that were lost because the output blocked or failed.",
		p.logQueue.droppedCount.Load(),
	)
	for settingName, certificate := range p.current.Load().credentials.getCertificates() {
		writer.WriteCertificateExpiry(settingName, certificate.Leaf.NotAfter)
	}
}
