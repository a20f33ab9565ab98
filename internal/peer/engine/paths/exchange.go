package paths

import (
	"cmp"
	"slices"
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
	// scarceDescriptionInterval separates the descriptions of a path on a scarce link, until one is acknowledged.
	scarceDescriptionInterval = 4 * time.Second
	// maxUnansweredCount signals, about 15 s, are followed by one in each wire.ReportInterval.
	maxUnansweredCount = 36
)

// Exchange is the conversation with the other peer through signaling: the descriptions of a Set, and presence.
type Exchange struct {
	paths            *Set
	remote           probe.Activity
	sentAt           time.Duration
	unansweredCount  int
	acknowledgements []*wire.Description
	// replyDue is true if the other peer has asked for a signal.
	replyDue bool
	// requestedAt is when this peer last asked for one.
	requestedAt time.Duration
	// nodeAllowance and mayEscalate are the arguments of SetPacing.
	nodeAllowance time.Duration
	mayEscalate   bool
	// isLinkScarce is the argument of SetLinkScarce.
	isLinkScarce bool
}

// NewExchange returns the Exchange for the descriptions of paths.
func NewExchange(paths *Set) *Exchange { return &Exchange{paths: paths} }

// SetLinkScarce states whether the other peer is heard on a link that is steadily slow. A browser revises its
// description with each candidate, and the revisions and repetitions would then take more than the link carries.
func (x *Exchange) SetLinkScarce(isScarce bool) { x.isLinkScarce = isScarce }

// isPaced reports whether the next description of path waits for the acknowledgement of the last.
func (x *Exchange) isPaced(now time.Duration, path *openPath) bool {
	return x.isLinkScarce && path.sentAt != 0 && now < path.sentAt+scarceDescriptionInterval
}

// GetActivity returns the newest run of the other peer's signals.
func (x *Exchange) GetActivity() probe.Activity { return x.remote }

// SetLocalDescription sends a new local description of the path id, if that is open.
func (x *Exchange) SetLocalDescription(id wire.PathID, local transport.LocalDescription) {
	path := x.paths.find(id)
	if path == nil {
		return
	}
	path.localSequence++
	path.description = &wire.Description{Path: path.Id, Sequence: path.localSequence, Payload: local.Payload, TicketPath: path.ticketConfig}
	if path.Kind == wire.PathKind_RELAY {
		path.description.IceUfrag, path.description.IcePassword = local.ICEUfrag, local.ICEPassword
	}
	path.descriptionDueAt = 0
}

// HandleSignal handles signal. It returns true if signal names an open path, which
// shows that it comes from the instance that this one is admitted with.
func (x *Exchange) HandleSignal(now time.Duration, signal *wire.Signal) (hasOpenPath bool) {
	x.remote.Record(now)
	x.unansweredCount = 0
	x.replyDue = x.replyDue || signal.ReplyRequested
	for _, acknowledgement := range signal.Acknowledgements {
		if path := x.paths.find(wire.PathID(acknowledgement.Path)); path != nil {
			hasOpenPath = true
			if acknowledgement.Sequence >= path.sentSequence {
				path.sentAt = 0
			}
			if acknowledgement.Sequence == path.localSequence {
				path.description, path.overdueAt = nil, 0
			}
		}
	}
	for _, description := range signal.Descriptions {
		if path := x.paths.find(wire.PathID(description.Path)); path != nil {
			hasOpenPath = true
			acknowledgement := &wire.Description{Path: description.Path, Sequence: description.Sequence}
			x.acknowledgements = append(x.acknowledgements, acknowledgement)
		}
	}
	x.ApplyDescriptions(signal.Descriptions)
	return hasOpenPath
}

// ApplyDescriptions passes the other peer's descriptions of open paths to the transport, unless it has newer ones.
func (x *Exchange) ApplyDescriptions(descriptions []*wire.Description) {
	for _, description := range descriptions {
		path := x.paths.find(wire.PathID(description.Path))
		if path != nil && description.Sequence > path.remoteSequence && len(description.Payload) <= wire.MaxDescriptionSize {
			path.remoteSequence = description.Sequence
			x.paths.output.SetRemoteDescription(wire.PathID(path.Id), description.Payload)
		}
	}
}

// TakeOverdueDescriptions returns each description once, for a reliable stream to the other peer, when signaling is late
// with its acknowledgement or is not available. Signaling continues to send it, because the relay needs its credentials.
func (x *Exchange) TakeOverdueDescriptions(now time.Duration, hasSignaling bool) []*wire.Description {
	var overdue []*wire.Description
	for _, path := range x.paths.open {
		isOverdue := now >= path.overdueAt && !x.isPaced(now, path) || !hasSignaling
		if path.description != nil && path.routedSequence < path.localSequence && isOverdue {
			path.routedSequence = path.localSequence
			overdue = append(overdue, path.description)
		}
	}
	return overdue
}

// SetPacing takes the time by which a saturated node extends timeouts. mayEscalate is true if signals are
// the only contact with an admitted peer, so that a gap between them would restart the ladder's deadline.
func (x *Exchange) SetPacing(nodeAllowance time.Duration, mayEscalate bool) {
	x.nodeAllowance, x.mayEscalate = nodeAllowance, mayEscalate
}

// getRequestInterval returns the least time between two requests for a signal.
func (x *Exchange) getRequestInterval(now time.Duration) time.Duration {
	if x.mayEscalate && now-x.remote.LastAt < wire.ReportInterval {
		return 0
	}
	return min(x.nodeAllowance, wire.ReportInterval)
}

// TakeSignal returns the signal that is due, or nil. isStalled asks the other peer to show that it is reachable.
func (x *Exchange) TakeSignal(now, roundTrip time.Duration, isStalled bool) *wire.Signal {
	descriptions := x.takeDueDescriptions(now, roundTrip)
	replyNeeded := isStalled || slices.ContainsFunc(x.paths.open, func(path *openPath) bool {
		return path.description != nil && !path.isFromTicket() && now >= path.descriptionDueAt
	})
	replyNeeded = replyNeeded && now >= x.requestedAt+x.getRequestInterval(now)
	interval := signalInterval
	if x.unansweredCount > maxUnansweredCount {
		interval = wire.ReportInterval
	}
	presenceDue := (replyNeeded || x.replyDue) && now >= x.sentAt+interval
	if !presenceDue && descriptions == nil && x.acknowledgements == nil {
		return nil
	}
	signal := &wire.Signal{Descriptions: descriptions, Acknowledgements: x.acknowledgements, ReplyRequested: replyNeeded}
	x.sentAt, x.acknowledgements, x.replyDue = now, nil, false
	x.unansweredCount++
	if replyNeeded {
		x.requestedAt = now
	}
	return signal
}

// takeDueDescriptions resends only to a peer that has been heard since the
// timeout, so an absent peer costs nothing and a returning one is served at once.
func (x *Exchange) takeDueDescriptions(now, roundTrip time.Duration) []*wire.Description {
	var due []*wire.Description
	for _, path := range x.paths.open {
		if path.description != nil && !path.isFromTicket() && x.remote.LastAt >= path.descriptionDueAt && !x.isPaced(now, path) {
			path.sentAt, path.sentSequence = now, path.localSequence
			path.descriptionDueAt = now + roundTrip + descriptionMargin + x.nodeAllowance/2
			path.overdueAt = cmp.Or(path.overdueAt, path.descriptionDueAt)
			due = append(due, path.description)
		}
	}
	return due
}
