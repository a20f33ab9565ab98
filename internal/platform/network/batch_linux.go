package network

import (
	"net/netip"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/galewright/galewright/internal/platform/udpmessage"
)

// A write with generic segmentation offload (GSO) has at most maxSegmentCount datagrams and maxBatchSize bytes.
const maxSegmentCount, maxBatchSize = 64, 65000

// segmentRun holds consecutive datagrams to one destination. All but the last have segmentSize bytes.
type segmentRun struct {
	data               []byte
	destination        netip.AddrPort
	segmentSize, count int

	// The kernel reads these.
	header  [1]udpmessage.Header
	vector  [1]unix.Iovec
	address udpmessage.Address
	option  udpmessage.SegmentOption
}

// segmentRuns lends a buffer to a socket only during a batch.
var segmentRuns = sync.Pool{New: func() any { return &segmentRun{data: make([]byte, 0, maxBatchSize)} }}

func (r *segmentRun) canAppend(size int, destination netip.AddrPort) bool {
	return destination == r.destination && size > 0 && size <= r.segmentSize && len(r.data) == r.count*r.segmentSize &&
		r.count < maxSegmentCount && len(r.data)+size <= maxBatchSize
}

// sendSegments sends the datagrams from index start to end, which is exclusive, as one message.
func (r *segmentRun) sendSegments(descriptor, start, end int) unix.Errno {
	r.address = udpmessage.EncodeAddress(unmapAddress(r.destination))
	r.vector[0] = udpmessage.NewVector(r.data[start*r.segmentSize : min(end*r.segmentSize, len(r.data))])
	if r.header[0] = udpmessage.NewHeader(&r.address, r.vector[:]); end-start > 1 {
		r.header[0].SetSegmentSize(&r.option, r.segmentSize)
	}
	_, errno := udpmessage.TransferMessages(unix.SYS_SENDMMSG, descriptor, r.header[:])
	return errno
}

func (s *polledSocket) StartBatch() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.run == nil {
		s.run = segmentRuns.Get().(*segmentRun)
	}
}

func (s *polledSocket) FinishBatch() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.run == nil {
		return nil
	}
	return s.finishBatchLocked()
}

func (s *polledSocket) finishBatchLocked() error {
	err := s.flushLocked()
	segmentRuns.Put(s.run)
	s.run = nil
	return err
}

func (s *polledSocket) WriteTo(packet []byte, destination netip.AddrPort) (err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isInBatch := s.run != nil
	if !isInBatch {
		s.run = segmentRuns.Get().(*segmentRun)
	}
	run := s.run
	if !run.canAppend(len(packet), destination) {
		err = s.flushLocked()
		run.destination, run.segmentSize = destination, len(packet)
	}
	if run.data, run.count = append(run.data, packet...), run.count+1; !isInBatch {
		return s.finishBatchLocked()
	}
	return err
}

// flushLocked sends the run and empties it.
func (s *polledSocket) flushLocked() (err error) {
	run := s.run
	if run.count > 0 {
		if err = s.checkDestinationLocked(run.destination.Addr()); err == nil {
			err = s.sendRunLocked()
		}
	}
	run.data, run.destination, run.count = run.data[:0], netip.AddrPort{}, 0
	return err
}

func (s *polledSocket) sendRunLocked() error {
	run, errno := s.run, unix.Errno(0)
	needsSingleWrites := s.lacksSegmentation
	if !needsSingleWrites {
		// A route refuses GSO if a segment exceeds its MTU, or its device lacks checksum offload.
		errno = run.sendSegments(s.descriptor, 0, run.count)
		s.lacksSegmentation = run.count > 1 && errno == unix.EIO
		needsSingleWrites = run.count > 1 && (errno == unix.EIO || errno == unix.EINVAL || errno == unix.EMSGSIZE)
	}
	for index := 0; needsSingleWrites && index < run.count; index++ {
		errno = run.sendSegments(s.descriptor, index, index+1)
	}
	if errno != 0 {
		return os.NewSyscallError("sendmmsg", errno)
	}
	return nil
}

// checkDestinationLocked reuses a permission for as long as the uplinks are. A route lookup for each write would cost a server more than the write.
func (s *polledSocket) checkDestinationLocked(destination netip.Addr) error {
	if destination == s.permitted && time.Since(s.permittedAt) < uplinkPollInterval {
		return nil
	}
	err := s.binding.checkDestination(destination)
	if err == nil {
		s.permitted, s.permittedAt = destination, time.Now()
	}
	return err
}
