// Package packetio reads and writes the datagrams of many UDP sockets. It knows
// nothing of their contents.
package packetio

import "net/netip"

// MaxPacketSize is the largest datagram that is delivered; larger ones are dropped.
// It is well above the 1,500 bytes that Internet paths carry.
const MaxPacketSize = 4096

// listenerBufferSize is the kernel buffer requested for a listener: about 10 ms of
// full-size packets at one core's capacity.
const listenerBufferSize = 4 << 20

// Packet is one received datagram.
type Packet struct {
	// Data is valid until the handler returns.
	Data   []byte
	Source netip.AddrPort
	Socket Socket
}

// Handler processes one packet, and sends any output through writer. It may run
// concurrently with itself and must not block.
type Handler func(packet Packet, writer Writer)

// Socket is a bound UDP socket.
type Socket interface {
	LocalAddr() netip.AddrPort
	// Close releases the port. It does not wait for a running handler, so handlers
	// may call it.
	Close()
}

// Writer sends datagrams, on a best-effort basis. Packets of one socket and
// destination keep their order. It is not safe for concurrent use.
type Writer interface {
	// Write sends data no later than the next Flush, and does not retain it.
	Write(socket Socket, destination netip.AddrPort, data []byte)
	// Flush sends what Write has buffered. The engine flushes a handler's writer.
	Flush()
}

// Engine owns sockets and the goroutines that read them.
type Engine interface {
	// Listen binds a socket that receives from many sources at a high rate.
	Listen(address netip.AddrPort, handler Handler) (Socket, error)
	// Bind binds a socket that serves one flow.
	Bind(address netip.AddrPort, handler Handler) (Socket, error)
	// NewWriter returns a Writer for a goroutine other than a handler's.
	NewWriter() Writer
	// Close waits for running handlers. The caller closes all sockets first.
	Close()
}

// Options tune the engine that [New] returns on Linux. The zero value enables every
// technique. The Disable fields gain nothing in production: they exist to measure
// each technique alone (journal/relay-forwarding.md), or to rule out a kernel fault.
type Options struct {
	// WorkerCount is the number of forwarding threads; at least one is started.
	WorkerCount int
	// Portable selects the engine of the other operating systems.
	Portable bool
	// DisableBatching passes one message per system call.
	DisableBatching bool
	// DisableSegmentation turns off UDP GSO.
	DisableSegmentation bool
	// DisableModeration wakes a worker for every packet, which saves up to 0.35 ms of
	// delay and costs CPU time.
	DisableModeration bool
}
