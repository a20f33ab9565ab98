// Package route holds what a peer knows about each of its routes: what is in flight, what has arrived,
// the rate, the MTU and when to probe. Its Table ranks the routes by predicted arrival time and cost.
package route

import (
	"time"

	"github.com/galewright/galewright/internal/peer/engine/bandwidth"
	"github.com/galewright/galewright/internal/peer/engine/dataplane/packet"
	"github.com/galewright/galewright/internal/peer/transport"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/wire"
)

const (
	// overdueTimeout is how late a report may be. It allows for jitter and for one lost report at 15 frames a second.
	overdueTimeout = jitterTime + 70*time.Millisecond
	jitterTime     = 75 * time.Millisecond
	// minStallTimeout is how late a report must show the packets of a steady link to be.
	minStallTimeout = 50 * time.Millisecond
	// SilenceTimeout is the time without a due report after which a route carries only probes.
	// Until then, only the direction of the reports may have failed.
	SilenceTimeout = 1500 * time.Millisecond
	// idleTimeout is the time without payload after which a route's estimate is outdated.
	idleTimeout = 4 * time.Second
	// maxInheritedLoss is the loss ratio above which the other routes of an uplink are worth a try.
	maxInheritedLoss    = 0.25
	negligibleLossRatio = 1e-4
	// restartShare is the part of an outdated estimate that is kept, because the sessions of a site resume together.
	restartShare = 0.4
)

// Key identifies a route at this peer.
type Key struct {
	Path  wire.PathID
	Route transport.RouteID
}

// Route is the sending state of one route. Sizes and rates include all headers and elided bytes.
type Route struct {
	Key       Key
	Estimator *bandwidth.Estimator
	pacer     pacer
	info      transport.Route
	path      *wire.Path
	uplink    *uplink
	// remoteCost and remoteUplinkIndex are those of the other peer's uplink, once it has sent a packet.
	remoteCost        wire.UplinkCost
	remoteUplinkIndex uint8
	history           sendHistory
	reports           reportFilter
	mtu               mtuSearch
	fade              fadeMemory
	speechDrain       speechDrain
	meanLoss          lossMean

	// openedAt is when the transport announced the route.
	openedAt time.Duration
	// heardAt is the arrival of the newest packet, and answeredAt of the newest report that showed progress.
	heardAt, answeredAt time.Duration
	// sentAt is the departure of the newest packet with a sequence number, probedAt that of
	// the newest probe, and payloadSentAt that of the newest payload. Each is 0 before the first.
	sentAt, probedAt, payloadSentAt time.Duration
	// progressAt is answeredAt less the time for which the other peer had held the arrival.
	// peerProbedAt is the arrival of the other peer's newest probe with Header.IsSearching.
	progressAt, peerProbedAt time.Duration
	// arrivedAt is the newest reported arrival, on the other peer's clock.
	arrivedAt time.Duration
	// lateReportAt is the arrival of the newest report that had queued for outageTimeout.
	lateReportAt time.Duration
	// heldAt is the arrival of the newest report that showed such a queue in either direction, unless TCP caused it.
	heldAt time.Duration
	// narrowAt is the arrival of the newest report that showed the route to be slow and full.
	narrowAt time.Duration
	// slowAt is the same for the higher throttledRate, unless other flows take most of a faster link.
	slowAt time.Duration
	// reinjectedAt is when a better route last took over the payload in flight.
	reinjectedAt time.Duration
	// activeSince is the departure of the first payload after the route was last idle.
	activeSince time.Duration
	// resumedAt is when a packet of the other peer ended the newest outage.
	resumedAt time.Duration
	// failoverUntil is when a long route that has replaced a failed uplink can first report on its payload.
	failoverUntil time.Duration
	// Packets that left before measuredSince may have waited for blind keyframes, and show nothing about the capacity.
	measuredSince time.Duration
	// The route carries audio or video until mediaUntil, and likewise messages, speech and files.
	mediaUntil, messagesUntil time.Duration
	speechUntil, filesUntil   time.Duration
	// bulkUntil is the same for video and files together.
	bulkUntil time.Duration
	// isStalled is true if the newest report proves that the packets in flight are late, and not only their reports.
	isIdle, isStalled        bool
	minRoundTrip             time.Duration
	sentBytes, receivedBytes uint64
	delivery                 deliveryRecord

	// Table.Rank sets these fields. lateness is the time since a report became due, delay the
	// predicted wait of a packet, and score the predicted arrival time of a frame plus the route's cost.
	lateness, delay, score time.Duration
	// pausedAt is the newest ranking at which lateness had reached outageTimeout.
	pausedAt time.Duration
	// isProven is true if the route was heard recently, and after the newest failure of a best route.
	isProven           bool
	isSilent           bool
	mayLackOnlyReports bool
}

