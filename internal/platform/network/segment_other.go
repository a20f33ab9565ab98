//go:build !linux

package network

import "syscall"

// limitSegmentSize does nothing on this system. A Linux node announces the limit for both ends.
func limitSegmentSize(_, _ string, _ syscall.RawConn) error { return nil }
