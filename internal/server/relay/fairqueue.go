package relay

import (
	"container/heap"
	"sync/atomic"
	"time"
)

// egressFlow is one direction of a path, with all its allocations. The egress's mutex protects all but unsentCount.
type egressFlow struct {
	// unsentCount counts packets from being queued until they are flushed. While it is
	// not zero the flow's new packets are queued too, so that they do not overtake. One
	// count for all flows would never return to zero on a busy relay.
	unsentCount atomic.Int32

	packets   []egressPacket
	byteCount int
	// position is where the flow's next packet starts on the scale of fairQueue.position.
	position  int64
	heapIndex int
}

type egressPacket struct {
	flow        *egressFlow
	usage       *usage
	cost        packetCost
	destination endpoint
	data        []byte
	queuedAt    time.Duration
}

// fairQueue serves its flows at equal byte rates, by start-time fair queueing (Goyal, Vin and Cheng, 1996).
// A flow below that rate hardly waits. In one FIFO all senders would see the same delay, which does not
// tell them who should yield; see journal/relay-sharing.md.
type fairQueue struct {
	// flows holds those that have packets, by position.
	flows flowHeap
	// position counts the bytes that a flow which always had packets would have sent.
	position  int64
	byteCount int
	// longest is the flow that had the most bytes at the last arrival, or nil.
	longest *egressFlow
}

func (q *fairQueue) pushPacket(queued egressPacket) {
	flow := queued.flow
	if flow.packets = append(flow.packets, queued); len(flow.packets) == 1 {
		flow.position = max(flow.position, q.position)
		heap.Push(&q.flows, flow)
	}
	flow.byteCount += queued.cost.byteCount
	q.byteCount += queued.cost.byteCount
	if q.longest == nil || flow.byteCount > q.longest.byteCount {
		q.longest = flow
	}
}

// popPacket requires a queue that is not empty. A packet that was queued before minQueuedAt has expired, and
// is not charged to its flow: otherwise every later packet of a flow above its share would expire too.
func (q *fairQueue) popPacket(minQueuedAt time.Duration) (queued egressPacket, isExpired bool) {
	flow := q.flows[0]
	queued = flow.packets[0]
	flow.packets[0], flow.packets = egressPacket{}, flow.packets[1:]
	if isExpired = queued.queuedAt < minQueuedAt; !isExpired {
		q.position, flow.position = flow.position, flow.position+int64(queued.cost.byteCount)
	}
	q.updateFlow(queued)
	return queued, isExpired
}

// evictPacket removes the newest packet of the longest flow, if that has more than byteCount bytes.
func (q *fairQueue) evictPacket(byteCount int) (egressPacket, bool) {
	flow := q.longest
	if flow == nil || flow.byteCount <= byteCount {
		return egressPacket{}, false
	}
	last := len(flow.packets) - 1
	queued := flow.packets[last]
	flow.packets[last], flow.packets = egressPacket{}, flow.packets[:last]
	q.updateFlow(queued)
	return queued, true
}

func (q *fairQueue) updateFlow(removed egressPacket) {
	flow := removed.flow
	flow.byteCount -= removed.cost.byteCount
	q.byteCount -= removed.cost.byteCount
	if len(flow.packets) > 0 {
		heap.Fix(&q.flows, flow.heapIndex)
	} else {
		heap.Remove(&q.flows, flow.heapIndex)
		flow.packets = nil
	}
}

type flowHeap []*egressFlow

func (h flowHeap) Len() int           { return len(h) }
func (h flowHeap) Less(i, j int) bool { return h[i].position < h[j].position }

func (h flowHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].heapIndex, h[j].heapIndex = i, j
}

func (h *flowHeap) Push(value any) {
	flow := value.(*egressFlow)
	flow.heapIndex, *h = len(*h), append(*h, flow)
}

func (h *flowHeap) Pop() any {
	last := len(*h) - 1
	flow := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return flow
}
