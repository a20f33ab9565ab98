package bitstream

import "github.com/bluenviron/mediacommon/v2/pkg/bits"

// bitReader reads the syntax elements of H.264 (section 7.2). After an error, every read returns 0.
type bitReader struct {
	data   []byte
	offset int
	err    error
}

func readElement[T any](r *bitReader, read func([]byte, *int) (T, error)) (value T) {
	if r.err == nil {
		value, r.err = read(r.data, &r.offset)
	}
	return value
}

func (r *bitReader) readFlag() bool    { return readElement(r, bits.ReadFlag) }
func (r *bitReader) readUnsigned() int { return int(readElement(r, bits.ReadGolombUnsigned)) }
func (r *bitReader) readSigned() int   { return int(readElement(r, bits.ReadGolombSigned)) }

func (r *bitReader) readBits(count int) (value int) {
	for range count {
		if value <<= 1; r.readFlag() {
			value |= 1
		}
	}
	return value
}

// skipCodes skips count Exp-Golomb codes, signed or not.
func (r *bitReader) skipCodes(count int) {
	for range count {
		r.readUnsigned()
	}
}

// copyRest returns the unread bits, aligned to the first byte and without trailing zero bytes.
func (r *bitReader) copyRest() []byte {
	rest, shift := append([]byte(nil), r.data[r.offset/8:]...), r.offset%8
	for index := range rest {
		if rest[index] <<= shift; index+1 < len(rest) {
			rest[index] |= rest[index+1] >> (8 - shift)
		}
	}
	for len(rest) > 0 && rest[len(rest)-1] == 0 {
		rest = rest[:len(rest)-1]
	}
	return rest
}
