package raftlog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"github.com/galewright/galewright/internal/server/replication/schema"
)

// ErrCorrupt marks stored data that cannot be used.
var ErrCorrupt = errors.New("replication: the log is corrupt")

// Record is one key and value of the underlying store.
type Record struct{ Key, Value []byte }

// Operation sets Key to Value or, if End is not nil, deletes the keys in [Key, End).
type Operation struct{ Key, End, Value []byte }

// A key is a kind, a big-endian group and a big-endian index. The kinds are in
// the order in which Load needs them.
const (
	identityKind byte = iota
	topologyKind
	snapshotKind
	entryKind
	hardStateKind
	tombstoneKind

	keyBytes = 1 + 4 + 8
)

func makeKey(kind byte, group uint32, index uint64) []byte {
	key := append(make([]byte, 0, keyBytes), kind)
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(key, group), index)
}

// EncodeWriteCount returns the record in which a store counts its writes. It has the form of
// the hard state of a group that cannot exist, so that every release loads and keeps it.
func EncodeWriteCount(count uint64) Record {
	return Record{makeKey(hardStateKind, math.MaxUint32, 0), schema.Encode(&schema.HardState{Term: count})}
}

// DecodeWriteCount decodes the value of a record from [EncodeWriteCount].
func DecodeWriteCount(value []byte) (uint64, error) {
	var state schema.HardState
	err := state.UnmarshalVT(value)
	return state.Term, err
}

// EncodeRunID returns the record that identifies the process which last wrote to a store. Its form is that of [EncodeWriteCount].
func EncodeRunID(id uint64) Record {
	return Record{makeKey(hardStateKind, math.MaxUint32-1, 0), schema.Encode(&schema.HardState{Term: id})}
}

// Disk is the in-memory image of one node's durable state. Every change takes
// effect at once and queues the operations that persist it.
type Disk struct {
	identity   *schema.Identity
	topology   *schema.Topology
	logs       map[uint32]*Log
	operations []Operation
	// queuedBytes is the size of all operations since Load. It orders changes.
	queuedBytes uint64
}

// Load decodes records, which must be sorted by key.
func Load(records []Record) (*Disk, error) {
	d := &Disk{logs: map[uint32]*Log{}}
	for _, record := range records {
		if err := d.loadRecord(record); err != nil {
			return nil, fmt.Errorf("%w: key %x: %w", ErrCorrupt, record.Key, err)
		}
	}
	if len(records) > 0 && d.identity == nil {
		return nil, fmt.Errorf("%w: the identity record is missing", ErrCorrupt)
	}
	return d, nil
}

func (d *Disk) loadRecord(record Record) error {
	if len(record.Key) != keyBytes {
		return errors.New("wrong key length")
	}
	switch kind := record.Key[0]; kind {
	case identityKind:
		d.identity = &schema.Identity{}
		return d.identity.UnmarshalVT(record.Value)
	case topologyKind:
		d.topology = &schema.Topology{}
		return d.topology.UnmarshalVT(record.Value)
	default:
		return d.GetLog(binary.BigEndian.Uint32(record.Key[1:])).loadRecord(kind, record.Value)
	}
}

// GetLog returns the log of group, which is initially empty.
func (d *Disk) GetLog(group uint32) *Log {
	if d.logs[group] == nil {
		d.logs[group] = &Log{disk: d, group: group}
	}
	return d.logs[group]
}

// GetIdentity returns the owner of the disk, or nil if the disk is empty.
func (d *Disk) GetIdentity() *schema.Identity { return d.identity }

// SetIdentity records the owner of the disk.
func (d *Disk) SetIdentity(identity *schema.Identity) {
	d.identity = identity
	d.enqueue(Operation{Key: makeKey(identityKind, 0, 0), Value: schema.Encode(identity)})
}

// GetTopology returns the stored topology, or nil.
func (d *Disk) GetTopology() *schema.Topology { return d.topology }

// SetTopology stores topology.
func (d *Disk) SetTopology(topology *schema.Topology) {
	d.topology = topology
	d.enqueue(Operation{Key: makeKey(topologyKind, 0, 0), Value: schema.Encode(topology)})
}

func (d *Disk) enqueue(operation Operation) {
	d.operations = append(d.operations, operation)
	d.queuedBytes += uint64(len(operation.Key) + len(operation.Value))
}

// GetOffset returns the total size of the operations queued since Load.
func (d *Disk) GetOffset() uint64 { return d.queuedBytes }

// TakeOperations empties the queue. The caller must write the result atomically.
func (d *Disk) TakeOperations() []Operation {
	operations := d.operations
	d.operations = nil
	return operations
}
