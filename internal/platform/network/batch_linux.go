package network

import (
	"encoding/binary"
	"errors"
	"net/netip"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A write with generic segmentation offload (GSO) has at most maxSegmentCount datagrams and maxBatchSize bytes.
const maxSegmentCount, maxBatchSize = 64, 65000

// segmentRun holds consecutive datagrams to one destination. All but the last have segmentSize bytes.
type segmentRun struct {
	data               []byte
	destination        netip.AddrPort
	segmentSize, count int
	// option is the control message UDP_SEGMENT.
	option []byte
}

// segmentRuns lends a buffer to a socket only during a batch.
var segmentRuns = sync.Pool{New: func() any {
	option := make([]byte, unix.CmsgSpace(2))
	header := (*unix.Cmsghdr)(unsafe.Pointer(&option[0]))
	header.Level, header.Type = unix.SOL_UDP, unix.UDP_SEGMENT
	header.SetLen(unix.CmsgLen(2))
	return &segmentRun{data: make([]byte, 0, maxBatchSize), option: option}
}}

func (r *segmentRun) canAppend(size int, destination netip.AddrPort) bool {
	return destination == r.destination && size > 0 && size <= r.segmentSize && len(r.data) == r.count*r.segmentSize &&
		r.count < maxSegmentCount && len(r.data)+size <= maxBatchSize
}

// batchingSocket implements [Batcher] with GSO.
type batchingSocket struct {
	*hostSocket
	// mutex protects the fields below.
	mutex sync.Mutex
	// run is nil outside a batch.
	run *segmentRun
	// lacksSegmentation is true once the kernel or the route has refused GSO.
	lacksSegmentation bool
}

func newBatchingSocket(socket *hostSocket) Socket {
	batching := &batchingSocket{hostSocket: socket, lacksSegmentation: true}
	// A kernel before 4.18 would ignore the control message, and send one large datagram.
	if raw, err := socket.conn.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { // A closed socket sends nothing either way.
			_, err := unix.GetsockoptInt(int(descriptor), unix.SOL_UDP, unix.UDP_SEGMENT)
			batching.lacksSegmentation = err != nil
		})
	}
	return batching
}

func (s *batchingSocket) StartBatch() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.run == nil && !s.lacksSegmentation {
		s.run = segmentRuns.Get().(*segmentRun)
	}
}

func (s *batchingSocket) FinishBatch() (err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.run != nil {
		err = s.flushLocked()
		segmentRuns.Put(s.run)
		s.run = nil
	}
	return err
}

func (s *batchingSocket) WriteTo(packet []byte, destination netip.AddrPort) (err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	run := s.run
	if run == nil {
		return s.hostSocket.WriteTo(packet, destination)
	}
	if !run.canAppend(len(packet), destination) {
		err = s.flushLocked()
		run.destination, run.segmentSize = destination, len(packet)
	}
	run.data, run.count = append(run.data, packet...), run.count+1
	return err
}

// flushLocked sends the run and empties it. A route refuses GSO if a segment exceeds its MTU, or its device lacks checksum offload.
func (s *batchingSocket) flushLocked() (err error) {
	run := *s.run
	*s.run = segmentRun{data: run.data[:0], option: run.option}
	if run.count > 1 && !s.lacksSegmentation && s.checkDestination(run.destination) == nil {
		binary.NativeEndian.PutUint16(run.option[unix.CmsgLen(0):], uint16(run.segmentSize))
		_, _, err = s.conn.WriteMsgUDPAddrPort(run.data, run.option, run.destination)
		if s.lacksSegmentation = errors.Is(err, unix.EIO); !s.lacksSegmentation && !errors.Is(err, unix.EINVAL) && !errors.Is(err, unix.EMSGSIZE) {
			return err
		}
	}
	for index := range run.count {
		err = s.hostSocket.WriteTo(run.data[index*run.segmentSize:min((index+1)*run.segmentSize, len(run.data))], run.destination)
	}
	return err
}
