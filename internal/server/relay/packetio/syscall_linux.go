package packetio

import (
	"net/netip"
	"os"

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
