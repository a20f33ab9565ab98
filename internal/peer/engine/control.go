package engine

import (
	"cmp"
	"time"

	"github.com/galewright/galewright/internal/peer/engine/probe"
	"github.com/galewright/galewright/internal/wire"
)

const (
	// fastProbeInterval applies from the first sign of a stall. Half of it is the
	// mean delay in noticing that a link has returned.
	fastProbeInterval = 100 * time.Millisecond
	// slowProbeInterval replaces it once the session is degraded.
	slowProbeInterval = 250 * time.Millisecond
	// heartbeatInterval is the period of control datagrams on the sending path.
	heartbeatInterval = 300 * time.Millisecond
	// heartbeatSlack is how early a heartbeat may leave together with payload, which
	// saves a wake-up at both peers. It exceeds the gap between frames at 15 a second.
	heartbeatSlack = 70 * time.Millisecond
	// spareProbeInterval lets a spare path survive a 10 s outage within ICE's 15 s expiry.
	spareProbeInterval = 3 * time.Second
	// suspectTimeout is the silence on the sending path that starts fast probing,
	// so that the evidence for a step is ready when the stall is declared.
	suspectTimeout = 450 * time.Millisecond
	// fullSizeInterval limits padded probes to about 30 kbit/s a path.
	fullSizeInterval = 300 * time.Millisecond
	// paddingOverhead is the tag and length of Control.Padding.
	paddingOverhead = 3
)

// DatagramReceived handles a datagram from the other peer. Malformed ones are dropped.
func (e *Engine) DatagramReceived(now time.Duration, id wire.PathID, datagram []byte) {
	e.now = now
	kind, epoch, body, err := wire.ParseDatagram(datagram)
	if err != nil {
		return
	}
	if kind != wire.KindControl {
		if e.acceptPayload(id, epoch) {
			_ = e.plane.DatagramReceived(now, id, kind, body)
		}
		return
	}
	var control wire.Control
	if p := e.paths.findOpen(id); p != nil && control.UnmarshalVT(body) == nil && control.Probe != nil {
		e.controlReceived(p, epoch, &control)
	}
}

func (e *Engine) controlReceived(p *path, epoch wire.Epoch, control *wire.Control) {
	fullSize := len(control.Padding) > 0
	sample := e.probeReceived(&p.Tracker, control.Probe, fullSize)
	if !sample.InOrder {
		return
	}
	p.Record(e.now)
	if sample.Answer && p == e.paths.sending {
		e.plane.ProbeAnswered(e.now, p.getID())
	}
	if control.Probe.ReplyRequested {
		p.replyDue, p.fullSizeDue = true, p.fullSizeDue || fullSize
	}
	e.authority.remoteGrantVersion = max(e.authority.remoteGrantVersion, control.GrantVersion)
	e.grantReceived(control.Grant)
	if control.Heartbeat == nil || !e.acceptEpoch(epoch) {
		return
	}
	if sample.Answer && p.InUse {
		e.recovery.monitor.HeartbeatAcknowledged(e.now)
	}
	// Heartbeats cross every path in use. A relay that answers first must not displace the direct path.
	if sample.Answer && p == e.paths.sending {
		e.recovery.heartbeatPath = p.getID()
	}
	if control.Heartbeat.Intent != nil {
		e.intents.RemoteIntentReceived(control.Heartbeat.Intent)
		e.applyIntents()
	}
	e.videoReported(control.Heartbeat, e.video.delay.MeasureDelay(e.now, sample.SentAt))
}

func (e *Engine) readWallTimeMs() uint32 { return uint32(e.config.ReadWallClock().UnixMilli()) }

func (e *Engine) buildProbe(tracker *probe.Tracker, replyRequested bool) *wire.Probe {
	message := tracker.BuildProbe(e.now, replyRequested)
	message.WallTimeMs = e.readWallTimeMs()
	return message
}

// probeReceived passes message to the tracker of its route, and narrows the clock offset by it.
func (e *Engine) probeReceived(tracker *probe.Tracker, message *wire.Probe, fullSize bool) probe.Sample {
	sample := tracker.ProbeReceived(e.now, message, fullSize)
	if !sample.InOrder {
		return sample
	}
	wallClockDelay := time.Duration(int32(e.readWallTimeMs()-message.WallTimeMs)) * time.Millisecond
	e.video.delay.WallClocksCompared(e.now, sample.SentAt, wallClockDelay)
	if sample.Answer {
		e.video.delay.RoundTripMeasured(e.now, sample.SentAt, tracker.RoundTrip, cmp.Or(e.paths.roundTrip, tracker.MinRoundTrip))
	} else {
		e.video.delay.RecordArrival(e.now, sample.SentAt)
	}
	return sample
}

