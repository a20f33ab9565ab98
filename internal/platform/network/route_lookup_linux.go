package network

import (
	"encoding/binary"
	"errors"
	"net/netip"
	"syscall"
)

// lookupRoute implements routeGuard.lookupRoute. Unlike a source address, the kernel's
// answer also names a tunnel that has no address in the family of remote.
func lookupRoute(remote netip.Addr, devices []device) int {
	answer, err := exchangeRouteMessage(buildRouteRequest(remote))
	if err != nil {
		return lookupRouteBySource(remote, devices)
	}
	if answer.Header.Type == syscall.RTM_NEWROUTE {
		if routes := parseRoutes(&answer); len(routes) > 0 {
			return routes[0].deviceIndex
		}
		// The address is one of this machine.
		return noRoute
	}
	// A struct nlmsgerr starts with the negated error number.
	switch syscall.Errno(-int32(binary.NativeEndian.Uint32(answer.Data))) {
	case syscall.EINVAL, syscall.EACCES, syscall.EHOSTUNREACH:
		return rejectingRoute
	case syscall.ENETUNREACH:
		return noRoute
	default:
		return lookupRouteBySource(remote, devices)
	}
}

func buildRouteRequest(remote netip.Addr) []byte {
	family, address := uint8(syscall.AF_INET6), remote.AsSlice()
	if remote.Is4() {
		family = syscall.AF_INET
	}
	attributeSize := syscall.SizeofRtAttr + len(address)
	// Encoding cannot fail for a value of fixed size.
	request, _ := binary.Append(nil, binary.NativeEndian, struct {
		syscall.NlMsghdr
		syscall.RtMsg
		syscall.RtAttr
	}{
		syscall.NlMsghdr{
			Len:  uint32(syscall.SizeofNlMsghdr + syscall.SizeofRtMsg + attributeSize),
			Type: syscall.RTM_GETROUTE, Flags: syscall.NLM_F_REQUEST,
		},
		syscall.RtMsg{Family: family, Dst_len: uint8(remote.BitLen())},
		syscall.RtAttr{Len: uint16(attributeSize), Type: syscall.RTA_DST},
	})
	return append(request, address...)
}

// exchangeRouteMessage does not block: the kernel queues its answer before the request's system call returns.
func exchangeRouteMessage(request []byte) (answer syscall.NetlinkMessage, err error) {
	const maxAnswerSize = 1024
	socket, err := syscall.Socket(syscall.AF_NETLINK, syscall.SOCK_RAW|syscall.SOCK_CLOEXEC|syscall.SOCK_NONBLOCK, syscall.NETLINK_ROUTE)
	if err != nil {
		return answer, err
	}
	defer syscall.Close(socket)
	if _, err := syscall.Write(socket, request); err != nil {
		return answer, err
	}
	buffer := make([]byte, maxAnswerSize)
	length, err := syscall.Read(socket, buffer)
	if err != nil {
		return answer, err
	}
	messages, err := syscall.ParseNetlinkMessage(buffer[:length])
	if err != nil || len(messages) == 0 || len(messages[0].Data) < syscall.SizeofRtMsg {
		return answer, errors.Join(syscall.EBADMSG, err)
	}
	return messages[0], nil
}
