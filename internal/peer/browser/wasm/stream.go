//go:build js && wasm

package main

import (
	"io"
	"syscall/js"

	"github.com/galewright/galewright/internal/peer/browser/filestore"
)

// blobReader is an io.Reader on a Blob.
type blobReader struct{ reader js.Value }

func newBlobReader(blob js.Value) blobReader {
	return blobReader{blob.Call("stream").Call("getReader", map[string]any{"mode": "byob"})}
}

func (r blobReader) Read(buffer []byte) (int, error) {
	result, err := awaitPromise(r.reader.Call("read", takeArray(len(buffer))))
	if err != nil {
		return 0, err
	}
	if result.Get("done").Bool() {
		return 0, io.EOF
	}
	defer releaseArray(result.Get("value"))
	return js.CopyBytesToGo(buffer, result.Get("value")), nil
}

// hostHash is the host's SHA-256, which is several times as fast as Go's in WebAssembly.
type hostHash struct{ hasher js.Value }

func (p *peer) createHash() (filestore.Hash, error) {
	hasher, err := awaitPromise(p.host.Call("createHash"))
	return hostHash{hasher}, err
}

func (h hostHash) Write(data []byte) (int, error) {
	array := takeFilledArray(data)
	h.hasher.Call("update", array)
	releaseArray(array)
	return len(data), nil
}

func (h hostHash) Sum(prefix []byte) []byte {
	return append(prefix, importBytes(h.hasher.Call("digest", "binary"))...)
}
