//go:build js && wasm

package main

import (
	"encoding/binary"
	"syscall/js"
	"time"

	"github.com/galewright/galewright/internal/peer/transport"
	"github.com/galewright/galewright/internal/wire"
)

// batchHeaderSize is the size of the path ID, route ID and length that precede each datagram of a batch. The
// other half is web/src/carrier/datagram-batch.ts.
const batchHeaderSize = 12

// receiveBatch passes the datagrams in the first size bytes of array to the engine.
func (p *peer) receiveBatch(now time.Duration, array js.Value, size int) {
	if size == 0 {
		return
	}
	batch := make([]byte, size)
	js.CopyBytesToGo(batch, array)
	for len(batch) > 0 {
		path := wire.PathID(binary.LittleEndian.Uint32(batch))
		route := transport.RouteID(binary.LittleEndian.Uint32(batch[4:]))
		end := batchHeaderSize + int(binary.LittleEndian.Uint32(batch[8:]))
		p.engine.DatagramReceived(now, path, route, wire.Datagram{Bytes: batch[batchHeaderSize:end:end]})
		batch = batch[end:]
	}
}

func (p *peer) SendDatagrams(path wire.PathID, route transport.RouteID, datagrams []wire.Datagram) {
	for _, datagram := range datagrams {
		for _, field := range [...]uint32{uint32(path), uint32(route), uint32(len(datagram.Bytes))} {
			p.outgoing = binary.LittleEndian.AppendUint32(p.outgoing, field)
		}
		p.outgoing = append(p.outgoing, datagram.Bytes...)
	}
}

// takeBatch moves the outgoing datagrams to array and returns their size. It drops a batch that does not fit.
func (p *peer) takeBatch(array js.Value) int {
	batch := p.outgoing
	p.outgoing = batch[:0]
	if len(batch) == 0 || js.CopyBytesToJS(array, batch) < len(batch) {
		return 0
	}
	return len(batch)
}
