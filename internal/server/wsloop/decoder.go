package wsloop

import (
	"bytes"
	"errors"
	"io"

	"github.com/gobwas/ws"
)

// decoder assembles messages from input that is split at any byte.
type decoder struct {
	state          ws.State
	maxMessageSize int
	// partialFrame is the start of a frame, and message the payload of the fragments before it.
	partialFrame, message []byte
	// isDiscarding is true after a protocol error or an oversized message.
	isDiscarding bool
	// headerReader is a field only to save an allocation for each frame.
	headerReader bytes.Reader
}

// frameHandler receives a control frame or a whole message, and owns payload.
type frameHandler func(opCode ws.OpCode, payload []byte)

// decodeFrames consumes all of input and does not retain it.
func (d *decoder) decodeFrames(input []byte, handle frameHandler) error {
	isContinued := len(d.partialFrame) > 0
	if isContinued {
		input = append(d.partialFrame, input...)
	}
	for d.partialFrame = nil; len(input) > 0 && !d.isDiscarding; isContinued = false {
		length, err := d.decodeFrame(input, handle)
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			if d.partialFrame = input; !isContinued {
				d.partialFrame = bytes.Clone(input)
			}
			return nil
		}
		if err != nil {
			d.isDiscarding = true
			return err
		}
		input = input[length:]
	}
	return nil
}

// decodeFrame returns the length of the first frame of input, or an EOF error if it is incomplete.
func (d *decoder) decodeFrame(input []byte, handle frameHandler) (int, error) {
	d.headerReader.Reset(input)
	header, err := ws.ReadHeader(&d.headerReader)
	start := len(input) - d.headerReader.Len()
	d.headerReader.Reset(nil)
	if err == nil {
		err = ws.CheckHeader(header, d.state)
	}
	if err != nil {
		return 0, err
	}
	var payload []byte
	if header.OpCode.IsData() {
		payload, header.Length = d.message, min(header.Length, int64(d.maxMessageSize+1-len(d.message)))
	}
	end := start + int(header.Length)
	if end > len(input) {
		return 0, io.ErrUnexpectedEOF
	}
	if payload = append(payload, input[start:end]...); header.Masked {
		ws.Cipher(payload[len(payload)-int(header.Length):], header.Mask, 0)
	}
	if header.OpCode.IsData() {
		d.isDiscarding = len(payload) > d.maxMessageSize
		if !header.Fin && !d.isDiscarding {
			d.message, d.state = payload, d.state.Set(ws.StateFragmented)
			return end, nil
		}
		d.message, d.state = nil, d.state.Clear(ws.StateFragmented)
	}
	handle(header.OpCode, payload)
	return end, nil
}
