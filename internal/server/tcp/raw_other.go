//go:build !linux

package tcp

import "net"

// UseRawCalls returns conn. Only Linux has the optimization.
func UseRawCalls(conn net.Conn) net.Conn { return conn }

// PeekInput returns nil.
func PeekInput(net.Conn, []byte) []byte { return nil }

// HasBacklog returns false.
func HasBacklog(net.Listener) bool { return false }

// InspectInput returns the zero value.
func InspectInput(net.Conn) InputState { return InputState{} }
