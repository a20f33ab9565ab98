//go:build !linux

package sockets

import "github.com/galewright/galewright/internal/network"

// Factory opens sockets.
type Factory struct{ network.Host }

// NewFactory returns a factory, which the caller closes after its sockets.
func NewFactory() (*Factory, error) { return &Factory{}, nil }

// Close releases the factory.
func (*Factory) Close() error { return nil }