// GetCost returns the higher cost of the route's two uplinks.
func (r *Route) GetCost() wire.UplinkCost { return max(r.uplink.rankedCost, r.remoteCost) }

// GetUplink returns the name of the local interface.
func (r *Route) GetUplink() string { return r.uplink.name }

// GetMaxSize returns the size of the largest datagram that the route is known or assumed to carry.
func (r *Route) GetMaxSize() int { return r.mtu.size }

// GetPayloadShare returns the part of a full packet that is not headers.
func (r *Route) GetPayloadShare() float64 {
	return float64(r.mtu.size-packet.MaxHeaderSize) / float64(r.mtu.size+r.info.Overhead)
}

// GetLossRatio returns the recent share of lost packets. A route that has carried few has that of its uplink.
func (r *Route) GetLossRatio() float64 {
	return r.Estimator.GetLossRatio(min(r.uplink.loss.GetRatio(0), maxInheritedLoss))
}

// MayLosePackets reports whether the route has lost packets, or has not been in use for long enough to tell.
func (r *Route) MayLosePackets() bool {
	if r.IsStream() {
		return r.Estimator.GetLossRatio(0) > negligibleLossRatio
	}
	return r.GetLossRatio() > negligibleLossRatio || r.isIdle || r.history.arrivedSentAt < r.activeSince+outageTimeout
}

// GetDelays returns the least round trip ever measured, and the present delay above it.
func (r *Route) GetDelays() (roundTrip, queueDelay time.Duration) {
	recent := r.Estimator.GetRoundTrip()
	roundTrip = min(r.minRoundTrip, recent)
	return roundTrip, recent - roundTrip + r.Estimator.GetStandingQueue()
}

// IsOverdue reports whether a report was overdue at the last ranking.
func (r *Route) IsOverdue() bool { return r.lateness >= overdueTimeout }

// IsSilent reports whether the route had stopped answering at the last ranking.
func (r *Route) IsSilent() bool { return r.isSilent }

// IsConfirmed reports whether the route answers, and has answered since its last outage.
func (r *Route) IsConfirmed() bool {
	return !r.IsOverdue() && r.history.arrivedSentAt >= max(r.resumedAt, 1)
}

// BuildHeader returns the header of the route's next packet. A route that carries only
// reports still asks for one from time to time, so that its failure is noticed.
func (r *Route) BuildHeader(now time.Duration, mode packet.Mode) packet.Header {
	if mode == packet.Unreported && now-max(r.sentAt, r.answeredAt) > SilenceTimeout {
		mode = packet.ReportLater
	}
	return packet.Header{
		Mode:        mode,
		Cost:        r.uplink.rankedCost,
		UplinkIndex: r.uplink.index,
		Route:       uint32(r.Key.Route),
		Sequence:    r.history.packets.GetEnd(),
	}
}

// AddSentPacket records a datagram of size bytes with a header from BuildHeader.
func (r *Route) AddSentPacket(now time.Duration, mode packet.Mode, size int, payload Payload) {
	size += r.info.Overhead
	r.sentBytes += uint64(size)
	if payload.Kind == packet.KindPadding || payload.Kind == 0 && r.isSpare() {
		r.uplink.budget.spendSize(now, size)
	}
	if mode == packet.Unreported {
		if !r.isIdle {
			r.history.addUnreported(size)
			r.pacer.addPacket(0, size)
		}
		return
	}
	r.sentAt = now
	r.history.addPacket(now, size, payload)
	if payload.Kind != 0 {
		if r.isIdle {
			r.activeSince = now
		}
		r.payloadSentAt, r.isIdle = now, false
	}
	switch payload.Kind {
	case packet.KindMessage:
		// The short queue and small bursts that messages get cost the video of a fading link 3% of its rate.
		if !payload.IsReceipt {
			r.messagesUntil = now + idleTimeout
		}
	case packet.KindAudio, packet.KindSpeech:
		r.mediaUntil, r.speechUntil = now+idleTimeout, now+idleTimeout
	case packet.KindFragment, packet.KindStreamFragment:
		r.mediaUntil, r.bulkUntil = now+idleTimeout, now+idleTimeout
	case packet.KindSegment:
		r.filesUntil, r.bulkUntil = now+idleTimeout, now+idleTimeout
	default:
	}
	r.pacer.addPacket(payload.Kind, size)
}

// TakeMTUProbes returns the sizes of the padded datagrams that are due.
func (r *Route) TakeMTUProbes(now time.Duration) []int {
	if r.isIdle && !r.mtu.isBlocked || r.IsOverdue() || now < r.uplink.budget.getFreeTime() {
		return nil
	}
	return r.mtu.takeProbes(now)
}

