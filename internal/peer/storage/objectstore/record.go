package objectstore

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/galewright/galewright/internal/wire"
)

// recordKind says what a record holds, and which earlier records it supersedes.
type recordKind string

const (
	// kindBase is an instance's first record. It lists the names of the records that the instance has inherited.
	kindBase recordKind = "base"
	// kindState holds the saved state.
	kindState recordKind = "state"
	// kindEnded holds the time at which the session ended, in RFC 3339.
	kindEnded recordKind = "ended"
	// kindChunks holds the bytes of the chunks that its name lists, in order.
	kindChunks recordKind = "chunks"
	// kindPublishing and kindWithholding are empty. They decide where a file goes, before any instance writes it there.
	kindPublishing  recordKind = "publishing"
	kindWithholding recordKind = "withholding"
	// kindLocation holds the key of the whole file.
	kindLocation recordKind = "location"
	// kindRemoved is empty. It voids the earlier records of its transfer.
	kindRemoved recordKind = "removed"
)

// maxRangeCount is the number of chunk ranges in one record's name, which keeps it below 255 bytes.
const maxRangeCount = 12

// record describes an immutable object of a session. Its name holds every field but size.
type record struct {
	// startCount names the instance that wrote the record, and sequence orders that instance's records.
	startCount, sequence uint64
	// transfer is 0 in a record of the whole session.
	transfer wire.TransferID
	// fileHash tells apart the files that have had one transfer ID. It is 0 in a record that applies to all of them.
	fileHash uint64
	kind     recordKind
	chunks   wire.Ranges
	size     int64
}

func (r *record) formatName() string {
	name := fmt.Sprintf("%d.%d.%x.%x.%s", r.startCount, r.sequence, uint64(r.transfer), r.fileHash, r.kind)
	for _, chunks := range r.chunks {
		name += fmt.Sprintf(".%d-%d", chunks.Start, chunks.End)
	}
	return name
}

// parseRecord returns nil unless formatName can return name.
func parseRecord(name string, size int64) *record {
	r := &record{size: size}
	fields := strings.NewReader(strings.ReplaceAll(name, ".", " "))
	_, err := fmt.Fscanf(fields, "%d %d %x %x %s", &r.startCount, &r.sequence, &r.transfer, &r.fileHash, &r.kind)
	for err == nil && fields.Len() > 0 {
		var start, end uint32
		_, err = fmt.Fscanf(fields, " %d-%d", &start, &end)
		r.chunks = r.chunks.Add(start, end)
	}
	if err != nil || r.formatName() != name {
		return nil
	}
	return r
}

func compareRecords(a, b *record) int {
	return cmp.Or(cmp.Compare(a.startCount, b.startCount), cmp.Compare(a.sequence, b.sequence))
}

// supersedes reports whether r makes an earlier record of its transfer needless. kindEnded applies to all transfers.
func (r *record) supersedes(earlier *record) bool {
	switch r.kind {
	case kindEnded:
		return earlier.kind == kindEnded || earlier.kind == kindChunks
	case kindRemoved:
		return true
	case kindLocation:
		return earlier.kind == kindChunks || earlier.kind == kindLocation
	case kindPublishing, kindWithholding:
		return earlier.kind == kindPublishing || earlier.kind == kindWithholding
	}
	return r.kind == kindState && earlier.kind == kindState
}

// recordIndex holds the records that no later one supersedes, in order, for each transfer.
type recordIndex map[wire.TransferID][]*record

// addRecord returns the records that added supersedes.
func (index recordIndex) addRecord(added *record) (superseded []*record) {
	removeSuperseded := func(id wire.TransferID) {
		index[id] = slices.DeleteFunc(index[id], func(earlier *record) bool {
			isSuperseded := added.supersedes(earlier)
			if isSuperseded {
				superseded = append(superseded, earlier)
			}
			return isSuperseded
		})
	}
	if added.kind == kindEnded {
		for id := range index {
			removeSuperseded(id)
		}
	} else if added.kind != kindChunks {
		removeSuperseded(added.transfer)
	}
	index[added.transfer] = append(index[added.transfer], added)
	return superseded
}

// findRecord returns the last record of one of the kinds, or nil.
func findRecord(records []*record, kinds ...recordKind) *record {
	for _, r := range slices.Backward(records) {
		if slices.Contains(kinds, r.kind) {
			return r
		}
	}
	return nil
}
