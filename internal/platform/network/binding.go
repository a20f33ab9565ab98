package network

import (
	"errors"
	"net/netip"
	"syscall"
)

// socketBinding ties the sockets with the address local to one device.
type socketBinding struct {
	local      netip.Addr
	bindSocket func(descriptor uintptr, local netip.Addr) error
	// device is the zero value if no device has the address.
	device device
	// guard is nil for the uplinks that the application lists, which may lie outside a tunnel on purpose.
	guard *routeGuard
}

// selectBinding prefers the device called name among several with the address local.
func (h Host) selectBinding(local netip.Addr, name string) socketBinding {
	binding := socketBinding{local: local, bindSocket: h.BindSocket}
	if !local.IsGlobalUnicast() {
		return binding
	}
	getState := h.getCache().getStatePromptly
	if h.Poller != nil {
		getState = h.getCache().getLatestState
	}
	for _, device := range getState().devices {
		if device.hasAddress(local) && (device.Name == name || !binding.isBound()) {
			if binding.device = device; device.Name == name {
				break
			}
		}
	}
	if h.usesDiscovery() {
		binding.guard = h.getCache().guard
	}
	return binding
}

// isBound is false for a device without a default route, which the routing table selects by itself.
func (b socketBinding) isBound() bool { return b.device.hasDefaultRoute() }

func (b socketBinding) isDiverted(remote netip.Addr) bool {
	return b.guard.isDiverted(b.device.Index, remote)
}

func (b socketBinding) checkDestination(destination netip.Addr) error {
	// A bound socket would send even a packet for a loopback address through its device.
	if destination.IsLoopback() && b.isBound() {
		return syscall.ENETUNREACH
	}
	if b.isDiverted(destination) {
		return ErrTunnelBypass
	}
	return nil
}

// applyToSocket makes the packets of socket leave by the device. A bound address
// alone does not: with two default routes, Linux and macOS still take the first.
func (b socketBinding) applyToSocket(socket syscall.RawConn) (err error) {
	if !b.local.IsGlobalUnicast() {
		return nil
	}
	controlErr := socket.Control(func(descriptor uintptr) {
		if b.bindSocket != nil {
			err = b.bindSocket(descriptor, b.local)
		} else if b.isBound() {
			// If the system refuses, the socket still works on the first uplink and under source routing.
			_ = bindToDevice(descriptor, b.device.Interface, b.local)
		}
	})
	return errors.Join(controlErr, err)
}
