// Package historytest constructs session histories for tests of the checker. Its
// instants are seconds, and records can be added in any order.
package historytest

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/harness/loadtest/history"
	"github.com/galewright/galewright/internal/harness/loadtest/oracle"
	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
	"github.com/galewright/galewright/internal/wire"
)

// The properties of a new builder's session.
const (
	// Field and Expert are the indexes of the first two instances.
	Field  = 0
	Expert = 1
	// Transfer is the ID of the file that AddOffer adds.
	Transfer wire.TransferID = 0xf1
	// FrameBytes makes 1,000 kbit/s.
	FrameBytes = 12_500

	roundTrip = 100 * time.Millisecond
	floor     = 250 * time.Millisecond
)

// Builder holds a session and its run.
type Builder struct {
	*history.Session
	Run *history.Run
}

// ConvertSeconds rounds to whole milliseconds.
func ConvertSeconds(seconds float64) time.Duration {
	return time.Duration(math.Round(seconds*1000)) * time.Millisecond
}

// NewBuilder returns a session of 100 s at 10 fps that joins at -1 s and stays
// healthy under epoch 1. The RTT is 100 ms, the floor 250 ms, and each frame is
// decoded at a multiple of 100 ms, 100 ms after its capture.
func NewBuilder() *Builder {
	b := &Builder{
		Session: &history.Session{Description: history.Description{ID: "s0"}},
		Run: &history.Run{
			Scenario: "test", Policy: "ladder", Scale: 1, ByteScale: 1, SessionCount: 1, Duration: 100 * time.Second, FPS: 10,
		},
	}
	b.SetConnections([2]float64{0, 100})
	for _, role := range []wire.Role{wire.Role_FIELD, wire.Role_EXPERT} {
		instance := b.StartInstance(-1, role)
		b.AddSettings(-1, instance, history.Settings{})
		b.AddStatus(0, instance, wire.Status_HEALTHY, 1)
	}
	for capturedMs := int32(-600); capturedMs < 100_000; capturedMs += 100 {
		b.CapturesMs = append(b.CapturesMs, capturedMs)
		b.Decodes = append(b.Decodes, history.DecodedFrame{capturedMs, capturedMs + 100, FrameBytes, 1})
	}
	b.AddExchange(-0.9, Field, NewBeginRequest(0, wire.Outcome_NO_OUTCOME, wire.Step_REJOIN), wire.Result_APPLIED,
		NewGrant(1, wire.Step_REJOIN, wire.Outcome_OPEN))
	b.AddExchange(-0.4, Expert, NewCompleteRequest(1), wire.Result_APPLIED,
		NewGrant(1, wire.Step_REJOIN, wire.Outcome_RECOVERED))
	return b
}

// NewGrant returns a grant with one direct path, whose version follows from epoch and outcome.
func NewGrant(epoch uint64, step wire.Step, outcome wire.Outcome) *wire.Grant {
	grant := &wire.Grant{
		Version: 10*epoch + uint64(outcome), Epoch: epoch, Step: step, Outcome: outcome, ActivePath: 1,
		Paths: []*wire.Path{{Id: 1, Kind: wire.PathKind_DIRECT, InUse: true}},
	}
	if epoch > 1 {
		grant.Reason = wire.Reason_VIDEO_STALLED
	}
	return grant
}

// NewBeginRequest returns a BeginAttempt request.
func NewBeginRequest(epoch uint64, expected wire.Outcome, step wire.Step) *wire.Request {
	return &wire.Request{
		Epoch: epoch, Operation: &wire.Request_BeginAttempt{
			BeginAttempt: &wire.BeginAttempt{ExpectedOutcome: expected, Step: step},
		},
	}
}

// NewCompleteRequest returns a CompleteAttempt request.
func NewCompleteRequest(epoch uint64) *wire.Request {
	return &wire.Request{
		Epoch: epoch, Operation: &wire.Request_CompleteAttempt{CompleteAttempt: &wire.CompleteAttempt{Path: 1}},
	}
}

func newStamp(at float64, instance int) history.Stamp {
	return history.Stamp{At: ConvertSeconds(at), Instance: instance}
}

func insertRecord[Record interface{ GetTime() time.Duration }](records *[]Record, record Record) {
	*records = append(*records, record)
	slices.SortStableFunc(*records, func(a, b Record) int { return cmp.Compare(a.GetTime(), b.GetTime()) })
}

// SetConnections replaces the periods in which the network connects the peers.
func (b *Builder) SetConnections(periods ...[2]float64) {
	b.Connections = nil
	for _, period := range periods {
		connected := scenario.Interval{Start: ConvertSeconds(period[0]), End: ConvertSeconds(period[1])}
		b.Connections = append(b.Connections, oracle.Connection{Interval: connected, RTT: roundTrip, Floor: floor})
	}
}

