package wsloop

import (
	"bytes"
	"crypto/tls"
	"reflect"
	"unsafe"
)

// tlsBuffers points to the input buffers of a tls.Conn. They keep the size of the largest message, at least the
// 4 kB that the ClientHello needed, and crypto/tls has no call that frees them. So a socket borrows its
// loop's buffer while it reads, and owns memory only for an incomplete record. The zero value does nothing.
type tlsBuffers struct {
	records, handshake *bytes.Buffer
	// plaintext reads from the memory of records.
	plaintext *bytes.Reader
}

// findTLSBuffers returns the zero value for a plain connection, and for a release of Go that has other fields.
func findTLSBuffers(secured any) tlsBuffers {
	conn, isTLS := secured.(*tls.Conn)
	if !isTLS {
		return tlsBuffers{}
	}
	buffers := tlsBuffers{
		records: findField[bytes.Buffer](conn, "rawInput"), handshake: findField[bytes.Buffer](conn, "hand"),
		plaintext: findField[bytes.Reader](conn, "input"),
	}
	if buffers.records == nil || buffers.handshake == nil || buffers.plaintext == nil {
		return tlsBuffers{}
	}
	return buffers
}

func findField[Field any](conn *tls.Conn, name string) *Field {
	field := reflect.ValueOf(conn).Elem().FieldByName(name)
	if !field.IsValid() || field.Type() != reflect.TypeFor[Field]() {
		return nil
	}
	return (*Field)(unsafe.Pointer(field.UnsafeAddr()))
}

// borrowMemory makes the connection read into shared, unless it has unread input. releaseMemory must follow.
func (b tlsBuffers) borrowMemory(shared []byte) (isBorrowed bool) {
	if b.records == nil || b.records.Len() > 0 || b.plaintext.Len() > 0 {
		return false
	}
	*b.records = *bytes.NewBuffer(shared[:0])
	return true
}

// releaseMemory follows a read that has consumed all plaintext.
func (b tlsBuffers) releaseMemory(isBorrowed bool) {
	if b.records == nil || b.plaintext.Len() > 0 {
		return
	}
	b.plaintext.Reset(nil)
	if b.records.Len() == 0 {
		*b.records = bytes.Buffer{}
	} else if isBorrowed {
		*b.records = *bytes.NewBuffer(bytes.Clone(b.records.Bytes()))
	}
	if b.handshake.Len() == 0 {
		*b.handshake = bytes.Buffer{}
	}
}
