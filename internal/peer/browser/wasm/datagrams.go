//go:build js && wasm

package main

import (
	"encoding/binary"
	"math"
	"runtime"
	"time"
	"unsafe"

	"github.com/galewright/galewright/internal/peer/transport"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/wire"
)

// The functions of this file run hundreds of times a second, so they are WebAssembly exports that exchange datagrams
// in the module's memory. A call through syscall/js costs several hundred times as much. Their caller is
// web/src/worker/engine-loop.ts.

// batchHeaderSize is the size of the path ID, route ID and length that precede each datagram of a batch. The
// other half is web/src/carrier/datagram-batch.ts.
const batchHeaderSize = 12

var (
	// runningPeer is the one peer of this instance of the module.
	runningPeer *peer
	// incomingBatch is what the next advance receives, and outgoingBatch what the next takeOutgoingBatch returns.
	incomingBatch, outgoingBatch []byte
)

// allocateIncomingBatch returns the address to which the caller copies a batch of size bytes before it calls advance.
// The engine keeps parts of a batch, so none is reused.
//
//go:wasmexport allocateIncomingBatch
func allocateIncomingBatch(size uint32) unsafe.Pointer {
	incomingBatch = make([]byte, size)
	return unsafe.Pointer(unsafe.SliceData(incomingBatch))
}

// advance returns the milliseconds until the next call, or infinity once the engine has stopped.
//
//go:wasmexport advance
func advance() float64 {
	// An export returns without running the goroutines that it has started.
	defer runtime.Gosched()
	engineMutex.Lock()
	defer engineMutex.Unlock()
	now := getTime()
	runningPeer.receiveBatch(now, incomingBatch)
	incomingBatch = nil
	deadline := runningPeer.engine.Advance(now)
	if deadline == clock.Never {
		return math.Inf(1)
	}
	return float64(deadline-now) / float64(time.Millisecond)
}

//go:wasmexport getOutgoingSize
func getOutgoingSize() uint32 { return uint32(len(outgoingBatch)) }

// takeOutgoingBatch returns the address of the datagrams to send, which is valid until the next call into the module.
//
//go:wasmexport takeOutgoingBatch
func takeOutgoingBatch() unsafe.Pointer {
	outgoingBatch = outgoingBatch[:0]
	return unsafe.Pointer(unsafe.SliceData(outgoingBatch))
}

func (p *peer) receiveBatch(now time.Duration, batch []byte) {
	for len(batch) > 0 {
		path := wire.PathID(binary.LittleEndian.Uint32(batch))
		route := transport.RouteID(binary.LittleEndian.Uint32(batch[4:]))
		end := batchHeaderSize + int(binary.LittleEndian.Uint32(batch[8:]))
		p.engine.HandleDatagram(now, path, route, wire.Datagram{Bytes: batch[batchHeaderSize:end:end]})
		batch = batch[end:]
	}
}

func (*peer) SendDatagrams(path wire.PathID, route transport.RouteID, datagrams []wire.Datagram) {
	for _, datagram := range datagrams {
		for _, field := range [...]uint32{uint32(path), uint32(route), uint32(len(datagram.Bytes))} {
			outgoingBatch = binary.LittleEndian.AppendUint32(outgoingBatch, field)
		}
		outgoingBatch = append(outgoingBatch, datagram.Bytes...)
	}
}

// Only JavaScript calls the exports, which the linter cannot see.
var _ = []any{allocateIncomingBatch, advance, getOutgoingSize, takeOutgoingBatch}
