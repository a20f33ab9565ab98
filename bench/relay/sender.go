//go:build linux

package main

import (
	"encoding/binary"
	"os"
	"runtime"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/galewright/galewright/internal/wire/turnwire"
)

const (
	// maxDelay is the delay above which a packet counts as lost.
	maxDelay = 50 * time.Millisecond
	// readLag is the number of bursts, a few milliseconds, after which a burst's receiver
	// is read. Delays come from kernel timestamps and do not depend on it. Reading much
	// later slows the server, whose CPU then frees buffers that have left the cache.
	readLag       = 16
	readBatchSize = 32
)

// sender is one thread of a trial. A payload starts with its send time and sender's descriptor.
type sender struct {
	traffic   traffic
	endpoints []*endpoint
	packet    []byte // a ChannelData message
	burst     []byte // copies of packet, for traffic.singleWrite
	result    trialResult

	headers [readBatchSize]struct {
		unix.Msghdr
		length uint32
	}
	slots [readBatchSize]struct {
		control    unix.Cmsghdr
		receivedAt unix.Timespec
		vector     unix.Iovec
		data       [1500]byte
	}
}

func newSender(t traffic, endpoints []*endpoint) *sender {
	s := &sender{traffic: t, endpoints: endpoints, packet: turnwire.AppendChannelData(nil, turnwire.MinChannel, make([]byte, t.payloadSize))}
	for index := range s.slots {
		slot, header := &s.slots[index], &s.headers[index]
		slot.vector.Base = &slot.data[0]
		slot.vector.SetLen(len(slot.data))
		header.Iov, header.Iovlen, header.Control = &slot.vector, 1, (*byte)(unsafe.Pointer(&slot.control))
		header.SetControllen(unix.CmsgSpace(int(unsafe.Sizeof(slot.receivedAt))))
	}
	return s
}

// run sends rate packets per second for one trial, visiting the endpoints in turn.
func (s *sender) run(cpu int, rate float64) error {
	runtime.LockOSThread() // The thread ends with the goroutine, and its affinity with it.
	var cpus unix.CPUSet
	cpus.Set(cpu)
	if err := unix.SchedSetaffinity(0, &cpus); err != nil {
		return os.NewSyscallError("sched_setaffinity", err)
	}
	s.result.delays = make([]time.Duration, 0, int(1.5*rate*trialDuration.Seconds()))
	start := time.Now()
	for burstIndex := 0; time.Since(start) < *trialDuration; {
		if float64(s.result.sentCount) > rate*time.Since(start).Seconds() {
			continue
		}
		e := s.endpoints[burstIndex%len(s.endpoints)]
		if err := s.sendBurst(e); err != nil {
			return err
		}
		s.readPackets(s.endpoints[(burstIndex+len(s.endpoints)-readLag)%len(s.endpoints)].remote)
		burstIndex++
	}
	time.Sleep(2 * maxDelay)
	for _, e := range s.endpoints {
		s.readPackets(e.remote)
	}
	return nil
}

func (s *sender) sendBurst(e *endpoint) error {
	payload := s.packet[turnwire.ChannelHeaderSize:]
	binary.BigEndian.PutUint64(payload, uint64(time.Now().UnixNano()))
	binary.BigEndian.PutUint32(payload[8:], uint32(e.descriptor))
	packet := s.packet[turnwire.ChannelHeaderSize-e.getHeaderSize():]
	writeCount := s.traffic.burstLength
	if s.traffic.singleWrite {
		s.burst = s.burst[:0]
		for range s.traffic.burstLength {
			s.burst = append(s.burst, packet...)
		}
		packet, writeCount = s.burst, 1
	}
	for range writeCount {
		if _, err := unix.Write(e.descriptor, packet); err != nil {
			return os.NewSyscallError("write", err)
		}
	}
	s.result.sentCount += s.traffic.burstLength
	return nil
}

func (s *sender) readPackets(e *endpoint) {
	for count := uintptr(readBatchSize); count == readBatchSize; {
		var errno unix.Errno
		count, _, errno = unix.RawSyscall6(unix.SYS_RECVMMSG, uintptr(e.descriptor), uintptr(unsafe.Pointer(&s.headers)), readBatchSize, unix.MSG_DONTWAIT, 0, 0)
		if errno != 0 {
			return
		}
		for index := range count {
			slot := &s.slots[index]
			payload := slot.data[e.getHeaderSize():]
			delay := time.Duration(slot.receivedAt.Nano() - int64(binary.BigEndian.Uint64(payload)))
			hasExpectedSize := int(s.headers[index].length) == e.getHeaderSize()+s.traffic.payloadSize
			if hasExpectedSize && binary.BigEndian.Uint32(payload[8:]) == uint32(e.remote.descriptor) {
				s.result.addPacket(delay)
			}
		}
	}
}
