//go:build js && wasm

package main

import "syscall/js"

// freeBuffers holds ArrayBuffers for reuse. Go's collector cannot see the size of a
// JavaScript value, so a copy loop that allocated them would retain a whole file.
var freeBuffers = make(chan js.Value, 16)

// takeArray returns a Uint8Array of length bytes with arbitrary content.
func takeArray(length int) js.Value {
	select {
	case buffer := <-freeBuffers:
		if buffer.Get("byteLength").Int() >= length {
			return uint8Array.New(buffer, 0, length)
		}
	default:
	}
	return uint8Array.New(length)
}

func releaseArray(array js.Value) {
	select {
	case freeBuffers <- array.Get("buffer"):
	default:
	}
}
