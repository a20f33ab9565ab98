//go:build !linux

package tcp

import "net"

// UseRawCalls returns conn. Only Linux has the optimization.
func UseRawCalls(conn net.Conn) net.Conn { return conn }
