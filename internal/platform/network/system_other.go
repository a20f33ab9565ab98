//go:build !linux && !darwin && !windows

package network

import (
	"errors"
	"net"
	"net/netip"
)

func bindToDevice(uintptr, net.Interface, netip.Addr) error { return errors.ErrUnsupported }

func listRoutes() ([]systemRoute, error) { return nil, errors.ErrUnsupported }

func isWWANDevice(device) bool { return false }
