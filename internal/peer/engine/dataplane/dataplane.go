// Package dataplane moves control, audio, messages, video and files between the peers, over every route
// that they have. It has no I/O, goroutines or clock: events and time go in, and datagrams, media,
// disk operations and progress come out. docs/data-plane.md explains the design.
package dataplane

import (
	"cmp"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/peer/engine/dataplane/packet"
	"github.com/galewright/galewright/internal/peer/engine/dataplane/route"
	"github.com/galewright/galewright/internal/peer/engine/dataplane/video"
	"github.com/galewright/galewright/internal/peer/engine/message"
	"github.com/galewright/galewright/internal/peer/engine/transfer"
	"github.com/galewright/galewright/internal/peer/transport"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/wire"
)

// Plane is the data plane of one peer. After any sequence of events, and at
// the deadline, the caller calls Poll, then TakeChanges, then GetDeadline.
type Plane struct {
	config Config
	// now is the time of the newest event.
	now   time.Duration
	epoch wire.Epoch
	// remoteFeatures is empty until the other peer's instance has announced its set.
	remoteFeatures wire.Features

	routes    *route.Table
	transfers *transfer.Manager
	messages  message.Multiplexer
	tracks    trackSet
	// legSequence is that of the frames of a device. An SFU keeps their own.
	legSequence uint8
	blind       blindState
	speech      speechStreams

	feedback feedbackState
	writer   packetWriter
	// received collects the media of the next Output, and returned holds those of the last.
	received, returned Output
	// report keeps its memory between packets.
	report packet.Report

	meteredFilesAllowed, isPayloadStopped bool
	recordingUplinks                      RecordingUplinks
	legFiles                              legFiles
	// nextBurstAt is when waiting payload may leave, as of the last Poll.
	nextBurstAt, nextQueryAt time.Duration
	// priorityRate measures what the best route carries before video: speech, messages and feedback.
	sendGoodput, receiveGoodput, priorityRate rateMeter
}

// New returns a Plane without an epoch or a route.
func New(config Config) *Plane {
	p := &Plane{config: config, transfers: transfer.NewManager(config.Role, config.StoreID), nextBurstAt: clock.Never}
	p.routes = route.NewTable(route.Config{
		Role: config.Role, Resolve: p.resolvePayload, DisableStandbys: config.DisableStandbyRepair,
		MinVideoRate: float64(config.MinVideoBitrate), GetPossibleSleep: config.GetPossibleSleep,
	})
	p.OpenSendTrack(0, TrackLimits{config.MinVideoBitrate, config.MaxVideoBitrate, config.AllowThumbnail, config.PreferSharpness}).SetEnabled(true)
	p.OpenReceiveTrack(0)
	return p
}

// SetPaths replaces the open paths, which must not be modified afterwards. It drops the routes of all others.
func (p *Plane) SetPaths(now time.Duration, paths []*wire.Path) {
	p.now = now
	p.routes.SetPaths(paths)
}

// HandleRouteOpen adds a route of an open path.
func (p *Plane) HandleRouteOpen(now time.Duration, path wire.PathID, opened transport.Route) {
	p.now = now
	p.routes.AddRoute(now, path, opened)
}

// HandleRouteCheck handles a round trip that the transport has completed on an open route.
func (p *Plane) HandleRouteCheck(now time.Duration, key RouteKey) {
	p.now = now
	p.routes.HandleRouteCheck(now, key)
}

// HandleRouteClose drops a route. What it had in flight is sent again.
func (p *Plane) HandleRouteClose(now time.Duration, key RouteKey) {
	p.now = now
	p.routes.RemoveRoute(key)
}

// SetUplinkCost overrides the cost that the transport reports for an uplink.
func (p *Plane) SetUplinkCost(now time.Duration, uplink string, cost wire.UplinkCost) {
	p.now = now
	p.routes.SetUplinkCost(uplink, cost)
}

// SetPreferredBackup lets one backup precede the others, until its cost is next set.
func (p *Plane) SetPreferredBackup(uplink string) { p.routes.SetPreferredBackup(uplink) }

