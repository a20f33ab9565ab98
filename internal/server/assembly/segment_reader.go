package assembly

import (
	"context"
	"maps"
	"sync"

	"github.com/galewright/galewright/internal/server/catalog"
)

// A reader holds the segments of the next readAheadCount reads, as far as they fit maxReadAheadSize bytes.
// That hides the latency of a bucket, whose objects last 2 s each.
const (
	readAheadCount   = 32
	maxReadAheadSize = 32 << 20
)

// segmentReader reads a known sequence of segments, which may repeat, in order.
type segmentReader struct {
	ctx      context.Context
	store    Store
	sequence []*catalog.Segment
	// reads holds a function for each started read that waits for its result.
	reads map[*catalog.Segment]func() ([]byte, error)
}

func newSegmentReader(ctx context.Context, store Store, sequence []*catalog.Segment) *segmentReader {
	return &segmentReader{ctx, store, sequence, map[*catalog.Segment]func() ([]byte, error){}}
}

// readSegment returns the content of sequence[index].
func (r *segmentReader) readSegment(index int) ([]byte, error) {
	isUpcoming, size := map[*catalog.Segment]bool{}, int64(0)
	for _, segment := range r.sequence[index:min(index+readAheadCount, len(r.sequence))] {
		if isUpcoming[segment] {
			continue
		} else if size += segment.Size; size > maxReadAheadSize && len(isUpcoming) > 0 {
			break
		}
		if isUpcoming[segment] = true; r.reads[segment] == nil {
			read := sync.OnceValues(func() ([]byte, error) { return r.store.ReadSegment(r.ctx, segment) })
			r.reads[segment] = read
			go func() { _, _ = read() }() // The caller's read returns the error.
		}
	}
	maps.DeleteFunc(r.reads, func(segment *catalog.Segment, _ func() ([]byte, error)) bool { return !isUpcoming[segment] })
	return r.reads[r.sequence[index]]()
}
