//go:build !linux

package packetio

// New starts an engine. This operating system has only the portable one.
func New(Options) (Engine, error) { return newPortable(), nil }
