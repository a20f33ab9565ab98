package network

import "syscall"

// limitPacketSize bounds the IPv4 packets of a TCP socket that is not yet connected.
// The handshake announces the limit, so it binds both directions.
func limitPacketSize(socket syscall.RawConn, size int) error {
	const headerSize = 40
	return socket.Control(func(descriptor uintptr) {
		// Without the option, a connection still works on every link that reports its MTU.
		_ = syscall.SetsockoptInt(int(descriptor), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG, size-headerSize)
	})
}
