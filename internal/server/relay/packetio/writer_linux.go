package packetio

import (
	"net/netip"

	"golang.org/x/sys/unix"

	"github.com/galewright/galewright/internal/platform/udpmessage"
)

const (
	// Kernel limits of one GSO message.
	maxSegmentCount = 64
	maxMessageSize  = 65507
	// A writer flushes by itself at these sizes. Only an overloaded worker reaches them.
	maxBufferedPackets = 8192
	maxBufferedBytes   = 8 << 20
	// cachedBytes is the buffer size above which the data starts to leave the L2 cache.
	cachedBytes = 64 << 10
)

// batchWriter buffers packets, joins those of one flow into GSO messages, and sends
// the consecutive messages of one socket in one system call. The kernel then
// traverses its UDP and IP layers once per message instead of once per packet.
type batchWriter struct {
	workerIndex int
	options     Options

	data     []byte
	segments []segment
	messages []message
	// lastMessages is a direct-mapped cache of the index of each flow's newest message.
	// It is never cleared: a stale or overwritten entry only starts a new message.
	lastMessages []uint16

	// Scratch space for the arguments of one system call.
	headers []udpmessage.Header
	vectors []unix.Iovec
}

type flow struct {
	socket      *batchSocket
	destination netip.AddrPort
}

// computeHash mixes the two ports, which are random and so separate flows well enough.
func (f flow) computeHash() uint32 {
	return (uint32(f.socket.address.Port())<<16 | uint32(f.destination.Port())) * 0x9E3779B1 >> 16
}

// segment is one packet: a range of batchWriter.data, and the index of the next
// segment of its message.
type segment struct{ start, end, next int }

// message is a list of packets of one flow. All but the last have segmentSize bytes.
type message struct {
	flow                      flow
	firstSegment, lastSegment int
	segmentCount              int
	segmentSize, totalSize    int

	// The kernel reads these through a udpmessage.Header.
	address udpmessage.Address
	option  udpmessage.SegmentOption
}

func (m *message) canAppend(f flow, size int) bool {
	return m.flow == f && size > 0 && size <= m.segmentSize && m.totalSize == m.segmentCount*m.segmentSize &&
		m.segmentCount < maxSegmentCount && m.totalSize+size <= maxMessageSize
}

// newBatchWriter returns a writer for up to about flowCount flows, a power of two.
func newBatchWriter(workerIndex, flowCount int, options Options) *batchWriter {
	return &batchWriter{workerIndex: workerIndex, options: options, lastMessages: make([]uint16, 8*flowCount)}
}

func (w *batchWriter) Write(socket Socket, destination netip.AddrPort, data []byte) {
	if len(w.segments) == maxBufferedPackets || len(w.data) >= maxBufferedBytes {
		w.Flush()
	}
	segmentIndex := len(w.segments)
	w.segments = append(w.segments, segment{start: len(w.data), end: len(w.data) + len(data)})
	w.data = append(w.data, data...)

	key := flow{socket.(*batchSocket), destination}
	slot := &w.lastMessages[key.computeHash()&uint32(len(w.lastMessages)-1)]
	if index := int(*slot); !w.options.DisableSegmentation && index < len(w.messages) && w.messages[index].canAppend(key, len(data)) {
		m := &w.messages[index]
		w.segments[m.lastSegment].next = segmentIndex
		m.lastSegment = segmentIndex
		m.segmentCount++
		m.totalSize += len(data)
		return
	}
	*slot = uint16(len(w.messages))
	w.messages = append(w.messages, message{
		flow: key, address: udpmessage.EncodeAddress(destination),
		firstSegment: segmentIndex, lastSegment: segmentIndex, segmentCount: 1, segmentSize: len(data), totalSize: len(data),
	})
}

func (w *batchWriter) Flush() {
	for remaining := w.messages; len(remaining) > 0; {
		remaining = remaining[w.sendBatch(remaining):]
	}
	w.data, w.segments, w.messages = w.data[:0], w.segments[:0], w.messages[:0]
}

// flushIfLarge flushes a buffer that is outgrowing the cache. With moreMayCoalesce it
// keeps one of mostly single packets: joining them saves more than the cache would.
func (w *batchWriter) flushIfLarge(moreMayCoalesce bool) {
	if len(w.data) >= cachedBytes && (!moreMayCoalesce || len(w.segments) >= 4*len(w.messages) || w.options.DisableSegmentation) {
		w.Flush()
	}
}

// sendBatch sends leading messages of one socket. It returns how many it has sent or
// dropped, which is at least one.
func (w *batchWriter) sendBatch(messages []message) int {
	socket := messages[0].flow.socket
	w.headers, w.vectors = w.headers[:0], w.vectors[:0]
	for index := 0; index < min(len(messages), w.options.getBatchSize()) && messages[index].flow.socket == socket; index++ {
		w.appendHeader(&messages[index])
	}
	count, errno := socket.transferMessages(unix.SYS_SENDMMSG, w.workerIndex, w.headers)
	// A route refuses GSO if the segments exceed its MTU or its device lacks checksum
	// offload. Any other failure is packet loss, which the peers repair.
	if first := &messages[0]; first.segmentCount > 1 && (errno == unix.EINVAL || errno == unix.EMSGSIZE || errno == unix.EIO) {
		for index := range first.segmentCount {
			w.headers[0] = udpmessage.NewHeader(&first.address, w.vectors[index:index+1])
			_, _ = socket.transferMessages(unix.SYS_SENDMMSG, w.workerIndex, w.headers[:1])
		}
	}
	return max(count, 1)
}

func (w *batchWriter) appendHeader(m *message) {
	firstVector := len(w.vectors)
	current := w.segments[m.firstSegment]
	for range m.segmentCount {
		w.vectors = append(w.vectors, udpmessage.NewVector(w.data[current.start:current.end]))
		current = w.segments[current.next]
	}
	header := udpmessage.NewHeader(&m.address, w.vectors[firstVector:])
	if m.segmentCount > 1 {
		header.SetSegmentSize(&m.option, m.segmentSize)
	}
	w.headers = append(w.headers, header)
}
