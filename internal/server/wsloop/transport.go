package wsloop

import (
	"net"
	"os"
)

// errNoInput is a timeout, the only read error after which a TLS connection stays usable.
var errNoInput = os.ErrDeadlineExceeded

// transport is the layer under TLS. During the handshake it uses Conn. Afterwards
// Conn is nil, and it only exchanges buffers with the loop, so TLS never blocks.
type transport struct {
	net.Conn
	input, output []byte
}

func (t *transport) Read(buffer []byte) (int, error) {
	if t.Conn != nil {
		return t.Conn.Read(buffer)
	}
	if len(t.input) == 0 {
		return 0, errNoInput
	}
	length := copy(buffer, t.input)
	t.input = t.input[length:]
	return length, nil
}

func (t *transport) Write(data []byte) (int, error) {
	if t.Conn != nil {
		return t.Conn.Write(data)
	}
	t.output = append(t.output, data...)
	return len(data), nil
}