// SetEpoch adopts an epoch under which this instance is admitted, if it is newer.
// Until the first call, only probes and reports are sent.
func (p *Plane) SetEpoch(now time.Duration, epoch wire.Epoch) {
	if epoch <= p.epoch {
		return
	}
	p.now, p.nextQueryAt = now, now
	p.epoch = epoch
	p.feedback.isEpochShared = false
	p.feedback.epochChangedAt = now
	p.routes.MarkPayloadsLost(route.Segments)
	if best := p.routes.GetBest(); best != nil && (best.IsFailingOver(now) || best.HasLateReports(now) && p.routes.IsFading(now)) {
		// The other peer has waited for this one only as long as the link took before it failed or paused, and rejects what is in flight.
		p.routes.MarkPayloadsLost(route.Urgent)
	}
	p.transfers.SetEpoch(epoch)
	p.messages.HandleNewEpoch()
}

// HandlePeerRestart reports that the other peer is a new instance. SetEpoch follows.
func (p *Plane) HandlePeerRestart(now time.Duration) {
	p.now = now
	p.remoteFeatures = 0
	if p.legFiles.hasOtherLegs {
		p.routes.KeepUplinkRates()
	}
	p.routes.MarkPayloadsLost(route.AllPayloads)
	p.messages.HandlePeerRestart()
	p.transfers.DiscardProvisionalTransfers()
	// Before the first epoch, it is this instance that is new. Its speech is meant for the present listener.
	if p.epoch != 0 {
		p.speech = speechStreams{sender: p.speech.sender.Restart()}
		p.speech.receiver.ExpectNewSender()
	}
	for _, track := range p.tracks.sent {
		track.planner.Restart()
		track.thumbnail = thumbnailSender{}
	}
	for _, track := range p.tracks.received {
		*track = ReceiveTrack{index: track.index}
	}
	p.received.Frames = nil
	p.feedback.receivedStatusNumber = 0
}

// SetRemoteFeatures records the features of the other peer's newest control.
func (p *Plane) SetRemoteFeatures(features wire.Features) {
	p.remoteFeatures = features
	p.speech.setFeatures(features)
	p.messages.SetReceiptSupport(features.Has(wire.FeatureMessageReceipts))
}

// GetRemoteFeatures returns the features that the other peer's instance has announced.
func (p *Plane) GetRemoteFeatures() wire.Features { return p.remoteFeatures }

// Rejoin follows SetEpoch for an epoch that restarts the video at both peers.
// It forgets every number that the other peer has sent about the video.
func (p *Plane) Rejoin(now time.Duration) {
	p.RestartVideo(now)
	for _, track := range p.tracks.received {
		track.main, track.thumbnail = video.Receiver{}, video.Receiver{}
	}
	p.feedback.receivedStatusNumber = 0
}

// StopPayloads leaves only controls, probes and reports to be sent, for good.
func (p *Plane) StopPayloads() { p.isPayloadStopped = true }

// RequestControl makes the next Poll send a control on the best route.
func (p *Plane) RequestControl() { p.feedback.isControlDue = true }

// SendMessage queues an application message. Its errors are those of message.Stream.Send.
func (p *Plane) SendMessage(now time.Duration, sent wire.Message) error {
	p.now = now
	return p.messages.Application.Send(sent)
}

// MarkMessageConsumed calls [message.Stream.MarkConsumed].
func (p *Plane) MarkMessageConsumed() { p.messages.Application.MarkConsumed() }

// SendTunnelFrame queues a frame of a signaling tunnel.
func (p *Plane) SendTunnelFrame(frame []byte) { p.messages.SendFrame(frame) }

// HasTunnelBacklog reports whether the other peer has yet to confirm a frame of SendTunnelFrame.
func (p *Plane) HasTunnelBacklog() bool { return p.messages.HasFrameBacklog() }

// TakeTunnelFrames returns the frames of signaling tunnels that have arrived since the last call.
func (p *Plane) TakeTunnelFrames() [][]byte { return p.messages.TakeFrames() }

