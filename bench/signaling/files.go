package main

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/galewright/galewright/internal/harness/registrytest"
	"github.com/galewright/galewright/internal/wire"
)

const (
	// The Pareto distribution of file sizes in scenarios/regional-flap.yaml.
	minFileSize, maxFileSize, fileSizeShape = 500_000, 2_000_000_000, 0.6
	// savedChunkCount in each saveInterval is that scenario's mean file rate, about 2.6 Mbit/s.
	savedChunkCount = 5
)

func drawFileSize() uint64 {
	if *fileSize != 0 {
		return *fileSize
	}
	return uint64(min(maxFileSize, minFileSize*math.Pow(1-rand.Float64(), -1/fileSizeShape)))
}

// fileSequence is one peer's side of files that are sent one after another.
type fileSequence struct {
	// newest is nil until the registry has a transfer.
	newest *wire.Transfer
	// isDue is set in each saveInterval. The first one starts the sequence.
	isDue bool
	// receivedCount is the number of chunks of newest that the receiver has stored.
	receivedCount uint32
	// A save waits for requestedInterval, from the node's last reply, after the request of changedAt.
	requestedInterval time.Duration
	changedAt         time.Time
}

func (f *fileSequence) recordTransfers(transfers []*wire.Transfer) {
	for _, transfer := range transfers {
		if transfer.Version > f.newest.GetVersion() {
			if transfer.Id != f.newest.GetId() {
				f.receivedCount = 0
			}
			f.newest = transfer
		}
	}
}

// takeChange returns the change that the peer has to request now and the name of its metric, or nil.
func (f *fileSequence) takeChange(isReceiver bool) (change *wire.TransferChange, metric string) {
	switch state := f.newest.GetState(); {
	case !isReceiver && f.isDue && (f.newest == nil || state.IsTerminal()):
		change = registrytest.NewOffer(f.newest.GetId() + 1)
		change.Offer.Size = drawFileSize()
		return change, "offer"
	case isReceiver && state == wire.TransferState_TRANSFER_FINALIZING:
		return &wire.TransferChange{Id: f.newest.Id, State: wire.TransferState_TRANSFER_COMPLETED}, "completion"
	case isReceiver && state == wire.TransferState_TRANSFER_ACTIVE && f.isDue:
		start, chunkCount := wire.Ranges(f.newest.Saved).CountChunks(), f.newest.File.GetChunkCount()
		f.isDue, f.receivedCount = false, min(f.receivedCount+savedChunkCount, chunkCount)
		change = registrytest.NewSave(f.newest.Id, min(start, f.receivedCount-1), f.receivedCount)
		if f.receivedCount == chunkCount {
			change.State = wire.TransferState_TRANSFER_FINALIZING
		} else if time.Since(f.changedAt)+saveInterval/2 < f.requestedInterval {
			return nil, "" // The interval is rounded to a multiple of saveInterval.
		}
		return change, "save"
	}
	return nil, ""
}
