package engine

import (
	"time"

	"github.com/galewright/galewright/internal/peer/engine/probe"
	"github.com/galewright/galewright/internal/peer/transport"
	"github.com/galewright/galewright/internal/wire"
)

const (
	// signalInterval is the period at which a stalled peer shows through signaling that it is reachable.
	signalInterval = 400 * time.Millisecond
	// descriptionMargin is added to one round trip before a description is resent.
	descriptionMargin = 600 * time.Millisecond
)

// signalState is the exchange with the other peer through signaling.
type signalState struct {
	remote           probe.Activity
	sentAt           time.Duration
	acknowledgements []*wire.Description
	// replyDue is true if the other peer has asked for a signal.
	replyDue bool
	// probes belongs to the other peer's current instance.
	probes probe.Tracker
}

// DescriptionChanged reports a new local description of a path.
func (e *Engine) DescriptionChanged(id wire.PathID, description transport.LocalDescription) {
	p := e.paths.findOpen(id)
	if p == nil {
		return
	}
	p.localSequence++
	p.description = &wire.Description{Path: uint32(id), Sequence: p.localSequence, Payload: description.Payload}
	if p.Kind == wire.PathKind_RELAY && !e.config.Tuning.DisableRelayMigration {
		p.description.IceUfrag, p.description.IcePassword = description.ICEUfrag, description.ICEPassword
	}
	p.descriptionDueAt = 0
}

func (e *Engine) signalReceived(signal *wire.Signal) {
	e.signals.remote.Record(e.now)
	e.signals.replyDue = e.signals.replyDue || signal.ReplyRequested
	hasOpenPath := false
	for _, acknowledgement := range signal.Acknowledgements {
		p := e.paths.findOpen(wire.PathID(acknowledgement.Path))
		if p == nil {
			continue
		}
		hasOpenPath = true
		if acknowledgement.Sequence == p.localSequence {
			p.description = nil
		}
	}
	for _, description := range signal.Descriptions {
		p := e.paths.findOpen(wire.PathID(description.Path))
		if p == nil {
			continue
		}
		hasOpenPath = true
		e.signals.acknowledgements = append(e.signals.acknowledgements,
			&wire.Description{Path: description.Path, Sequence: description.Sequence})
		if description.Sequence > p.remoteSequence {
			p.remoteSequence = description.Sequence
			e.output.SetRemoteDescription(p.getID(), description.Payload)
		}
	}
	// An open path shows that the probe carries the clock of the other peer's current instance.
	if hasOpenPath && signal.Probe != nil {
		e.probeReceived(&e.signals.probes, signal.Probe, false)
	}
}

// buildSignal returns the signal that is due, or nil.
func (e *Engine) buildSignal() *wire.Signal {
	if !e.isAdmitted() || !e.channel.IsResponsive(e.now) {
		return nil
	}
	s := &e.signals
	descriptions := e.takeDueDescriptions()
	replyNeeded := e.isSettled() && (e.recovery.active && !e.recovery.sustained || e.isSendingPathSuspect() || e.hasOverdueDescription())
	presenceDue := (replyNeeded || s.replyDue) && e.isDue(s.sentAt+signalInterval)
	if !presenceDue && descriptions == nil && s.acknowledgements == nil {
		return nil
	}
	signal := &wire.Signal{Descriptions: descriptions, Acknowledgements: s.acknowledgements, ReplyRequested: replyNeeded}
	if descriptions != nil || s.acknowledgements != nil {
		signal.Probe = e.buildProbe(&s.probes, false)
	}
	s.sentAt, s.acknowledgements, s.replyDue = e.now, nil, false
	return signal
}

// takeDueDescriptions resends only to a peer that has been heard since the
// timeout, so an absent peer costs nothing and a returning one is served at once.
func (e *Engine) takeDueDescriptions() []*wire.Description {
	var due []*wire.Description
	for _, p := range e.paths.all {
		if p.description != nil && e.signals.remote.LastAt >= p.descriptionDueAt {
			p.descriptionDueAt = e.now + e.getRoundTrip() + descriptionMargin
			due = append(due, p.description)
		}
	}
	return due
}

func (e *Engine) hasOverdueDescription() bool {
	return e.paths.find(func(p *path) bool { return p.description != nil && e.now >= p.descriptionDueAt }) != nil
}