// Poll returns the work that is due.
func (p *Plane) Poll(now time.Duration) Output {
	p.rankRoutes(now)
	p.writer.reset()
	output := p.received
	p.received = Output{Frames: p.returned.Frames[:0], Audio: p.returned.Audio[:0]}
	p.returned = output
	output.Messages = p.messages.Application.TakeMessages()
	p.messages.Poll(now)

	p.sendProbes()
	p.sendPayloads()
	output.Operations, output.Progress = p.transfers.Poll(now, p.getFileRate())
	if p.canSend() {
		if now >= p.getQueryTime() {
			p.sendQuery(p.routes.GetBest())
		}
		p.sendInventories(p.routes.GetBest())
	}
	if p.routes.GetDeadline(now) < now {
		// What was just sent has made a probe due.
		p.sendProbes()
	}
	p.sendDueFeedback()
	output.Transmissions, output.StreamRequests = p.writer.transmissions, p.routes.TakeStreamRequests()
	return output
}

// GetDeadline returns when Poll is next needed; false if only an event can create work.
func (p *Plane) GetDeadline() (time.Duration, bool) {
	deadline := min(p.transfers.GetDeadline(), p.nextBurstAt, p.getQueryTime(), p.routes.GetDeadline(p.now))
	return deadline, deadline != clock.Never
}

// GetDelivery summarizes what the routes deliver, as ranked by the last Poll. It changes nothing.
func (p *Plane) GetDelivery(now time.Duration) Delivery {
	delivery := Delivery{BelowMinBitrate: p.tracks.getMain().IsBelowMinBitrate(now)}
	delivery.ReceivedAt, delivery.AnsweredAt, delivery.ReachedAt = p.routes.GetTimes()
	delivery.IsFading, delivery.IsInterrupted = p.routes.IsFading(now), p.routes.IsInterrupted(now)
	if best := p.routes.GetBest(); best != nil {
		delivery.Route, delivery.Uplink = best.Key, best.GetUplink()
		delivery.RoundTrip, delivery.QueueDelay = best.GetDelays()
		delivery.IsNarrow, delivery.IsScarce = best.IsNarrow(now) || best.HasNarrowReturn(now), p.routes.IsScarce(now)
		delivery.IsInDeepFade = delivery.IsFading && p.isInDeepFade(best)
		delivery.ReturnQueueDelay = best.Estimator.GetReturnQueue()
	}
	return delivery
}

// GetAnsweredAt returns the time of the newest acknowledgement of any route of path, or 0.
func (p *Plane) GetAnsweredAt(path wire.PathID) time.Duration { return p.routes.GetAnsweredAt(path) }

// GetLateness returns for how long every route of path has owed a report, or false if path has no route.
func (p *Plane) GetLateness(path wire.PathID) (time.Duration, bool) {
	return p.routes.GetLateness(path)
}

// IsPeerUnheard reports whether all routes have been probed since the other peer was last heard.
func (p *Plane) IsPeerUnheard() bool { return p.routes.IsPeerUnheard() }

// AuditRelays returns a relay path that has just proved lossy or slow beside the other paths, or 0. Call it after each Poll.
func (p *Plane) AuditRelays(now time.Duration) wire.PathID { return p.routes.AuditRelays(now) }

// GetStatistics returns the current rates and totals, and the routes as ranked by the last Poll. It changes nothing.
func (p *Plane) GetStatistics(now time.Duration) Statistics {
	statistics := Statistics{
		SendGoodput: p.sendGoodput.getRate(now), ReceiveGoodput: p.receiveGoodput.getRate(now),
		AcknowledgedBytes: p.sendGoodput.total, ReceivedBytes: p.receiveGoodput.total,
	}
	for _, described := range p.routes.GetRoutes() {
		entry := described.GetStatistics(now)
		if described == p.routes.GetBest() {
			statistics.Estimate = entry.Estimate
			statistics.RoundTrip = entry.RoundTrip
			statistics.LossRatio = entry.LossRatio
		}
		statistics.Routes = append(statistics.Routes, entry)
	}
	slices.SortStableFunc(statistics.Routes, func(a, b RouteStatistics) int {
		return cmp.Or(cmp.Compare(a.Path, b.Path), cmp.Compare(a.Uplink, b.Uplink))
	})
	return statistics
}

func (p *Plane) rankRoutes(now time.Duration) {
	p.now = now
	p.routes.Rank(now)
}

// canSend reports whether payload may leave, as of the last ranking.
func (p *Plane) canSend() bool {
	best := p.routes.GetBest()
	return p.epoch != 0 && best != nil && !best.IsSilent() && !p.isPayloadStopped
}
