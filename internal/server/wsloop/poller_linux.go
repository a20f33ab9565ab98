package wsloop

import (
	"errors"
	"io"
	"net"
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/galewright/galewright/internal/server/tcp"
)

// maxEventCount bounds the reads of one round, and so the delay of its writes. epoll
// rotates through the ready sockets, so the next round continues with the others.
const maxEventCount = 1024

// poller is a level-triggered epoll instance. Except for newStream, it belongs to the loop's goroutine.
type poller struct {
	descriptor       int
	owners           map[int32]*Conn
	events           [maxEventCount]unix.EpollEvent
	acknowledgements acknowledgementDelayer
}

func newPoller() (*poller, error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	return &poller{descriptor: descriptor, owners: map[int32]*Conn{}}, os.NewSyscallError("epoll_create1", err)
}

func (p *poller) visitReady(visit func(*Conn)) (isDrained bool) {
	p.acknowledgements.beginRound(time.Now())
	// After an error, count is -1 and the next round retries.
	count, _, _ := unix.RawSyscall6(
		unix.SYS_EPOLL_PWAIT, uintptr(p.descriptor), uintptr(unsafe.Pointer(&p.events)), maxEventCount, 0, 0, 0,
	)
	for index := range int(count) {
		visit(p.owners[p.events[index].Fd])
	}
	return count < maxEventCount
}

func (p *poller) close() { _ = unix.Close(p.descriptor) }

// newStream moves a TCP connection to a new descriptor and closes conn. Otherwise
// each packet would still wake a thread in the runtime's own poller.
func (p *poller) newStream(conn net.Conn, owner *Conn) (stream, error) {
	tcpConn, isTCP := conn.(*net.TCPConn)
	if !isTCP {
		return newPortableStream(conn, owner), nil
	}
	defer conn.Close()
	raw, err := tcpConn.SyscallConn()
	if err != nil {
		return nil, err
	}
	s := &descriptorStream{poller: p, owner: owner}
	controlErr := raw.Control(
		func(descriptor uintptr) { s.descriptor, err = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0) },
	)
	return s, errors.Join(controlErr, os.NewSyscallError("fcntl", err))
}

// descriptorStream is a non-blocking TCP socket.
type descriptorStream struct {
	poller                   *poller
	owner                    *Conn
	descriptor               int
	isWriteBlocked, isClosed bool
	// isUnanswered is true from a read until the next write.
	isUnanswered bool
}

func (s *descriptorStream) start() error {
	s.poller.owners[int32(s.descriptor)] = s.owner
	return s.registerEvents(unix.EPOLL_CTL_ADD)
}

func (s *descriptorStream) registerEvents(operation int) error {
	event := unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(s.descriptor)}
	if s.isWriteBlocked {
		event.Events |= unix.EPOLLOUT
	}
	return unix.EpollCtl(s.poller.descriptor, operation, s.descriptor, &event)
}

func (s *descriptorStream) read(buffer []byte) (int, error) {
	length, errno := tcp.TransferBytes(unix.SYS_RECVFROM, uintptr(s.descriptor), buffer)
	if length == 0 {
		return 0, io.EOF
	}
	s.poller.acknowledgements.recordRead(s)
	return ignoreTemporaryError(length, errno)
}

func (s *descriptorStream) write(data []byte) (int, error) {
	length, err := ignoreTemporaryError(tcp.TransferBytes(unix.SYS_SENDTO, uintptr(s.descriptor), data))
	s.isUnanswered = false
	if isBlocked := length < len(data); err == nil && isBlocked != s.isWriteBlocked {
		s.isWriteBlocked = isBlocked
		err = s.registerEvents(unix.EPOLL_CTL_MOD)
	}
	return length, err
}

func (s *descriptorStream) close() {
	// Closing alone would leave the registration while a forked child has not yet called exec.
	_ = s.registerEvents(unix.EPOLL_CTL_DEL)
	delete(s.poller.owners, int32(s.descriptor))
	_ = unix.Close(s.descriptor)
	s.isClosed = true
}

func ignoreTemporaryError(length int, errno unix.Errno) (int, error) {
	if errno != 0 && errno != unix.EAGAIN && errno != unix.EINTR {
		return 0, errno
	}
	return max(length, 0), nil
}