// getReportDueTime returns when the next report should arrive, or clock.Never.
func (r *Route) getReportDueTime() time.Duration {
	if r.history.inFlightSize == 0 {
		return clock.Never
	}
	roundTrip := r.Estimator.GetRoundTrip() + r.Estimator.GetStandingQueue()
	dueAt := max(r.history.inFlightSince+roundTrip, r.progressAt) + r.Estimator.GetPacketTime()
	if r.isStalled {
		return dueAt - overdueTimeout + r.getStallTimeout()
	}
	return dueAt
}

// getStallTimeout replaces overdueTimeout when a report proves that the packets are late.
func (r *Route) getStallTimeout() time.Duration {
	if r.Estimator.IsIntermittent() {
		return jitterTime
	}
	return minStallTimeout
}

func (r *Route) handleReport(now time.Duration, report *packet.Report, via *Route, demand bandwidth.Demand, sleep *sleepMonitor) {
	if r.refutesOutage(report) {
		r.history.restoreFlight()
	}
	hasQueue := r.Estimator.GetStandingQueue() >= overdueTimeout
	summary := r.history.applyReport(report, &r.mtu, hasQueue)
	isRoundTrip := via == r && !sleep.hasSleptSince(now, r.history.arrivedSentAt)
	if summary.PacketCount > summary.LostCount {
		r.answeredAt = now
	}
	if count := len(summary.Samples); count > 0 {
		r.arrivedAt = summary.Samples[count-1].ArrivedAt
		r.progressAt = now - (report.SentAt - r.arrivedAt)
		if via.uplink != r.uplink && !r.isIdle {
			r.progressAt = min(r.progressAt, r.Estimator.GetPassedTime(r.arrivedAt)+r.Estimator.GetRoundTrip())
		}
	}
	summary.IsRoundTrip, summary.PrecedesPayload = isRoundTrip, r.history.arrivedSentAt < max(r.activeSince, r.measuredSince)
	summary.Demand = demand
	r.uplink.arrivals.addSamples(now, summary.Samples)
	r.Estimator.HandleReport(now, summary)
	r.delivery.addReport(summary, r.history.arrivedEnd)
	r.observeFade(now)
	r.uplink.trial.overtaking.addSamples(summary.Samples, r.IsStream())
	r.meanLoss.addRatio(now, r.GetLossRatio())
	// The delay of a report is unknown until an arrival time has related the two clocks.
	if r.getReportDelay(now, report) >= outageTimeout && r.arrivedAt != 0 {
		r.lateReportAt = now
	}
	if len(summary.Samples) > 0 {
		r.trackNarrowLink(now)
	}
	if isRoundTrip && !r.IsStream() && (r.lateReportAt == now || r.Estimator.GetStandingQueue() >= outageTimeout) {
		r.heldAt = now
	}
	r.isStalled = !r.isIdle && summary.InFlightSize > 0 && r.provesStall(now, report, via, summary.InFlightSince)
	if !r.IsStream() {
		r.uplink.loss.AddCounts(now, summary.PacketCount, summary.LostCount)
	}
	if isRoundTrip && len(summary.Samples) > 0 {
		r.minRoundTrip = min(r.minRoundTrip, r.Estimator.GetRoundTrip())
	}
	if r.payloadSentAt == 0 || r.mtu.isBlocked && !hasQueue {
		r.Estimator.Restart(0)
	} else if r.isIdle {
		r.Estimator.Restart(1)
	}
}

// GetBaseSize returns the size of the largest datagram that passes any MTU.
func (r *Route) GetBaseSize() int { return r.mtu.baseSize }

// GetSentBytes returns the size of all packets sent.
func (r *Route) GetSentBytes() uint64 { return r.sentBytes }

// IsStream reports whether TCP repairs the losses on this peer's uplink.
func (r *Route) IsStream() bool {
	return r.info.Protocol == transport.TCP || r.info.Protocol == transport.TLS
}

// provesStall reports whether report, which arrived on via, should have described the packets sent from inFlightSince on.
func (r *Route) provesStall(now time.Duration, report *packet.Report, via *Route, inFlightSince time.Duration) bool {
	if via.uplink != r.uplink && now-r.heardAt >= overdueTimeout && !r.Estimator.IsIntermittent() {
		// The reports that the route itself should have brought are missing too.
		return true
	}
	stallTime := min(r.Estimator.GetPassedTime(report.SentAt)-inFlightSince, report.SentAt-r.arrivedAt)
	return stallTime >= r.getStallTimeout()+r.Estimator.GetPacketTime()
}
