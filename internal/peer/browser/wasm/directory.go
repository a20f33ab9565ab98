//go:build js && wasm

package main

import (
	"io"
	"syscall/js"

	"github.com/galewright/galewright/internal/peer/browser/filestore"
)

// directory implements filestore.Directory with the storage worker.
type directory struct{ host, storage js.Value }

func (d directory) callStorage(method string, arguments ...any) error {
	_, err := awaitPromise(d.storage.Call(method, arguments...))
	return err
}

func (d directory) ReadAt(name string, buffer []byte, offset int64) (int, error) {
	array, err := awaitPromise(d.storage.Call("readFile", name, offset, d.host.Call("markForTransfer", takeArray(len(buffer)))))
	if err != nil {
		return 0, err
	}
	defer releaseArray(array)
	length := js.CopyBytesToGo(buffer, array)
	if length < len(buffer) {
		return length, io.EOF
	}
	return length, nil
}

// Commit joins adjacent writes, because the storage worker stores each as a record of its own.
func (d directory) Commit(writes ...filestore.Write) error {
	totalSize := 0
	for _, write := range writes {
		totalSize += len(write.Data)
	}
	var ranges []any
	array, position, rangeStart := uint8Array.New(totalSize), 0, 0
	for index, write := range writes {
		position += js.CopyBytesToJS(array.Call("subarray", position), write.Data)
		end := write.Offset + int64(len(write.Data))
		if next := index + 1; next == len(writes) || writes[next].Name != write.Name || writes[next].Offset != end {
			size := position - rangeStart
			ranges = append(ranges, map[string]any{"name": write.Name, "offset": end - int64(size), "size": size})
			rangeStart = position
		}
	}
	return d.callStorage("commitWrites", ranges, d.host.Call("markForTransfer", array))
}

func (d directory) Remove(name string) error { return d.callStorage("removeFile", name) }

func (d directory) Hash(name string) ([]byte, error) { return d.requestDigest("hashFile", name) }

// importBlob copies blob durably, so that a transfer outlives the page, and returns its SHA-256.
func (d directory) importBlob(name string, blob js.Value) ([]byte, error) {
	return d.requestDigest("importFile", name, blob)
}

func (d directory) requestDigest(method string, arguments ...any) ([]byte, error) {
	digest, err := awaitPromise(d.storage.Call(method, arguments...))
	if err != nil {
		return nil, err
	}
	return importBytes(digest), nil
}

func (d directory) ListNames() ([]string, error) {
	names, err := awaitPromise(d.storage.Call("listFiles"))
	if err != nil {
		return nil, err
	}
	return importStrings(names), nil
}
