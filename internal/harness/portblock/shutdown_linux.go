package portblock

import (
	"net"
	"syscall"
)

// shutDownSocket ends the listening state for every descriptor of the socket. It does nothing if listener is closed.
func shutDownSocket(listener *net.TCPListener) {
	if raw, err := listener.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { _ = syscall.Shutdown(int(descriptor), syscall.SHUT_RDWR) })
	}
}
