//go:build !linux

package network

import "syscall"

// limitPacketSize does nothing on this system. A Linux node announces the limit for both ends.
func limitPacketSize(syscall.RawConn, int) error { return nil }
