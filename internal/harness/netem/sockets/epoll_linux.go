package sockets

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"net/netip"
	"os"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/galewright/galewright/internal/platform/network"
)

const (
	// receiveBufferSize is requested so that the kernel drops nothing while the
	// reading goroutine is descheduled. It is a limit, not an allocation.
	receiveBufferSize = 4 << 20
	// eventBatchSize is the number of ready sockets that one epoll_wait returns.
	eventBatchSize = 256
	// lagSamplePeriod is the number of datagrams per sample of the time spent in the kernel's buffer.
	lagSamplePeriod = 16
)

// Factory opens sockets.
type Factory struct {
	// No thread ever waits on epoll, so a datagram's arrival wakes none.
	epoll     int
	recordLag func(time.Duration)

	// These fields belong to the caller of ReadSockets.
	events    [eventBatchSize]unix.EpollEvent
	buffer    [math.MaxUint16]byte
	readCount int

	mutex   sync.Mutex // protects sockets
	sockets map[int]*udpSocket
}

// NewFactory returns a factory, which the caller closes after its sockets. It
// calls recordLag with samples of how long datagrams waited to be read.
func NewFactory(recordLag func(time.Duration)) (*Factory, error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	return &Factory{epoll: descriptor, recordLag: recordLag, sockets: map[int]*udpSocket{}}, nil
}

// Close releases the factory. It must not overlap another call.
func (f *Factory) Close() error {
	err := unix.Close(f.epoll)
	f.epoll = -1
	return os.NewSyscallError("close", err)
}

// ReadSockets passes one datagram from each ready socket to its receiver, and reports
// whether there was any. It does not wait. epoll is level triggered, so no read
// is spent on finding a socket empty.
func (f *Factory) ReadSockets() bool {
	readyCount := pollEvents(f.epoll, f.events[:])
	for _, event := range f.events[:readyCount] {
		f.mutex.Lock()
		socket := f.sockets[int(event.Fd)]
		f.mutex.Unlock()
		if socket != nil {
			socket.readDatagram(f.buffer[:], f.readCount%lagSamplePeriod == 0)
			f.readCount++
		}
	}
	return readyCount > 0
}

// DialTCP connects to address from the IP local.
func (*Factory) DialTCP(ctx context.Context, local netip.Addr, address string) (net.Conn, error) {
	dialer := net.Dialer{
		LocalAddr: net.TCPAddrFromAddrPort(netip.AddrPortFrom(local, 0)),
		KeepAlive: -1,
		// A port that bind picks is unavailable to every connect on the machine,
		// whatever its IP: 28,000 of them would exhaust the ephemeral range.
		Control: func(_, _ string, conn syscall.RawConn) error {
			return conn.Control(func(descriptor uintptr) {
				_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1)
			})
		},
	}
	return dialer.DialContext(ctx, "tcp", address)
}

// ListenUDP binds an ephemeral port on the IPv4 address local.
func (f *Factory) ListenUDP(local netip.Addr, receive network.Receiver) (network.Socket, error) {
	descriptor, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, os.NewSyscallError("socket", err)
	}
	socket := &udpSocket{factory: f, descriptor: descriptor, receive: receive}
	f.mutex.Lock()
	f.sockets[descriptor] = socket
	f.mutex.Unlock()
	if err := socket.bindAndRegister(local); err != nil {
		return nil, errors.Join(fmt.Errorf("listen on %s: %w", local, err), socket.Close())
	}
	return socket, nil
}

type udpSocket struct {
	factory *Factory
	address netip.AddrPort
	receive network.Receiver

	// mutex keeps descriptor from being closed and reused during a system call.
	mutex      sync.RWMutex
	descriptor int // -1 after Close, which makes system calls fail
}

func (s *udpSocket) bindAndRegister(local netip.Addr) error {
	if err := unix.SetsockoptInt(s.descriptor, unix.SOL_SOCKET, unix.SO_RCVBUF, receiveBufferSize); err != nil {
		return err
	}
	getDatagramAge(s.descriptor)
	if err := unix.Bind(s.descriptor, &unix.SockaddrInet4{Addr: local.As4()}); err != nil {
		return err
	}
	bound, err := syscall.Getsockname(s.descriptor)
	if err != nil {
		return err
	}
	s.address = netip.AddrPortFrom(local, uint16(bound.(*syscall.SockaddrInet4).Port))
	return unix.EpollCtl(s.factory.epoll, unix.EPOLL_CTL_ADD, s.descriptor,
		&unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(s.descriptor)})
}

func (s *udpSocket) readDatagram(buffer []byte, isLagSample bool) {
	var age time.Duration
	s.mutex.RLock()
	length, source, received := receiveDatagram(s.descriptor, buffer)
	if isLagSample {
		age, isLagSample = getDatagramAge(s.descriptor)
	}
	s.mutex.RUnlock()
	if !received {
		return
	}
	if isLagSample {
		s.factory.recordLag(age)
	}
	s.receive(bytes.Clone(buffer[:length]), source)
}

func (s *udpSocket) WriteTo(packet []byte, destination netip.AddrPort) error {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return sendDatagram(s.descriptor, packet, destination)
}

func (s *udpSocket) LocalAddr() netip.AddrPort { return s.address }

func (s *udpSocket) Close() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.factory.mutex.Lock()
	delete(s.factory.sockets, s.descriptor)
	s.factory.mutex.Unlock()
	err := unix.Close(s.descriptor)
	s.descriptor = -1
	return os.NewSyscallError("close", err)
}
