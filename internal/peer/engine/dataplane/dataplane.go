// Package dataplane joins bandwidth estimation and file transfer behind one
// type. It has no I/O, goroutines or clock: events and time go in, and
// datagrams, disk operations and progress come out.
package dataplane

import (
	"time"

	"github.com/galewright/galewright/internal/peer/engine/bandwidth"
	"github.com/galewright/galewright/internal/peer/engine/transfer"
	"github.com/galewright/galewright/internal/peer/transport"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/wire"
)

// Config is fixed for the life of a Plane.
type Config struct {
	Role wire.Role
	// StoreID identifies the local store. An incoming transfer bound to another store fails.
	StoreID string
	// MinVideoBitrate and MaxVideoBitrate bound the result of PlanFrame.
	MinVideoBitrate, MaxVideoBitrate wire.Bitrate
}

// Path describes the path on which frames and segments leave.
type Path struct {
	// ID is 0 if nothing may be sent.
	ID wire.PathID
	// StartRate and MaxRate have the meaning of the fields of wire.Path.
	StartRate, MaxRate wire.Bitrate
	// RoundTrip is the shortest round trip of a probe; 0 if unknown.
	RoundTrip time.Duration
}

// Transmission is a burst of datagrams for one path.
type Transmission struct {
	Path      wire.PathID
	Datagrams []wire.Datagram
}

// Output is the work that Poll returns. Its slices, those in Transmissions
// included, are valid until the next Poll. The caller owns the datagrams' bytes.
type Output struct {
	Transmissions []Transmission
	Operations    []transfer.Operation
	Progress      []transfer.Progress
}

// Statistics are the current rates and totals. Sizes include elided bytes.
type Statistics struct {
	// Estimate is the sending rate that the path is believed to carry.
	Estimate wire.Bitrate
	// SendGoodput and ReceiveGoodput count unique file bytes over the last two seconds.
	SendGoodput, ReceiveGoodput wire.Bitrate
	// AcknowledgedBytes and ReceivedBytes count unique file bytes since New.
	AcknowledgedBytes, ReceivedBytes uint64
}

// Plane is the data plane of one peer. After any sequence of events, and at
// the deadline, the caller calls Poll, then TakeChanges, then GetDeadline.
type Plane struct {
	config    Config
	transfers *transfer.Manager

	// SetEpoch resets these fields.
	epoch        wire.Epoch
	sent         sendHistory
	acknowledger acknowledger

	// SetPath resets these fields.
	path      wire.PathID
	allocator *bandwidth.Allocator
	// inventoryPath is the sending path, until a segment or a ping arrives on another.
	inventoryPath wire.PathID

	// burstScheduled is true if the last Poll left segments that wait only for their time.
	burstScheduled              bool
	segmentSentAt, nextPingAt   time.Duration
	sendGoodput, receiveGoodput goodputMeter

	// These fields keep their memory between calls.
	received      Acknowledgement
	transmissions []Transmission
	datagrams     []wire.Datagram
}

// New returns a Plane without an epoch or a path.
func New(config Config) *Plane {
	transfers := transfer.NewManager(config.Role, config.StoreID)
	return &Plane{
		config: config, transfers: transfers, sent: newSendHistory(&transfers.Sender), acknowledger: newAcknowledger(),
		allocator: bandwidth.NewAllocator(bandwidth.NewEstimator(0, 0, 0), config.MinVideoBitrate, config.MaxVideoBitrate),
	}
}

// SetEpoch adopts an epoch under which this instance is admitted, if it is
// newer. Until the first call, nothing is sent, written or proposed.
func (p *Plane) SetEpoch(now time.Duration, epoch wire.Epoch) {
	if epoch <= p.epoch {
		return
	}
	p.epoch, p.sent, p.acknowledger, p.nextPingAt = epoch, newSendHistory(&p.transfers.Sender), newAcknowledger(), now
	p.transfers.SetEpoch(epoch)
	p.allocator.EpochChanged(now)
}

// SetPath selects the sending path. Every call starts a new estimator, so call
// it only when the path or its route has changed.
func (p *Plane) SetPath(now time.Duration, path Path) {
	estimator := bandwidth.NewEstimator(path.StartRate, path.MaxRate, path.RoundTrip)
	p.allocator = p.allocator.NewSuccessor(estimator)
	p.path, p.inventoryPath, p.nextPingAt = path.ID, path.ID, now
	p.sent.routeChanged()
}

