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

// exchangeArray moves array to the storage worker and back, and copies the result to destination.
func (d directory) exchangeArray(method, name string, offset int64, array js.Value, destination []byte) (int, error) {
	returned, err := awaitPromise(d.storage.Call(method, name, offset, d.host.Call("markForTransfer", array)))
	if err != nil {
		return 0, err
	}
	defer releaseArray(returned)
	return js.CopyBytesToGo(destination, returned), nil
}

func (d directory) ReadAt(name string, buffer []byte, offset int64) (int, error) {
	length, err := d.exchangeArray("readFile", name, offset, takeArray(len(buffer)), buffer)
	if err == nil && length < len(buffer) {
		err = io.EOF
	}
	return length, err
}

func (d directory) WriteAt(name string, data []byte, offset int64) error {
	_, err := d.exchangeArray("writeFile", name, offset, takeFilledArray(data), nil)
	return err
}

func (d directory) Flush(name string) error  { return d.callStorage("flushFile", name) }
func (d directory) Close(name string) error  { return d.callStorage("closeFile", name) }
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
