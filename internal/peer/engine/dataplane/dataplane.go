// Package dataplane moves everything between the peers over several routes.
// This commit declares the interface; the implementation follows.
package dataplane

import (
	"time"

	"github.com/galewright/galewright/internal/peer/engine/transfer"
	"github.com/galewright/galewright/internal/peer/transport"
	"github.com/galewright/galewright/internal/wire"
)

type Plane struct{ transfers *transfer.Manager }

func New(config Config) *Plane                                                          { return &Plane{transfer.NewManager(config.Role, config.StoreID)} }
func (p *Plane) SetPaths(now time.Duration, paths []*wire.Path)                         {}
func (p *Plane) RouteOpened(now time.Duration, path wire.PathID, route transport.Route) {}
func (p *Plane) RouteClosed(now time.Duration, key RouteKey)                            {}
func (p *Plane) SetUplinkCost(now time.Duration, uplink string, cost wire.UplinkCost)   {}
func (p *Plane) SetMeteredFilesAllowed(allowed bool)                                    {}
func (p *Plane) SetEpoch(now time.Duration, epoch wire.Epoch)                           {}
func (p *Plane) PeerRestarted(now time.Duration)                                        {}
func (p *Plane) PacketReceived(now time.Duration, key RouteKey, packet []byte, elidedSize int, isCurrentEpoch bool) error {
	return nil
}
func (p *Plane) RequestControl()                                                   {}
func (p *Plane) PlanFrame(now time.Duration) (bitrate wire.Bitrate, keyframe bool) { return 0, false }
func (p *Plane) SendFrame(now time.Duration, frame wire.Frame) bool                { return false }
func (p *Plane) RestartVideo(now time.Duration)                                    {}
func (p *Plane) SendAudio(now time.Duration, packet wire.AudioPacket)              {}
func (p *Plane) SendMessage(now time.Duration, message wire.Message) error         { return nil }
func (p *Plane) Poll(now time.Duration) Output                                     { return Output{} }
func (p *Plane) GetDelivery(now time.Duration) Delivery                            { return Delivery{} }
func (p *Plane) GetAnsweredAt(path wire.PathID) time.Duration                      { return 0 }
func (p *Plane) GetStatistics(now time.Duration) Statistics                        { return Statistics{} }
func (p *Plane) GetDeadline() (time.Duration, bool)                                { return 0, false }
func (p *Plane) GetFileHealth() (sending, receiving transfer.Health)               { return }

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
