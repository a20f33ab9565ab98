package dataplane

import (
	"encoding/binary"
	"fmt"
	"math"
	"time"

	"github.com/galewright/galewright/internal/peer/engine/dataplane/packet"
	"github.com/galewright/galewright/internal/peer/engine/dataplane/route"
	"github.com/galewright/galewright/internal/peer/engine/transfer"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/wire"
)

const (
	// queryInterval separates the queries of a waiting file sender. Several then precede a stall verdict.
	queryInterval = 200 * time.Millisecond
	// transferIDSize is the size of a transfer's ID in a query.
	transferIDSize = 8
	// urgentVideoShare of the rate remains for video beside an urgent file.
	urgentVideoShare = 0.12
	// minUrgentFrameShare of the camera's frames still leave. Below a quarter, video counts as stalled.
	minUrgentFrameShare = 0.34
)

// SendFile starts or resumes an outgoing transfer. A known id is ignored. A
// file.ChunkSize below wire.ChunkSize selects the byte scale of a load test.
func (p *Plane) SendFile(id wire.TransferID, file *wire.FileInfo) error {
	return p.transfers.SendFile(id, file)
}

// GetTransfers returns the transfers, for the calls that do not concern the network.
func (p *Plane) GetTransfers() *transfer.Manager { return p.transfers }

// HandleTransferChange passes a registry record, which must not be modified afterwards.
func (p *Plane) HandleTransferChange(record *wire.Transfer) {
	p.transfers.HandleRecord(record)
}

// SetIntent replaces the IDs of the transfers that either user has paused or cancelled.
func (p *Plane) SetIntent(paused, cancelled []uint64) {
	p.transfers.SetIntent(paused, cancelled)
}

// HandleOperationResult passes the result of every operation, whatever its epoch.
// It returns store.ErrReplaced if the store has a newer instance, and otherwise nil.
func (p *Plane) HandleOperationResult(now time.Duration, result transfer.Result) error {
	return p.transfers.HandleResult(now, result)
}

// TakeChanges returns the next batch for the registry. It returns nil if none
// is due or the previous batch is unanswered.
func (p *Plane) TakeChanges(now time.Duration) []*wire.TransferChange {
	return p.transfers.TakeChanges(now)
}

// HandleChangesReply ends the batch in flight. Call it after HandleTransferChange for
// the reply's update. For an abandoned batch, pass wire.Result_STALE.
func (p *Plane) HandleChangesReply(now time.Duration, result wire.Result, message string) {
	p.transfers.HandleChangesReply(now, result, message)
}

// SetSaveInterval sets the least time between two batches of saved ranges.
func (p *Plane) SetSaveInterval(interval time.Duration) { p.transfers.SetSaveInterval(interval) }

// SetMeteredFilesAllowed states whether files may use a metered uplink when no cheaper one works.
func (p *Plane) SetMeteredFilesAllowed(allowed bool) { p.meteredFilesAllowed = allowed }

// GetFileHealth returns the health of each direction as of the last Poll.
func (p *Plane) GetFileHealth() (sending, receiving transfer.Health) {
	return p.transfers.Sender.GetHealth(), p.transfers.Receiver.GetHealth()
}

// getUrgentVideoLimit returns the most that video may take of best while an urgent file moves there, or infinity.
func (p *Plane) getUrgentVideoLimit(best *route.Route) float64 {
	if sender := p.findFileSender(best); sender == nil || !sender.HasUrgentChunk() {
		return math.Inf(1)
	}
	// Below its floor the planner skips frames instead of shrinking them.
	minRate := float64(p.tracks.getMain().limits.getBitrates().DeltaFloor) * minUrgentFrameShare
	return max(best.Estimator.GetRate()*urgentVideoShare, minRate, float64(ThumbnailBitrate))
}

// getQueryTime returns when the next query is due, or clock.Never.
func (p *Plane) getQueryTime() time.Duration {
	waitReason, waitingSince := p.transfers.Sender.GetWaitReason()
	switch {
	case !p.canSend():
		return clock.Never
	case len(p.transfers.Sender.GetQueries()) > 0:
		return p.nextQueryAt
	case waitReason != wire.Reason_NO_REASON:
		return max(p.nextQueryAt, waitingSince+queryInterval)
	}
	return clock.Never
}

// sendQuery asks for inventories and for the receiver's status, and says why the sender waits.
func (p *Plane) sendQuery(best *route.Route) {
	waitReason, _ := p.transfers.Sender.GetWaitReason()
	record := packet.AppendNumbers(p.writer.startRecord(packet.KindQuery), uint64(waitReason))
	for _, id := range p.transfers.Sender.SelectQueries(p.now, int(p.now/queryInterval)) {
		record = binary.BigEndian.AppendUint64(record, id)
	}
	p.sendRecord(best, packet.ReportNow, record, 0, route.Payload{})
	p.nextQueryAt = p.now + queryInterval
}

func (p *Plane) handleQuery(body []byte) error {
	reader := packet.Reader{Rest: body}
	p.transfers.Receiver.SetSenderWaitReason(wire.Reason(reader.ReadBounded(math.MaxInt32)))
	for ids := reader.Rest; len(ids) >= transferIDSize; ids = ids[transferIDSize:] {
		p.transfers.Receiver.HandleQuery(wire.TransferID(binary.BigEndian.Uint64(ids)))
	}
	return reader.GetError("query")
}

// sendInventories packs the due inventories into few records.
func (p *Plane) sendInventories(best *route.Route) {
	for inventories := p.transfers.Receiver.TakeInventories(); len(inventories) > 0; {
		record := p.writer.startRecord(packet.KindInventories)
		for isFull := false; !isFull; {
			encoded, err := inventories[0].MarshalVT()
			if err != nil {
				panic(err) // Generated code fails only for field types that Inventory does not have.
			}
			record = append(packet.AppendNumbers(record, uint64(len(encoded))), encoded...)
			inventories = inventories[1:]
			isFull = len(inventories) == 0 || len(record)+inventories[0].SizeVT() > transfer.MaxInventorySize
		}
		p.sendRecord(best, packet.ReportLater, record, 0, route.Payload{})
	}
}

func (p *Plane) handleInventories(body []byte) error {
	reader := packet.Reader{Rest: body}
	for len(reader.Rest) > 0 {
		var inventory transfer.Inventory
		if err := inventory.UnmarshalVT(reader.ReadBytes()); err != nil {
			return fmt.Errorf("%w: inventory: %w", wire.ErrMalformed, err)
		}
		if err := p.transfers.Sender.HandleInventory(&inventory); err != nil {
			return err
		}
	}
	return reader.GetError("list of inventories")
}
