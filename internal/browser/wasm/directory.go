//go:build js && wasm

package main

import (
	"io"
	"syscall/js"
)

// directory implements filestore.Directory with the storage worker.
type directory struct{ host, storage js.Value }

func (d directory) callStorage(method string, arguments ...any) error {
	_, err := awaitPromise(d.storage.Call(method, arguments...))
	return err
}

func (d directory) ReadAt(name string, buffer []byte, offset int64) (int, error) {
	return awaitBytes(buffer, d.storage.Call("readFile", name, offset, len(buffer)))
}

func (d directory) WriteAt(name string, data []byte, offset int64) error {
	return d.callStorage("writeFile", name, offset, d.host.Call("markForTransfer", exportBytes(data)))
}

func (d directory) Flush(name string) error  { return d.callStorage("flushFile", name) }
func (d directory) Close(name string) error  { return d.callStorage("closeFile", name) }
func (d directory) Remove(name string) error { return d.callStorage("removeFile", name) }

func (d directory) ListNames() ([]string, error) {
	names, err := awaitPromise(d.storage.Call("listFiles"))
	if err != nil {
		return nil, err
	}
	return importStrings(names), nil
}

// blobReader is an io.ReaderAt on a JavaScript Blob.
type blobReader struct{ blob js.Value }

func (r blobReader) ReadAt(buffer []byte, offset int64) (int, error) {
	return awaitBytes(buffer, r.blob.Call("slice", offset, offset+int64(len(buffer))).Call("arrayBuffer"))
}

// awaitBytes fills buffer from a promise of an ArrayBuffer, and returns io.EOF if that is shorter.
func awaitBytes(buffer []byte, promise js.Value) (int, error) {
	content, err := awaitPromise(promise)
	if err != nil {
		return 0, err
	}
	length := js.CopyBytesToGo(buffer, uint8Array.New(content))
	releaseBuffer(content)
	if length < len(buffer) {
		return length, io.EOF
	}
	return length, nil
}
