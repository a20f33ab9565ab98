//go:build !linux

package tcp

import "net"

// UseRawCalls returns conn. Only Linux has the optimization.
func UseRawCalls(conn net.Conn) net.Conn { return conn }

// PeekInput returns nil.
func PeekInput(net.Conn, []byte) []byte { return nil }

// CountBacklog returns 0, since the length of the accept queue is unknown here.
func CountBacklog(net.Listener) int { return 0 }

// InspectInput returns the zero value.
func InspectInput(net.Conn) InputState { return InputState{} }
