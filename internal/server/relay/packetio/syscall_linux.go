package packetio

import (
	"encoding/binary"
	"net/netip"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxBatchSize is the number of messages per system call. Larger batches gain
// nothing, and this many buffers stay in the L2 cache.
const maxBatchSize = 32

func (o Options) getBatchSize() int {
	if o.DisableBatching {
		return 1
	}
	return maxBatchSize
}

// messageHeader is struct mmsghdr.
type messageHeader struct {
	unix.Msghdr
	length uint32
}

// segmentOption is the control message that sets a message's GSO segment size.
type segmentOption struct {
	header unix.Cmsghdr
	size   uint16
}

// socketAddress is a struct sockaddr_in6, or a sockaddr_in in its first bytes.
type socketAddress struct {
	family uint16
	port   [2]byte
	ipv4   [4]byte // sin_addr, or sin6_flowinfo
	ipv6   [16]byte
	_      uint32
}

func encodeAddress(address netip.AddrPort) socketAddress {
	var encoded socketAddress
	binary.BigEndian.PutUint16(encoded.port[:], address.Port())
	if address.Addr().Is4() {
		encoded.family, encoded.ipv4 = unix.AF_INET, address.Addr().As4()
	} else {
		encoded.family, encoded.ipv6 = unix.AF_INET6, address.Addr().As16()
	}
	return encoded
}

func (a *socketAddress) decode() netip.AddrPort {
	port := binary.BigEndian.Uint16(a.port[:])
	if a.family == unix.AF_INET {
		return netip.AddrPortFrom(netip.AddrFrom4(a.ipv4), port)
	}
	return netip.AddrPortFrom(netip.AddrFrom16(a.ipv6), port)
}

func newMessageHeader(address *socketAddress, vectors []unix.Iovec) messageHeader {
	header := messageHeader{Msghdr: unix.Msghdr{Name: (*byte)(unsafe.Pointer(address)), Namelen: unix.SizeofSockaddrInet6, Iov: &vectors[0]}}
	header.SetIovlen(len(vectors))
	return header
}

// setSegmentSize makes the kernel split the message into datagrams. option is its storage.
func (h *messageHeader) setSegmentSize(option *segmentOption, size int) {
	*option = segmentOption{header: unix.Cmsghdr{Level: unix.SOL_UDP, Type: unix.UDP_SEGMENT}, size: uint16(size)}
	option.header.SetLen(unix.CmsgLen(2))
	h.Control = (*byte)(unsafe.Pointer(option))
	h.SetControllen(unix.CmsgSpace(2))
}

func newVector(buffer []byte) unix.Iovec {
	vector := unix.Iovec{Base: unsafe.SliceData(buffer)}
	vector.SetLen(len(buffer))
	return vector
}

// callWithMessages bypasses the Go scheduler, since the descriptor is non-blocking.
func callWithMessages(systemCall uintptr, descriptor int, messages []messageHeader) (int, unix.Errno) {
	count, _, errno := unix.RawSyscall6(systemCall, uintptr(descriptor), uintptr(unsafe.Pointer(&messages[0])), uintptr(len(messages)), 0, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(count), 0
}

// configureFamily keeps an IPv6 socket from receiving IPv4. On an IPv4 socket it clears
// the DF bit, which Linux sets by default (RFC 8656 section 14).
func configureFamily(descriptor int, address netip.Addr) error {
	if address.Is4() {
		return unix.SetsockoptInt(descriptor, unix.IPPROTO_IP, unix.IP_MTU_DISCOVER, unix.IP_PMTUDISC_OMIT)
	}
	return unix.SetsockoptInt(descriptor, unix.IPPROTO_IPV6, unix.IPV6_V6ONLY, 1)
}

// bindDescriptor binds descriptor, and returns its address with the port filled in.
func bindDescriptor(descriptor int, address netip.AddrPort) (netip.AddrPort, error) {
	var requested unix.Sockaddr = &unix.SockaddrInet6{Addr: address.Addr().As16(), Port: int(address.Port())}
	if address.Addr().Is4() {
		requested = &unix.SockaddrInet4{Addr: address.Addr().As4(), Port: int(address.Port())}
	}
	if err := configureFamily(descriptor, address.Addr()); err != nil {
		return address, os.NewSyscallError("setsockopt", err)
	}
	if err := unix.Bind(descriptor, requested); err != nil {
		return address, os.NewSyscallError("bind", err)
	}
	bound, err := unix.Getsockname(descriptor)
	switch bound := bound.(type) {
	case *unix.SockaddrInet4:
		address = netip.AddrPortFrom(address.Addr(), uint16(bound.Port))
	case *unix.SockaddrInet6:
		address = netip.AddrPortFrom(address.Addr(), uint16(bound.Port))
	}
	return address, os.NewSyscallError("getsockname", err)
}