// DropFrames removes the frames decoded after start and before end.
func (b *Builder) DropFrames(start, end float64) {
	b.Decodes = slices.DeleteFunc(b.Decodes, func(frame history.DecodedFrame) bool {
		return ConvertSeconds(start) < frame.GetDecodeTime() && frame.GetDecodeTime() < ConvertSeconds(end)
	})
}

// SetFrameEpoch gives epoch to the frames decoded from start on.
func (b *Builder) SetFrameEpoch(start float64, epoch wire.Epoch) {
	for index, frame := range b.Decodes {
		if frame.GetDecodeTime() >= ConvertSeconds(start) {
			b.Decodes[index] = history.NewDecodedFrame(frame.GetCaptureTime(), frame.GetDecodeTime(), frame.GetSize(), epoch)
		}
	}
}

// StartInstance returns the index of a new instance.
func (b *Builder) StartInstance(at float64, role wire.Role) int {
	b.Roles = append(b.Roles, role)
	b.AddEvent(at, len(b.Roles)-1, history.Started, 0)
	return len(b.Roles) - 1
}

// AddEvent adds a change of run state, or of a path.
func (b *Builder) AddEvent(at float64, instance int, kind history.EventKind, path wire.PathID) {
	insertRecord(&b.Events, history.Event{Stamp: newStamp(at, instance), Kind: kind, Path: path})
}

// AddAction adds a user action.
func (b *Builder) AddAction(at float64, instance int, kind scenario.Action, id wire.TransferID) {
	insertRecord(&b.Actions, history.Action{Stamp: newStamp(at, instance), Kind: kind, Transfer: id})
}

// AddStatus adds a status report.
func (b *Builder) AddStatus(at float64, instance int, status wire.Status, epoch wire.Epoch) {
	insertRecord(&b.Statuses, history.StatusReport{
		Stamp: newStamp(at, instance), Value: history.Status{Status: status, Epoch: epoch},
	})
}

// AddSettings adds a settings report.
func (b *Builder) AddSettings(at float64, instance int, settings history.Settings) {
	insertRecord(&b.Settings, history.SettingReport{Stamp: newStamp(at, instance), Settings: settings})
}

// AddTraffic adds packets from start to end.
func (b *Builder) AddTraffic(start, end float64, instance int, flow history.Flow) {
	insertRecord(&b.Traffic, history.Traffic{
		Stamp: newStamp(start, instance), Flow: flow, Length: ConvertSeconds(end - start), Count: 2,
	})
}

// AddSent adds a message on the instance's only socket.
func (b *Builder) AddSent(at float64, instance int, message *wire.ClientMessage) {
	encoded, _ := message.MarshalVT()
	insertRecord(&b.Messages, history.Message{
		Stamp: newStamp(at, instance), Socket: instance, Sent: true, Encoded: encoded,
	})
}

// AddReceived adds a message on the instance's only socket.
func (b *Builder) AddReceived(at float64, instance int, message *wire.ServerMessage) {
	encoded, _ := message.MarshalVT()
	insertRecord(&b.Messages, history.Message{Stamp: newStamp(at, instance), Socket: instance, Encoded: encoded})
}

// AddRequest gives request a new ID and adds its transmission.
func (b *Builder) AddRequest(at float64, instance int, request *wire.Request) {
	request.Id = uint64(len(b.Messages) + 1)
	b.AddSent(at, instance, &wire.ClientMessage{Requests: []*wire.Request{request}})
}

// AddExchange adds a request and, one RTT later, its reply with grant, which may be nil.
func (b *Builder) AddExchange(at float64, instance int, request *wire.Request, result wire.Result, grant *wire.Grant) {
	b.AddRequest(at, instance, request)
	b.AddReceived(at+roundTrip.Seconds(), instance, &wire.ServerMessage{
		Update: &wire.Update{Grant: grant}, Reply: &wire.Reply{RequestId: request.Id, Result: result},
	})
}

// AddOffer adds the field peer's offer of Transfer, and its first report.
func (b *Builder) AddOffer(at float64, chunkCount int64) {
	size := chunkCount * wire.ChunkSize
	insertRecord(&b.Offers, history.Offer{Stamp: newStamp(at, Field), Transfer: Transfer, Size: size, NominalSize: size})
	b.AddProgress(at, Field, history.Progress{})
}

// AddProgress adds a report on Transfer, whose state defaults to active.
func (b *Builder) AddProgress(at float64, instance int, progress history.Progress) {
	progress.Transfer, progress.State = Transfer, cmp.Or(progress.State, wire.TransferState_TRANSFER_ACTIVE)
	insertRecord(&b.Transfers, history.TransferReport{Stamp: newStamp(at, instance), Progress: progress})
}

// AddStoreOperation adds an operation on Transfer.
func (b *Builder) AddStoreOperation(at float64, instance int, operation history.StoreOperation) {
	operation.Stamp, operation.Transfer = newStamp(at, instance), Transfer
	insertRecord(&b.StoreOperations, operation)
}
