package network

import "syscall"

// limitSegmentSize is a Control function of a dialer or listener that applies
// [MaxTCPPacketSize]. The handshake announces the limit, so it binds both directions.
func limitSegmentSize(_, _ string, socket syscall.RawConn) error {
	const headerSize = 40
	return socket.Control(func(descriptor uintptr) {
		// Without the option, a connection still works on every link that reports its MTU.
		_ = syscall.SetsockoptInt(int(descriptor), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG, MaxTCPPacketSize-headerSize)
	})
}
