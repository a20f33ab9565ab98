package call

import (
	"cmp"
	"time"

	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/wire"
)

const (
	// silenceTimeout is a gap between packets that one lost heartbeat does not explain.
	silenceTimeout = 700 * time.Millisecond
	// An SFU has failed, and not the device's link, if the other SFU is heard failureLead after it, and it then stays
	// silent for confirmationTime, and for minFailureSilence in all. Without video only heartbeats arrive, and it gets pausedFailureSilence.
	failureLead          = 100 * time.Millisecond
	confirmationTime     = 60 * time.Millisecond
	minFailureSilence    = 250 * time.Millisecond
	pausedFailureSilence = time.Second
	// returnDelay is how long the primary leg must have answered before the call returns from the standby.
	returnDelay = time.Second
	// The publisher waits for the viewers to reach the primary SFU: for a new participant's join from the
	// direct leg, and from the standby for rejoins, which may wait for admission.
	joinTimeout   = 2 * time.Second
	rejoinTimeout = 15 * time.Second
	// followDelay is the time without a frame from which a viewer follows the heartbeats. It exceeds a
	// failover, so that one leg records its whole freeze.
	followDelay = 2 * time.Second
	// keyframeTimeout bounds a planned switch's wait for the keyframe of a camera that encodes by itself.
	keyframeTimeout = 5 * time.Second
)

// selector holds the timers of the choice of the current leg.
type selector struct {
	// directPreferredAt is the newest time at which the registry preferred the direct leg.
	directPreferredAt time.Duration
	// hasSFUConversation is true once an SFU has carried the conversation, until that is direct or nobody else is present.
	hasSFUConversation bool
	// suspectedAt is when the other SFU was first heard failureLead after the current one, or 0.
	suspectedAt time.Duration
	// deferred is the target of a planned switch that has waited for a keyframe since deferredAt, or nil.
	deferred   *leg
	deferredAt time.Duration
}

func (l *leg) isAnswering(now time.Duration) bool {
	return !l.isClosed && l.IsRunning && l.HasPeer && now-l.ReceivedAt < silenceTimeout && !l.hasFailed
}

// canCarry reports whether the leg, which may be nil, answers and has no outage.
func (l *leg) canCarry(now time.Duration) bool { return l != nil && l.IsWorking && l.isAnswering(now) }

// isGone reports whether the leg will never carry the call again.
func (l *leg) isGone() bool {
	return l.isClosed || !l.IsRunning && l.status.Reason != wire.Reason_REPLACED
}

// carriesConversation reports whether leaving the leg at once could interrupt a picture, or speech beside a paused one.
func (l *leg) carriesConversation() bool {
	isPaused := l.status.Status == wire.Status_PAUSED && !l.IsVideoEnabled && l.status.Reason != wire.Reason_PEER_ABSENT
	return !l.isGone() && (l.status.Status == wire.Status_HEALTHY || isPaused)
}

// chooseLeg returns the leg that must be current, and when a failover may become due.
func (d *Device) chooseLeg() (next *leg, dueAt time.Duration) {
	current, direct := d.current, d.findLeg(directLeg)
	if !d.listed.PrefersDirect || direct == nil || direct.isGone() {
		direct = nil
	} else {
		d.selector.directPreferredAt = d.now
	}
	planned := d.planSwitch(direct)
	if planned != d.selector.deferred {
		d.selector.deferredAt = d.now
	}
	d.selector.deferred = nil
	d.selector.hasSFUConversation = current.kind != directLeg && current.status.Reason != wire.Reason_PEER_ABSENT &&
		(d.selector.hasSFUConversation || current.HasPeer && current.carriesConversation())
	hasRecentFrame := d.video.admittedAt != 0 && d.now-d.video.admittedAt < followDelay
	switch {
	case !d.primary.IsRunning:
		return d.primary, clock.Never
	case d.role.ReceivesVideo() && current.IsVideoEnabled && !current.isGone() && hasRecentFrame:
		return current, clock.Never
	case direct != nil && !current.carriesConversation() && (direct.HasPeer || !d.selector.hasSFUConversation):
		// Nothing is lost by waiting for the direct leg, so the SFU gets none of the conversation. An SFU leg
		// in an outage can recover without the registry and a valid token, which a new direct leg needs.
		return direct, clock.Never
	case current.isGone():
		return d.chooseSFULeg(), clock.Never
	case planned != current && d.video.isForwarded && current.status.Status == wire.Status_HEALTHY &&
		d.now-d.selector.deferredAt < keyframeTimeout:
		d.selector.deferred = planned
	case planned != current:
		return planned, clock.Never
	}
	return d.chooseFailover()
}