// requestControls sends a control datagram on every path at the next Advance.
func (e *Engine) requestControls() {
	for _, p := range e.paths.all {
		p.controlDue = true
	}
}

// requestHeartbeat does the same on the sending path only.
func (e *Engine) requestHeartbeat() {
	if p := e.paths.sending; p != nil {
		p.controlDue = true
	}
}

func (e *Engine) isSendingPathSuspect() bool {
	p := e.paths.sending
	return p == nil || e.isDue(p.LastAt+suspectTimeout)
}

func (e *Engine) sendControls() {
	searching := e.recovery.stall != wire.Reason_NO_REASON || e.isSendingPathSuspect() ||
		e.authority.newest.Outcome == wire.Outcome_OPEN
	for _, p := range e.paths.all {
		if !p.connected {
			continue
		}
		testsSize := e.isTestingFullSize(p)
		interval := e.getControlInterval(p, searching || testsSize)
		if interval == heartbeatInterval && e.payloadSentAt == e.now {
			interval -= heartbeatSlack
		}
		if p.controlDue || e.isDue(p.controlSentAt+interval) {
			fullSize := (testsSize || p.fullSizeDue) && e.now-p.fullSizeSentAt >= fullSizeInterval
			// Asking for a reply to a padded reply would keep both peers padding.
			e.sendControl(p, testsSize || searching && !fullSize, fullSize)
			e.wakeAt(e.now + e.getControlInterval(p, searching || testsSize))
		}
	}
}

func (e *Engine) getControlInterval(p *path, searching bool) time.Duration {
	switch {
	case (searching || p.replyDue) && e.published.status.Status == wire.Status_DEGRADED:
		return slowProbeInterval
	case searching || p.replyDue:
		return fastProbeInterval
	case p == e.paths.sending:
		return heartbeatInterval
	default:
		return spareProbeInterval
	}
}

// isTestingFullSize is true for a candidate path under verification, and for
// every path while a stall persists although small probes pass.
func (e *Engine) isTestingFullSize(p *path) bool {
	if p.getID() == e.spares.candidate {
		return true
	}
	stall, sending := e.recovery.stall, e.paths.sending
	return e.config.Role == wire.Role_EXPERT && (stall == wire.Reason_VIDEO_STALLED || stall == wire.Reason_FILE_STALLED) &&
		sending != nil && sending.IsWorking(e.now) && e.now-sending.FirstAt > e.getRoundTrip()+suspectTimeout
}

func (e *Engine) sendControl(p *path, replyRequested, fullSize bool) {
	newest := e.authority.newest
	control := wire.Control{Probe: e.buildProbe(&p.Tracker, replyRequested), GrantVersion: newest.Version}
	if newest.Version > e.authority.remoteGrantVersion && !e.config.Tuning.DisablePathGrants {
		control.Grant = newest
	}
	if p.InUse {
		control.Heartbeat = e.buildHeartbeat()
		conditions := e.plane.GetConditions()
		conditions.RoundTrip = cmp.Or(p.MinRoundTrip, conditions.RoundTrip, e.getRoundTrip())
		conditions.QueueDelay = p.RoundTrip - p.MinRoundTrip
		e.output.SetConditions(p.getID(), conditions)
	}
	e.output.SendDatagrams(p.getID(), []wire.Datagram{{Bytes: encodeControl(e.getEpoch(), &control, fullSize)}})
	p.controlSentAt, p.controlDue, p.replyDue = e.now, false, false
	if fullSize {
		p.fullSizeSentAt, p.fullSizeDue = e.now, false
	}
}

func encodeControl(epoch wire.Epoch, control *wire.Control, fullSize bool) []byte {
	var buffer [16]byte
	header := wire.AppendDatagramHeader(buffer[:0], wire.KindControl, epoch)
	limit := wire.MaxDatagramSize - len(header) - paddingOverhead
	if control.SizeVT() >= limit && control.Heartbeat != nil {
		// An intent that lists over a hundred transfers travels through the registry alone.
		control.Heartbeat.Intent = nil
	}
	if fullSize {
		control.Padding = make([]byte, max(limit-control.SizeVT(), 1))
	}
	datagram := make([]byte, len(header)+control.SizeVT())
	copy(datagram, header)
	// Marshaling fails only if the buffer is too small.
	_, _ = control.MarshalToSizedBufferVT(datagram)
	return datagram
}
