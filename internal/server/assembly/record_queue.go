package assembly

import (
	"container/heap"
	"time"
)

// recordOverhead is about the memory of a queuedRecord, in bytes.
const recordOverhead = 96

// recordQueue orders records by their time, and simultaneous ones by their arrival. The zero value is empty.
type recordQueue struct {
	records   recordHeap
	pushCount int
	// size is the memory of records, in bytes.
	size int
}

func (q *recordQueue) pushRecord(record timedRecord) {
	heap.Push(&q.records, &queuedRecord{record, q.pushCount})
	q.pushCount, q.size = q.pushCount+1, q.size+recordOverhead+len(record.Payload)
}

// getEarliestTime returns never for an empty queue.
func (q *recordQueue) getEarliestTime() time.Duration {
	if len(q.records) == 0 {
		return never
	}
	return q.records[0].Time
}

func (q *recordQueue) popRecord() timedRecord {
	record := heap.Pop(&q.records).(*queuedRecord).timedRecord
	q.size -= recordOverhead + len(record.Payload)
	return record
}

type queuedRecord struct {
	timedRecord
	sequence int
}

// recordHeap implements [heap.Interface].
type recordHeap []*queuedRecord

func (h recordHeap) Len() int          { return len(h) }
func (h recordHeap) Swap(i, j int)     { h[i], h[j] = h[j], h[i] }
func (h *recordHeap) Push(element any) { *h = append(*h, element.(*queuedRecord)) }

func (h recordHeap) Less(i, j int) bool {
	return h[i].Time < h[j].Time || h[i].Time == h[j].Time && h[i].sequence < h[j].sequence
}

func (h *recordHeap) Pop() any {
	last := len(*h) - 1
	record := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return record
}
