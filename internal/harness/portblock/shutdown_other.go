//go:build !linux

package portblock

import "net"

// shutDownSocket does nothing, because only Linux shuts down a listening socket.
func shutDownSocket(*net.TCPListener) {}
