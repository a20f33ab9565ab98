// Package dataplane joins bandwidth estimation and file transfer behind one
// type. It has no I/O, goroutines or clock: events and time go in, and
// datagrams, disk operations and progress come out.
package dataplane

import (
	"time"

	"github.com/galewright/galewright/internal/engine/transfer"
	"github.com/galewright/galewright/internal/transport"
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
	// StartRate and MaxRate have the meaning of the fields of wire.PathConfig.
	StartRate, MaxRate wire.Bitrate
	// RoundTrip is used until the path has its own sample; 0 if unknown.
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
type Plane struct{}

// New returns a Plane without an epoch or a path.
func New(config Config) *Plane { return &Plane{} }

// SetEpoch adopts an epoch under which this instance is admitted. Until the
// first call, nothing is sent, written or proposed.
func (p *Plane) SetEpoch(now time.Duration, epoch wire.Epoch) {}

// SetPath selects the sending path. Every call starts a new estimator, so call
// it only when the path or its route has changed.
func (p *Plane) SetPath(now time.Duration, path Path) {}

// DatagramReceived handles the body of a KindSegment or KindFeedback datagram
// of the current epoch. An error wraps wire.ErrMalformed.
func (p *Plane) DatagramReceived(now time.Duration, path wire.PathID, kind wire.DatagramKind, body []byte) error {
	return nil
}

// PlanFrame returns the bitrate at which to encode a captured frame, or 0 to skip it.
func (p *Plane) PlanFrame(now time.Duration, keyframe bool) wire.Bitrate { return 0 }

// FrameSent records a frame of size bytes, elided ones included, on the sending path.
func (p *Plane) FrameSent(now time.Duration, header wire.FrameHeader, size int) {}

// VideoArrived records an arrival of the current epoch for the next feedback.
func (p *Plane) VideoArrived(now time.Duration, path wire.PathID, arrival transport.VideoArrival) {}

// SendFile starts or resumes an outgoing transfer. A known id is ignored. A
// file.ChunkSize below wire.ChunkSize selects the byte scale of a load test.
func (p *Plane) SendFile(now time.Duration, id wire.TransferID, file *wire.FileInfo) error { return nil }

// TransferChanged passes a registry record, which must not be modified afterwards.
func (p *Plane) TransferChanged(now time.Duration, record *wire.Transfer) {}

// SetIntent replaces the IDs of the transfers that either user has paused or cancelled.
func (p *Plane) SetIntent(now time.Duration, paused, cancelled []uint64) {}

// OperationCompleted passes the result of every operation, whatever its epoch.
// It returns store.ErrReplaced if the store has a newer instance, and otherwise nil.
func (p *Plane) OperationCompleted(now time.Duration, result transfer.Result) error { return nil }

// TakeChanges returns the next batch for the registry. It returns nil if none
// is due or the previous batch is unanswered.
func (p *Plane) TakeChanges(now time.Duration) []*wire.TransferChange { return nil }

// ChangesAnswered ends the batch in flight. Call it after TransferChanged for
// the reply's update. For an abandoned batch, pass wire.Result_STALE.
func (p *Plane) ChangesAnswered(now time.Duration, result wire.Result, message string) {}

// Poll returns the work that is due.
func (p *Plane) Poll(now time.Duration) Output { return Output{} }

// GetDeadline returns when Poll is next needed; false if only an event can create work.
func (p *Plane) GetDeadline() (time.Duration, bool) { return 0, false }

// GetConditions returns the transport's inputs for the sending path.
func (p *Plane) GetConditions() transport.Conditions { return transport.Conditions{} }

// GetStatistics returns the current rates and totals.
func (p *Plane) GetStatistics(now time.Duration) Statistics { return Statistics{} }

// GetFileHealth returns the health of each direction as of the last Poll.
func (p *Plane) GetFileHealth() (sending, receiving transfer.Health) { return }
