package network

import (
	"bytes"
	"errors"
	"net/netip"
	"os"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/galewright/galewright/internal/platform/udpmessage"
)

const (
	// maxReadySocketCount and maxReadCount bound the sockets of one ReadSockets, and the datagrams of each.
	maxReadySocketCount, maxReadCount = 256, 32
	// maxPacketAge bounds the error that a step of the wall clock causes, since the kernel dates packets by that.
	maxPacketAge = time.Second
)

// timestampOption is the control message SCM_TIMESTAMPNS.
type timestampOption struct {
	header unix.Cmsghdr
	time   unix.Timespec
}

// Poller reads the UDP sockets of a server when its owner asks. No thread waits for them, so a datagram's arrival wakes none.
type Poller struct {
	epoll int

	// These fields belong to the caller of ReadSockets.
	events     [maxReadySocketCount]unix.EpollEvent
	headers    [maxReadCount]udpmessage.Header
	vectors    [maxReadCount]unix.Iovec
	sources    [maxReadCount]udpmessage.Address
	timestamps [maxReadCount]timestampOption
	buffers    [maxReadCount][serverDatagramSize]byte

	mutex   sync.Mutex // protects sockets
	sockets map[int32]*polledSocket
}

// NewPoller returns a poller without sockets. The caller closes it after them.
func NewPoller() (*Poller, error) {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	p := &Poller{epoll: epoll, sockets: map[int32]*polledSocket{}}
	for index := range maxReadCount {
		p.vectors[index] = udpmessage.NewVector(p.buffers[index][:])
		p.resetHeader(index)
	}
	return p, nil
}

// Close must not overlap ReadSockets.
func (p *Poller) Close() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	epoll := p.epoll
	p.epoll = -1
	return os.NewSyscallError("close", unix.Close(epoll))
}

func (p *Poller) resetHeader(index int) {
	header := &p.headers[index]
	*header = udpmessage.NewHeader(&p.sources[index], p.vectors[index:index+1])
	header.Control = (*byte)(unsafe.Pointer(&p.timestamps[index]))
	header.SetControllen(int(unsafe.Sizeof(timestampOption{})))
}

// ReadSockets passes the waiting datagrams to their receivers, and reports whether its limits may have left some. Calls must not overlap.
func (p *Poller) ReadSockets() (hasMore bool) {
	// Without a timeout, the call neither blocks nor is interrupted.
	result, _, _ := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.epoll), uintptr(unsafe.Pointer(&p.events[0])), maxReadySocketCount, 0, 0, 0)
	readyCount := max(int(result), 0)
	for _, event := range p.events[:readyCount] {
		p.mutex.Lock()
		socket := p.sockets[event.Fd]
		p.mutex.Unlock()
		hasMore = socket != nil && p.readSocket(socket) == maxReadCount || hasMore
	}
	return hasMore || readyCount == maxReadySocketCount
}

func (p *Poller) readSocket(socket *polledSocket) (count int) {
	socket.mutex.Lock()
	// An error reports an ICMP message for an earlier datagram, or a closed socket.
	count, _ = udpmessage.TransferMessages(unix.SYS_RECVMMSG, socket.descriptor, p.headers[:])
	socket.mutex.Unlock()
	for index := range count {
		var arrivedAt int64
		if p.headers[index].Controllen > 0 {
			arrivedAt = p.timestamps[index].time.Nano()
		}
		socket.arrivedAt.Store(arrivedAt)
		socket.receive(bytes.Clone(p.buffers[index][:p.headers[index].Length]), unmapAddress(p.sources[index].Decode()))
		p.resetHeader(index)
	}
	return count
}

// adoptSocket replaces socket with a duplicate that the Go runtime does not poll.
func (p *Poller) adoptSocket(socket *hostSocket, receive Receiver) (Socket, error) {
	defer socket.Close()
	raw, err := socket.conn.SyscallConn()
	if err != nil {
		return nil, err
	}
	polled := &polledSocket{poller: p, local: socket.LocalAddr(), binding: socket.binding, receive: receive}
	controlErr := raw.Control(func(descriptor uintptr) { polled.descriptor, err = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0) })
	if err := errors.Join(controlErr, os.NewSyscallError("fcntl", err)); err != nil {
		return nil, err
	}
	// A kernel before 4.18 would ignore the control message of GSO, and send one large datagram.
	_, err = unix.GetsockoptInt(polled.descriptor, unix.SOL_UDP, unix.UDP_SEGMENT)
	polled.lacksSegmentation = err != nil
	// Without the option, packets have no age.
	_ = unix.SetsockoptInt(polled.descriptor, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1)
	if err := p.registerSocket(polled); err != nil {
		return nil, errors.Join(err, polled.Close())
	}
	return polled, nil
}

func (p *Poller) registerSocket(socket *polledSocket) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	event := unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(socket.descriptor)}
	p.sockets[event.Fd] = socket
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(p.epoll, unix.EPOLL_CTL_ADD, socket.descriptor, &event))
}

// unregisterDescriptor precedes the closing of descriptor, which a child process between fork and exec would otherwise keep registered.
func (p *Poller) unregisterDescriptor(descriptor int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	delete(p.sockets, int32(descriptor))
	_ = unix.EpollCtl(p.epoll, unix.EPOLL_CTL_DEL, descriptor, nil) // It fails only if descriptor is not registered.
}

// polledSocket is a [Socket] of a [Poller], a [Batcher] and an [AgeReporter].
type polledSocket struct {
	poller  *Poller
	local   netip.AddrPort
	binding socketBinding
	receive Receiver
	// arrivedAt is the Unix time in nanoseconds of the packet in receive, or 0.
	arrivedAt atomic.Int64

	// mutex protects the fields below, and keeps descriptor from being reused during a system call.
	mutex sync.Mutex
	// descriptor is -1 after Close, which makes system calls fail.
	descriptor int
	// run is nil outside a batch.
	run *segmentRun
	// lacksSegmentation is true once the kernel or the route has refused GSO.
	lacksSegmentation bool
	// permitted is the newest destination that has passed checkDestination, at permittedAt.
	permitted   netip.Addr
	permittedAt time.Time
}

func (s *polledSocket) GetPacketAge() time.Duration {
	arrivedAt := s.arrivedAt.Load()
	if arrivedAt == 0 {
		return 0
	}
	return min(max(time.Since(time.Unix(0, arrivedAt)), 0), maxPacketAge)
}

func (s *polledSocket) LocalAddr() netip.AddrPort { return s.local }

func (s *polledSocket) Close() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	descriptor := s.descriptor
	s.descriptor = -1
	s.poller.unregisterDescriptor(descriptor)
	return os.NewSyscallError("close", unix.Close(descriptor))
}