// chooseSFULeg returns the primary leg, unless only the standby answers.
func (d *Device) chooseSFULeg() *leg {
	if standby := d.findLeg(standbyLeg); !d.primary.canCarry(d.now) && standby.canCarry(d.now) {
		return standby
	}
	return d.primary
}

// planSwitch returns the leg that is better than the current one and ready, or the current one. preferred is the direct leg, or nil.
func (d *Device) planSwitch(preferred *leg) *leg {
	current, primary, sfuLeg := d.current, d.primary, d.chooseSFULeg()
	if d.role.ReceivesVideo() {
		if publishing := d.findPublishingLeg(preferred); publishing != nil {
			return publishing
		}
	}
	isLeavingDirect := current.kind == directLeg && preferred == nil && sfuLeg.canCarry(d.now)
	switch {
	case d.role.ReceivesVideo():
		// Without the publisher, the experts must still hear each other.
		if isLeavingDirect {
			return sfuLeg
		}
	case preferred.canCarry(d.now):
		return preferred
	case isLeavingDirect && (!sfuLeg.IsRemoteIdle || d.now-d.selector.directPreferredAt >= joinTimeout):
		return sfuLeg
	case current.kind == standbyLeg && primary.canCarry(d.now):
		if answeredTime := d.now - primary.answeringSince; answeredTime >= rejoinTimeout || answeredTime >= returnDelay && !primary.IsRemoteIdle {
			return primary
		}
	}
	return current
}

// findPublishingLeg returns a leg on which the publisher says that it sends, the current one first, or nil.
// A viewer does not follow it from a direct leg that is still preferred.
func (d *Device) findPublishingLeg(preferred *leg) (found *leg) {
	for _, l := range d.legs {
		isAllowed := d.current != preferred || l == preferred
		if isAllowed && l.isAnswering(d.now) && !l.IsRemoteIdle && found != d.current {
			found = l
		}
	}
	return found
}

// chooseFailover returns the leg to the other SFU if the current one has failed. Otherwise it returns the current leg.
func (d *Device) chooseFailover() (next *leg, dueAt time.Duration) {
	current, other := d.current, d.primary
	if current == other {
		other = d.findLeg(standbyLeg)
	}
	// An SFU that has no viewer pauses the publisher, which would hide the failure.
	if current.kind == directLeg || !other.canCarry(d.now) || other.ReceivedAt < current.ReceivedAt+failureLead ||
		current.IsVideoEnabled && !other.IsVideoEnabled {
		d.selector.suspectedAt = 0
		return current, clock.Never
	}
	if d.selector.suspectedAt < current.ReceivedAt+failureLead {
		d.selector.suspectedAt = 0
	}
	d.selector.suspectedAt = cmp.Or(d.selector.suspectedAt, other.ReceivedAt)
	// After an outage of the device's own link, either SFU may be heard first.
	dueAt = max(d.selector.suspectedAt+confirmationTime, other.answeringSince+silenceTimeout, current.ReceivedAt+pausedFailureSilence)
	if current.IsVideoEnabled && current.IsInterrupted {
		dueAt = max(d.selector.suspectedAt+confirmationTime, other.answeringSince+silenceTimeout, current.ReceivedAt+minFailureSilence)
	}
	if d.now < dueAt {
		return current, dueAt
	}
	current.hasFailed = true
	return other, clock.Never
}
