package udpmessage

import (
	"encoding/binary"
	"net/netip"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Header is struct mmsghdr.
type Header struct {
	unix.Msghdr
	// Length is the number of bytes that the call has transferred.
	Length uint32
}

// SegmentOption is the control message that sets a message's GSO segment size.
type SegmentOption struct {
	header unix.Cmsghdr
	size   uint16
}

// Address is a struct sockaddr_in6, or a sockaddr_in in its first bytes.
type Address struct {
	Family uint16
	port   [2]byte
	ipv4   [4]byte // sin_addr, or sin6_flowinfo
	ipv6   [16]byte
	_      uint32
}

// EncodeAddress drops the zone of address.
func EncodeAddress(address netip.AddrPort) Address {
	var encoded Address
	binary.BigEndian.PutUint16(encoded.port[:], address.Port())
	if address.Addr().Is4() {
		encoded.Family, encoded.ipv4 = unix.AF_INET, address.Addr().As4()
	} else {
		encoded.Family, encoded.ipv6 = unix.AF_INET6, address.Addr().As16()
	}
	return encoded
}

// Decode is the inverse of [EncodeAddress].
func (a *Address) Decode() netip.AddrPort {
	port := binary.BigEndian.Uint16(a.port[:])
	if a.Family == unix.AF_INET {
		return netip.AddrPortFrom(netip.AddrFrom4(a.ipv4), port)
	}
	return netip.AddrPortFrom(netip.AddrFrom16(a.ipv6), port)
}

// NewHeader returns the header of one message, which refers to address and vectors.
func NewHeader(address *Address, vectors []unix.Iovec) Header {
	header := Header{Msghdr: unix.Msghdr{Name: (*byte)(unsafe.Pointer(address)), Namelen: unix.SizeofSockaddrInet6, Iov: &vectors[0]}}
	header.SetIovlen(len(vectors))
	return header
}

// SetSegmentSize makes the kernel split the message into datagrams. option is its storage.
func (h *Header) SetSegmentSize(option *SegmentOption, size int) {
	*option = SegmentOption{header: unix.Cmsghdr{Level: unix.SOL_UDP, Type: unix.UDP_SEGMENT}, size: uint16(size)}
	option.header.SetLen(unix.CmsgLen(2))
	h.Control = (*byte)(unsafe.Pointer(option))
	h.SetControllen(unix.CmsgSpace(2))
}

// NewVector returns a vector that refers to buffer.
func NewVector(buffer []byte) unix.Iovec {
	vector := unix.Iovec{Base: unsafe.SliceData(buffer)}
	vector.SetLen(len(buffer))
	return vector
}

// TransferMessages calls sendmmsg or recvmmsg. It bypasses the Go scheduler, so descriptor must be non-blocking.
func TransferMessages(systemCall uintptr, descriptor int, messages []Header) (int, unix.Errno) {
	count, _, errno := unix.RawSyscall6(systemCall, uintptr(descriptor), uintptr(unsafe.Pointer(&messages[0])), uintptr(len(messages)), 0, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(count), 0
}
