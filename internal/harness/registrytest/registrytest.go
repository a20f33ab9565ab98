// Package registrytest builds valid registry requests for tests. The caller sets
// each request's ID and epoch.
package registrytest

import (
	"crypto/sha256"
	"fmt"

	"github.com/galewright/galewright/internal/wire"
)

// ChunkCount is the number of chunks of the file that [NewOffer] offers.
const ChunkCount = 8

// NewInstance returns the first instance of a store that is named after id.
func NewInstance(id uint64) *wire.Instance {
	return &wire.Instance{Id: id, StoreId: fmt.Sprint("store-", id), StartCount: 1}
}

// NewAttempt begins step, with the longest timeout, after an attempt in the state expected.
func NewAttempt(expected wire.Outcome, step wire.Step, usePath uint32) *wire.Request {
	return &wire.Request{Operation: &wire.Request_BeginAttempt{BeginAttempt: &wire.BeginAttempt{
		ExpectedOutcome: expected,
		Step:            step,
		UsePath:         usePath,
		TimeoutMs:       uint32(wire.MaxAttemptTimeout.Milliseconds()),
		Reason:          wire.Reason_VIDEO_STALLED,
		Evidence:        wire.Evidence_STALL_DETECTED,
	}}}
}

// NewJoin is the rejoin of a new instance.
func NewJoin() *wire.Request {
	request := NewAttempt(wire.Outcome_NO_OUTCOME, wire.Step_REJOIN, 0)
	begin := request.GetBeginAttempt()
	begin.Reason, begin.Evidence = wire.Reason_JOINING, wire.Evidence_NEW_INSTANCE
	return request
}

// NewCompletion marks the open attempt recovered on path.
func NewCompletion(path uint32) *wire.Request {
	return &wire.Request{Operation: &wire.Request_CompleteAttempt{CompleteAttempt: &wire.CompleteAttempt{Path: path}}}
}

// NewSparePath adds a spare path of kind.
func NewSparePath(kind wire.PathKind, grantVersion uint64) *wire.Request {
	return &wire.Request{
		Operation: &wire.Request_AddPath{AddPath: &wire.AddPath{Kind: kind, GrantVersion: grantVersion}},
	}
}

// NewDrop closes path.
func NewDrop(path uint32) *wire.Request {
	return &wire.Request{Operation: &wire.Request_DropPath{DropPath: &wire.DropPath{Path: path}}}
}

// NewIntent sets the requester's intent.
func NewIntent(intent *wire.Intent) *wire.Request {
	return &wire.Request{Operation: &wire.Request_SetIntent{SetIntent: intent}}
}

// NewChanges changes transfers.
func NewChanges(changes ...*wire.TransferChange) *wire.Request {
	return &wire.Request{
		Operation: &wire.Request_ChangeTransfers{ChangeTransfers: &wire.ChangeTransfers{Changes: changes}},
	}
}

// NewOffer offers a file of ChunkCount chunks.
func NewOffer(id uint64) *wire.TransferChange {
	return &wire.TransferChange{Id: id, Offer: &wire.FileInfo{
		Name:      "blade.jpg",
		Size:      ChunkCount * wire.ChunkSize,
		ChunkSize: wire.ChunkSize,
		Digest:    make([]byte, sha256.Size),
	}}
}

// NewSave saves the chunks from start to end, exclusive.
func NewSave(id uint64, start, end uint32) *wire.TransferChange {
	return &wire.TransferChange{Id: id, Saved: []*wire.ChunkRange{{Start: start, End: end}}}
}

// NewFreezes reports freezes. Its message needs a SentAtMs that is no earlier than their ends.
func NewFreezes(freezes ...*wire.Freeze) *wire.Request {
	return &wire.Request{Operation: &wire.Request_RecordFreezes{RecordFreezes: &wire.RecordFreezes{Freezes: freezes}}}
}