// SetVideoFailing states whether video keeps stalling on a link that answers probes.
// A congested path then carries little more than the minimum bitrate.
func (p *Plane) SetVideoFailing(now time.Duration, failing bool) {
	p.allocator.SetVideoFailing(now, failing)
}

// SendFile starts or resumes an outgoing transfer. A known id is ignored. A
// file.ChunkSize below wire.ChunkSize selects the byte scale of a load test.
func (p *Plane) SendFile(id wire.TransferID, file *wire.FileInfo) error {
	return p.transfers.SendFile(id, file)
}

// TransferChanged passes a registry record, which must not be modified afterwards.
func (p *Plane) TransferChanged(record *wire.Transfer) {
	p.transfers.RecordChanged(record)
}

// EndSession fails the unfinished transfers, after the last TransferChanged of a session.
func (p *Plane) EndSession() { p.transfers.EndSession() }

// SetIntent replaces the IDs of the transfers that either user has paused or cancelled.
func (p *Plane) SetIntent(paused, cancelled []uint64) {
	p.transfers.SetIntent(paused, cancelled)
}

// OperationCompleted passes the result of every operation, whatever its epoch.
// It returns store.ErrReplaced if the store has a newer instance, and otherwise nil.
func (p *Plane) OperationCompleted(now time.Duration, result transfer.Result) error {
	return p.transfers.OperationCompleted(now, result)
}

// TakeChanges returns the next batch for the registry. It returns nil if none
// is due or the previous batch is unanswered.
func (p *Plane) TakeChanges(now time.Duration) []*wire.TransferChange {
	return p.transfers.TakeChanges(now)
}

// ChangesAnswered ends the batch in flight. Call it after TransferChanged for
// the reply's update. For an abandoned batch, pass wire.Result_STALE.
func (p *Plane) ChangesAnswered(now time.Duration, result wire.Result, message string) {
	p.transfers.ChangesAnswered(now, result, message)
}

// Poll returns the work that is due.
func (p *Plane) Poll(now time.Duration) Output {
	clear(p.datagrams)
	p.transmissions, p.datagrams = p.transmissions[:0], p.datagrams[:0]
	p.sendDueBursts(now)
	operations, progress := p.transfers.Poll(now, p.allocator.GetFileRate(now))
	p.allocator.SetFilesWaiting(p.transfers.Sender.GetHealth().Expected)
	if now >= p.getPingDeadline() {
		p.sendPing(now)
	}
	if p.inventoryPath != 0 {
		p.sendInventories()
	}
	window := p.transfers.Receiver.GetWindow()
	p.acknowledger.windowChanged(now, window)
	if now >= p.acknowledger.deadline {
		acknowledgement := p.acknowledger.buildAcknowledgement(now, window)
		acknowledgement.WaitReason = int32(p.transfers.Receiver.GetWaitReason())
		p.sendFeedback(p.acknowledger.path, &Feedback{Acknowledgement: acknowledgement})
	}
	return Output{Transmissions: p.transmissions, Operations: operations, Progress: progress}
}

// GetDeadline returns when Poll is next needed; false if only an event can create work.
func (p *Plane) GetDeadline() (time.Duration, bool) {
	deadline := min(p.transfers.GetDeadline(), p.getBurstDeadline(), p.getPingDeadline(), p.acknowledger.deadline)
	return deadline, deadline != clock.Never
}

// GetConditions returns the transport's inputs for the sending path.
func (p *Plane) GetConditions() transport.Conditions {
	return transport.Conditions{
		PacingRate: p.allocator.GetPacingRate(),
		RoundTrip:  p.allocator.GetRoundTrip(),
		BurstScale: p.allocator.GetBurstScale(),
		LossRatio:  p.allocator.GetLossRatio(),
	}
}

// GetStatistics returns the current rates and totals.
func (p *Plane) GetStatistics(now time.Duration) Statistics {
	return Statistics{
		Estimate:          p.allocator.GetRate(),
		SendGoodput:       p.sendGoodput.getRate(now),
		ReceiveGoodput:    p.receiveGoodput.getRate(now),
		AcknowledgedBytes: p.sendGoodput.total,
		ReceivedBytes:     p.receiveGoodput.total,
	}
}

// GetFileHealth returns the health of each direction as of the last Poll.
func (p *Plane) GetFileHealth() (sending, receiving transfer.Health) {
	return p.transfers.Sender.GetHealth(), p.transfers.Receiver.GetHealth()
}
