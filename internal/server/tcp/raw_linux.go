package tcp

import (
	"io"
	"net"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// UseRawCalls makes a TCP connection read and write through [TransferBytes]. It returns any other unchanged.
func UseRawCalls(conn net.Conn) net.Conn {
	if tcpConn, isTCP := conn.(*net.TCPConn); isTCP {
		if raw, err := tcpConn.SyscallConn(); err == nil {
			return rawConn{conn, raw}
		}
	}
	return conn
}

// TransferBytes calls SYS_RECVFROM or SYS_SENDTO with a buffer that is not empty. The call never blocks, so it is
// raw: an ordinary one wakes the runtime's monitor thread, which then polls every 20 µs.
func TransferBytes(call, descriptor uintptr, buffer []byte) (int, unix.Errno) {
	length, _, errno := unix.RawSyscall6(call, descriptor,
		uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)), unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL, 0, 0)
	return int(length), errno
}

type rawConn struct {
	net.Conn
	raw syscall.RawConn
}

func (c rawConn) Read(buffer []byte) (int, error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	length, err := transferWhenReady(c.raw.Read, unix.SYS_RECVFROM, "recvfrom", buffer)
	if length == 0 && err == nil {
		return 0, io.EOF
	}
	return length, err
}

func (c rawConn) Write(data []byte) (written int, err error) {
	for length := 0; written < len(data) && err == nil; written += length {
		length, err = transferWhenReady(c.raw.Write, unix.SYS_SENDTO, "sendto", data[written:])
	}
	return written, err
}

// transferWhenReady makes one successful call. poll waits for the socket, and applies its deadline.
func transferWhenReady(poll func(func(uintptr) bool) error, call uintptr, name string, buffer []byte) (int, error) {
	var length int
	var errno unix.Errno
	err := poll(func(descriptor uintptr) (isDone bool) {
		length, errno = TransferBytes(call, descriptor, buffer)
		return errno != unix.EAGAIN
	})
	if err == nil && errno != 0 {
		err = os.NewSyscallError(name, errno)
	}
	return max(length, 0), err
}

// InspectInput consumes no input, and does not block.
func InspectInput(conn net.Conn) (state InputState) {
	controlSocket(conn, func(descriptor int) {
		length, _ := unix.IoctlGetInt(descriptor, unix.SIOCINQ) // It is 0 after an error.
		if info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			state = InputState{
				HasInput: length > 0, IsClosed: info.State != unix.BPF_TCP_ESTABLISHED,
				Age: time.Duration(info.Last_data_recv) * time.Millisecond,
			}
		}
	})
	return state
}

// PeekInput returns the start of the unread input of conn, in buffer. It consumes no input, and does not block.
func PeekInput(conn net.Conn, buffer []byte) []byte {
	length := 0
	controlSocket(conn, func(descriptor int) {
		length, _, _ = unix.Recvfrom(descriptor, buffer, unix.MSG_PEEK|unix.MSG_DONTWAIT) // It is -1 after an error.
	})
	return buffer[:max(length, 0)]
}

// CountBacklog returns the number of connections that are known to wait for the Accept of listener.
func CountBacklog(listener net.Listener) (count int) {
	controlSocket(listener, func(descriptor int) {
		// For a listening socket, Unacked is the length of the accept queue.
		if info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			count = int(info.Unacked)
		}
	})
	return count
}

// controlSocket does nothing if socket is wrapped, or closed, which its next call reports.
func controlSocket(socket any, control func(descriptor int)) {
	if conn, hasDescriptor := socket.(syscall.Conn); hasDescriptor {
		if raw, err := conn.SyscallConn(); err == nil {
			_ = raw.Control(func(descriptor uintptr) { control(int(descriptor)) })
		}
	}
}
