package paths

import (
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
}

// NewExchange returns the Exchange for the descriptions of paths.
func NewExchange(paths *Set) *Exchange { return &Exchange{paths: paths} }

// GetActivity returns the newest run of the other peer's signals.
func (x *Exchange) GetActivity() probe.Activity { return x.remote }

// SetLocalDescription sends a new local description of the path id, if that is open.
func (x *Exchange) SetLocalDescription(id wire.PathID, local transport.LocalDescription) {
	path := x.paths.find(id)
	if path == nil {
		return
	}
	path.localSequence++
	path.description = &wire.Description{Path: path.Id, Sequence: path.localSequence, Payload: local.Payload}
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
			if acknowledgement.Sequence == path.localSequence {
				path.description = nil
			}
		}
	}
	for _, description := range signal.Descriptions {
		if path := x.paths.find(wire.PathID(description.Path)); path != nil {
			hasOpenPath = true
			acknowledgement := &wire.Description{Path: description.Path, Sequence: description.Sequence}
			x.acknowledgements = append(x.acknowledgements, acknowledgement)
			if description.Sequence > path.remoteSequence {
				path.remoteSequence = description.Sequence
				x.paths.output.SetRemoteDescription(wire.PathID(path.Id), description.Payload)
			}
		}
	}
	return hasOpenPath
}

// TakeSignal returns the signal that is due, or nil. isStalled asks the other peer to show that it is reachable.
func (x *Exchange) TakeSignal(now, roundTrip time.Duration, isStalled bool) *wire.Signal {
	descriptions := x.takeDueDescriptions(now, roundTrip)
	replyNeeded := isStalled || slices.ContainsFunc(x.paths.open, func(path *openPath) bool {
		return path.description != nil && now >= path.descriptionDueAt
	})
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
	return signal
}

// takeDueDescriptions resends only to a peer that has been heard since the
// timeout, so an absent peer costs nothing and a returning one is served at once.
func (x *Exchange) takeDueDescriptions(now, roundTrip time.Duration) []*wire.Description {
	var due []*wire.Description
	for _, path := range x.paths.open {
		if path.description != nil && x.remote.LastAt >= path.descriptionDueAt {
			path.descriptionDueAt = now + roundTrip + descriptionMargin
			due = append(due, path.description)
		}
	}
	return due
}
