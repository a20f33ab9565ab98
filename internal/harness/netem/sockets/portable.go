//go:build !linux

package sockets

import (
	"time"

	"github.com/galewright/galewright/internal/platform/network"
)

// Factory opens sockets.
type Factory struct{ network.Host }

// NewFactory returns a factory, which the caller closes after its sockets. Only
// on Linux does it report how long datagrams waited to be read.
func NewFactory(func(time.Duration)) (*Factory, error) { return &Factory{}, nil }

// Close releases the factory.
func (*Factory) Close() error { return nil }

// ReadSockets returns false, because each socket has its own reading goroutine.
func (*Factory) ReadSockets() bool { return false }
