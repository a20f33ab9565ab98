package sockets

import (
	"encoding/binary"
	"net/netip"
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// These calls never block, so they are raw: the runtime would otherwise hand the
// processor to another thread during any call over 20 µs. They also allocate nothing.

// swapPort converts between host and network byte order.
func swapPort(port uint16) uint16 {
	return binary.NativeEndian.Uint16([]byte{byte(port >> 8), byte(port)})
}

// pollEvents fills events without waiting. With valid arguments, the call cannot fail.
func pollEvents(epoll int, events []unix.EpollEvent) (readyCount int) {
	count, _, _ := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(epoll),
		uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), 0, 0, 0)
	return max(0, int(count))
}

func sendDatagram(descriptor int, packet []byte, destination netip.AddrPort) error {
	address := unix.RawSockaddrInet4{
		Family: unix.AF_INET, Addr: destination.Addr().As4(), Port: swapPort(destination.Port()),
	}
	_, _, errno := unix.RawSyscall6(unix.SYS_SENDTO, uintptr(descriptor),
		uintptr(unsafe.Pointer(unsafe.SliceData(packet))),
		uintptr(len(packet)), 0, uintptr(unsafe.Pointer(&address)), unix.SizeofSockaddrInet4)
	if errno != 0 {
		return os.NewSyscallError("sendto", errno)
	}
	return nil
}

func receiveDatagram(descriptor int, buffer []byte) (length int, source netip.AddrPort, received bool) {
	var address unix.RawSockaddrInet4
	addressSize := uint32(unix.SizeofSockaddrInet4)
	size, _, errno := unix.RawSyscall6(unix.SYS_RECVFROM, uintptr(descriptor), uintptr(unsafe.Pointer(&buffer[0])),
		uintptr(len(buffer)), 0, uintptr(unsafe.Pointer(&address)), uintptr(unsafe.Pointer(&addressSize)))
	return int(size), netip.AddrPortFrom(netip.AddrFrom4(address.Addr), swapPort(address.Port)), errno == 0
}

// getDatagramAge returns the time since the last datagram read from descriptor reached the
// kernel. The first call on a socket enables its timestamps.
func getDatagramAge(descriptor int) (age time.Duration, known bool) {
	var arrival unix.Timeval
	_, _, errno := unix.RawSyscall(unix.SYS_IOCTL, uintptr(descriptor), unix.SIOCGSTAMP, uintptr(unsafe.Pointer(&arrival)))
	return max(0, time.Since(time.Unix(arrival.Unix()))), errno == 0
}
