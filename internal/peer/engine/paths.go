package engine

import (
	"cmp"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/peer/engine/dataplane"
	"github.com/galewright/galewright/internal/peer/engine/probe"
	"github.com/galewright/galewright/internal/wire"
)

const (
	// assumedRoundTrip scales deadlines until a path has been measured. It is that of a geostationary link.
	assumedRoundTrip = 650 * time.Millisecond
	// fallbackLead is how long another in-use path must deliver while the
	// preferred one is silent before it carries the media.
	fallbackLead = 400 * time.Millisecond
)

// path is the engine's state for one granted path.
type path struct {
	*wire.Path
	probe.Tracker
	// connected stays true while the path is silent. A failed path is closed
	// and stays listed until a grant omits it.
	connected, failed bool
	connectedAt       time.Duration

	// description is the newest local one until the other peer acknowledges it.
	description                   *wire.Description
	descriptionDueAt              time.Duration
	localSequence, remoteSequence uint32

	controlSentAt, fullSizeSentAt time.Duration
	// controlDue sends a control datagram at once; replyDue and fullSizeDue, at the fast probe rate.
	controlDue, replyDue, fullSizeDue bool
}

func (p *path) getID() wire.PathID {
	if p == nil {
		return 0
	}
	return wire.PathID(p.Id)
}

type pathSet struct {
	all []*path
	// configs belong to paths that are not open yet.
	configs []*wire.PathConfig
	// sending carries media and files; nil if no path can.
	sending *path
	// roundTrip is the minimum on the path that last carried media; 0 if none has.
	roundTrip time.Duration
}

func (s *pathSet) find(match func(*path) bool) *path {
	if index := slices.IndexFunc(s.all, match); index >= 0 {
		return s.all[index]
	}
	return nil
}

// findOpen is the fence for transport callbacks: it returns nil for a path that is closed.
func (s *pathSet) findOpen(id wire.PathID) *path {
	return s.find(func(p *path) bool { return p.getID() == id && !p.failed })
}

func (e *Engine) getRoundTrip() time.Duration { return cmp.Or(e.paths.roundTrip, assumedRoundTrip) }

// synchronizePaths opens the granted paths and then closes all others.
func (e *Engine) synchronizePaths() {
	s, grant := &e.paths, e.authority.grant
	if !e.isAdmitted() {
		grant = nil
	}
	s.configs = slices.DeleteFunc(s.configs, func(config *wire.PathConfig) bool {
		granted := grant.FindPath(wire.PathID(config.Id))
		if granted != nil && s.find(func(p *path) bool { return p.Id == config.Id }) == nil {
			s.all = append(s.all, &path{Path: granted})
			e.output.OpenPath(config)
		}
		return granted != nil || e.authority.newest.FindPath(wire.PathID(config.Id)) == nil
	})
	s.all = slices.DeleteFunc(s.all, func(p *path) bool {
		granted := grant.FindPath(p.getID())
		if granted == nil {
			e.closePath(p)
			return true
		}
		p.Path = granted
		return false
	})
}

func (e *Engine) closePath(p *path) {
	if p.failed {
		return
	}
	p.connected, p.failed, p.description = false, true, nil
	if e.paths.sending == p {
		e.setSendingPath(nil)
	}
	e.output.ClosePath(p.getID())
}

// PathConnected reports that a path can carry packets.
func (e *Engine) PathConnected(now time.Duration, id wire.PathID) {
	if p := e.paths.findOpen(id); p != nil {
		p.connected, p.connectedAt, p.controlDue = true, now, true
	}
}

// PathFailed reports that a path could not be set up or has expired.
func (e *Engine) PathFailed(now time.Duration, id wire.PathID) {
	e.now = now
	if p := e.paths.findOpen(id); p != nil {
		e.closePath(p)
	}
}

// RouteChanged reports that a path now uses other addresses.
func (e *Engine) RouteChanged(now time.Duration, id wire.PathID) {
	e.now = now
	p := e.paths.findOpen(id)
	if p == nil {
		return
	}
	p.RouteChanged()
	p.controlDue = true
	if e.paths.sending == p {
		e.setSendingPath(p)
	}
}

// selectSendingPath chooses the preferred path unless another in-use path
// clearly delivers in its place, so that a link that returns by itself still wins.
func (e *Engine) selectSendingPath() {
	s, grant := &e.paths, e.authority.grant
	chosen := s.findOpen(wire.PathID(grant.PreferredPath))
	for _, p := range s.all {
		if p == chosen || !p.InUse || !p.connected {
			continue
		}
		if chosen == nil || s.canReplace(p, chosen) {
			chosen = p
		}
	}
	if chosen != nil && !chosen.connected {
		chosen = nil
	}
	if chosen != s.sending {
		e.setSendingPath(chosen)
	}
	if chosen != nil {
		s.roundTrip = cmp.Or(chosen.MinRoundTrip, s.roundTrip)
	}
}

// canReplace reports whether the connected path p should carry the media instead of other.
func (s *pathSet) canReplace(p, other *path) bool {
	lead := p.MeasureLead(other.Activity)
	if other.connected {
		return lead >= fallbackLead
	}
	// A direct path opens two NATs, so it connects a round trip or more after a relay path.
	return p == s.sending || lead >= fallbackLead+3*p.MinRoundTrip/2 && p.MinRoundTrip > 0
}

// setSendingPath starts a new estimator and a new keyframe chain on p, which may be nil.
func (e *Engine) setSendingPath(p *path) {
	e.paths.sending = p
	e.video.keyframeDue = true
	description := dataplane.Path{}
	if p != nil {
		p.controlDue = true
		description = dataplane.Path{
			ID: p.getID(), RoundTrip: cmp.Or(p.MinRoundTrip, e.paths.roundTrip),
			StartRate: wire.Bitrate(p.StartRate), MaxRate: wire.Bitrate(p.MaxRate),
		}
	}
	e.plane.SetPath(e.now, description)
	e.output.SelectMediaPath(p.getID())
}

// acceptPayload records an arrival on a path and reports whether its media,
// segment or feedback counts.
func (e *Engine) acceptPayload(id wire.PathID, epoch wire.Epoch) bool {
	p := e.paths.findOpen(id)
	if p == nil || !e.acceptEpoch(epoch) {
		return false
	}
	p.Record(e.now)
	// Adopting the epoch may have closed the path.
	return !p.failed
}
