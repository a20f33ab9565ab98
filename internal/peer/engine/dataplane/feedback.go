package dataplane

import (
	"slices"
	"time"

	"github.com/galewright/galewright/internal/peer/engine/dataplane/packet"
	"github.com/galewright/galewright/internal/peer/engine/dataplane/route"
	"github.com/galewright/galewright/internal/peer/engine/transfer"
)

// feedbackState decides what accompanies payload or travels alone: controls, reports and the status.
type feedbackState struct {
	isControlDue bool
	// isEpochShared is false from a change of the epoch until a packet of the other peer has it too.
	isEpochShared  bool
	epochChangedAt time.Duration
	// probedRoutes lists the routes on which a probe awaits its answer.
	probedRoutes []*route.Route
	// needsStatus is true once the other peer has sent video or files.
	needsStatus          bool
	sentStatus           packet.Status
	receivedStatusNumber uint64
	statusReceivedAt     time.Duration
	// These fields keep their memory between calls.
	reporters     []*route.Arrivals
	body, records []byte
}

// sendProbes sends the due probes and the answers to those of the other peer. Both carry a
// control, so that the first packet after an outage brings the newest epoch.
func (p *Plane) sendProbes() {
	p.routes.StartProbes(p.now)
	for _, via := range p.routes.GetRoutes() {
		isDue, needsCheck := p.routes.TakeProbe(p.now, via)
		if needsCheck {
			p.writer.ensureTransmission(via.Key).Check = true
		}
		if isDue {
			p.writePacket(via, packet.Probe, p.buildFeedback(via, route.AllReports, true))
		} else if slices.Contains(p.feedback.probedRoutes, via) {
			p.writePacket(via, packet.Unreported, p.buildFeedback(via, route.AllReports, true))
		}
	}
	p.feedback.probedRoutes = p.feedback.probedRoutes[:0]
}

// attachFeedback adds the waiting feedback of via to content, or sends it ahead if it does not fit.
func (p *Plane) attachFeedback(via *route.Route, content *packetContent) {
	hasControl := !p.feedback.isEpochShared || p.feedback.isControlDue && via == p.routes.GetBest()
	ahead := p.buildFeedback(via, route.PendingReports, hasControl)
	if size := len(ahead.control) + len(ahead.feedback); content.getMaxSize()+size <= via.GetMaxSize() {
		content.control, content.feedback = ahead.control, ahead.feedback
	} else if size > 0 {
		p.writePacket(via, packet.Unreported, ahead)
	}
}

// sendDueFeedback sends what no other packet has taken along.
func (p *Plane) sendDueFeedback() {
	// The sender of files may be waiting for a window that has opened.
	isWindowDue := p.feedback.sentStatus.Number > 0 &&
		p.transfers.Receiver.GetWindow() > 2*p.feedback.sentStatus.FileWindow
	if best := p.routes.GetBest(); best != nil && (p.isControlDue(best) || isWindowDue && !best.IsSilent()) {
		scope := route.PendingReports
		if isWindowDue {
			scope = route.AllReports
		}
		p.writePacket(best, packet.ReportLater, p.buildFeedback(best, scope, p.feedback.isControlDue))
	}
	for _, via := range p.routes.GetRoutes() {
		if p.hasReports(via, route.DueReports) {
			p.writePacket(via, packet.Unreported, p.buildFeedback(via, route.PendingReports, false))
		}
	}
}

// isControlDue reports whether a control must leave on best now. On a narrow route it waits for a pending report.
func (p *Plane) isControlDue(best *route.Route) bool {
	return p.feedback.isControlDue && !best.IsSilent() &&
		(!best.IsNarrow(p.now) || !p.hasReports(best, route.PendingReports) || p.hasReports(best, route.DueReports))
}

func (p *Plane) hasReports(via *route.Route, scope route.ReportScope) bool {
	p.feedback.reporters = p.routes.AppendReporters(p.feedback.reporters[:0], p.now, via, scope)
	return len(p.feedback.reporters) > 0
}

// buildFeedback returns a packet with the reports of scope, which is valid until
// the next call. What exceeds the route's MTU is sent at once.
func (p *Plane) buildFeedback(via *route.Route, scope route.ReportScope, hasControl bool) packetContent {
	state := &p.feedback
	content := packetContent{feedback: state.records[:0]}
	if hasControl {
		content.control = p.config.BuildControl(p.now)
		state.isControlDue = state.isControlDue && via != p.routes.GetBest()
	}
	addRecord := func(kind packet.Kind, body []byte) {
		state.body = body
		previous := content
		content.feedback = packet.AppendRecord(content.feedback, kind, body)
		if content.getMaxSize() > via.GetBaseSize() && len(previous.control)+len(previous.feedback) > 0 {
			p.writePacket(via, packet.Unreported, previous)
			content = packetContent{feedback: packet.AppendRecord(content.feedback[:0], kind, body)}
		}
	}
	state.reporters = p.routes.AppendReporters(state.reporters[:0], p.now, via, scope)
	if state.needsStatus && (len(state.reporters) > 0 || scope == route.AllReports) {
		addRecord(packet.KindStatus, p.buildStatus().AppendTo(state.body[:0]))
	}
	if isForced := scope == route.AllReports; isForced || len(state.reporters) > 0 {
		if status, isDue := p.takeSpeechStatus(isForced); isDue {
			addRecord(packet.KindSpeechStatus, status.AppendTo(state.body[:0]))
		}
	}
	for _, arrivals := range state.reporters {
		addRecord(packet.KindReport, p.routes.AppendReport(state.body[:0], p.now, via, arrivals))
	}
	state.records = content.feedback
	return content
}

func (p *Plane) buildStatus() packet.Status {
	status := &p.feedback.sentStatus
	status.Number++
	p.tracks.fillStatus(status)
	status.FileWindow, status.WaitReason = p.transfers.Receiver.GetWindow(), p.transfers.Receiver.GetWaitReason()
	return *status
}

func (p *Plane) handleStatus(body []byte) error {
	status, err := packet.ParseStatus(body)
	if err != nil ||
		status.Number <= p.feedback.receivedStatusNumber && p.now-p.feedback.statusReceivedAt < route.OrderTimeout {
		return err
	}
	p.feedback.receivedStatusNumber, p.feedback.statusReceivedAt = status.Number, p.now
	p.tracks.handleStatus(p.now, &status)
	p.transfers.Sender.SetWindow(min(status.FileWindow, transfer.MaxWindowSize))
	p.transfers.Sender.SetReceiverWaitReason(status.WaitReason)
	return nil
}

// handleSharedEpoch follows the other peer's first packet under the current epoch. If that peer
// has adopted the epoch first, it rejects what is in flight, so that is sent again at once.
func (p *Plane) handleSharedEpoch(via *route.Route) {
	p.feedback.isEpochShared = true
	p.routes.Rank(p.now)
	if p.now-p.feedback.epochChangedAt < via.Estimator.GetRoundTrip()/2 || via.IsOverdue() {
		p.routes.MarkPayloadsLost(route.Urgent)
	}
}
