package tcp

import (
	"io"
	"net"
	"os"
	"syscall"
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
