package linkmodel

import (
	"cmp"
	"slices"
	"time"
)

// flowQuantum is the number of bytes that a flow may send in each round.
const flowQuantum = 1500

type queuedPacket struct {
	class    Class
	size     int
	queuedAt time.Duration
	arrive   func()
}

type flowQueue struct {
	packets       []queuedPacket
	size, deficit int
	codel         codelState
}

func (q *flowQueue) popPacket() queuedPacket {
	head := q.packets[0]
	q.packets, q.size = q.packets[1:], q.size-head.size
	return head
}

// FlowQueues gives each flow of a Link its own queue, and serves them by deficit round robin.
// The link's QueueBytes limits their sum, and its UsesCoDel applies to each of them.
type FlowQueues struct {
	link   *Link
	queues map[any]*flowQueue
	// active lists the queues that hold packets, the next one first.
	active []*flowQueue
	size   int
	isBusy bool
}

// NewFlowQueues returns the queues in front of link, which must get no other packets.
func NewFlowQueues(link *Link) *FlowQueues {
	return &FlowQueues{link: link, queues: map[any]*flowQueue{}}
}

// SendInFlow is Link.SendInClass for a packet of the flow with the comparable key flow.
func (f *FlowQueues) SendInFlow(flow any, class Class, size int, arrive func()) {
	queue := f.queues[flow]
	if queue == nil {
		queue = &flowQueue{}
		f.queues[flow] = queue
	}
	if !slices.Contains(f.active, queue) {
		queue.deficit, f.active = flowQuantum, append(f.active, queue)
	}
	queue.packets = append(queue.packets, queuedPacket{class, size, f.link.scheduler.Now(), arrive})
	queue.size, f.size = queue.size+size, f.size+size
	for f.isBusy && f.size > f.link.GetProperties().QueueBytes {
		longest := slices.MaxFunc(f.active, func(a, b *flowQueue) int { return cmp.Compare(a.size, b.size) })
		dropped := longest.popPacket()
		f.size -= dropped.size
		f.link.pipe.countDrop(dropped.size)
	}
	if !f.isBusy {
		f.serveQueues()
	}
}

// serveQueues passes one packet to the link, and runs again when that has left.
func (f *FlowQueues) serveQueues() {
	for f.isBusy = false; len(f.active) > 0 && !f.isBusy; {
		queue, now := f.active[0], f.link.scheduler.Now()
		if len(queue.packets) == 0 {
			f.active = f.active[1:]
			continue
		}
		if queue.deficit <= 0 {
			queue.deficit, f.active = queue.deficit+flowQuantum, append(f.active[1:], queue)
			continue
		}
		head := queue.popPacket()
		f.size -= head.size
		if f.link.GetProperties().UsesCoDel && queue.codel.shouldDrop(now, now-head.queuedAt, queue.size) {
			f.link.pipe.countDrop(head.size)
			continue
		}
		queue.deficit, f.isBusy = queue.deficit-head.size, true
		f.link.SendInClass(head.class, head.size, head.arrive)
		f.link.scheduler.Schedule(f.link.GetQueueDelay()+time.Nanosecond, f.serveQueues)
	}
}
