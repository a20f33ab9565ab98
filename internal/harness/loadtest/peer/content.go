package peer

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"
	"io"

	"github.com/galewright/galewright/internal/harness/loadtest/faultfs"
)

// content is one version of a pseudo-random file. It is an AES-CTR key stream,
// so any range can be generated without storing the file.
type content struct {
	block cipher.Block
	size  int64
	// inverted is true if the first and the last byte are inverted.
	inverted bool
}

func newContent(seed string, size int64) content {
	key := sha256.Sum256([]byte(seed))
	block, _ := aes.NewCipher(key[:aes.BlockSize]) // The key has a valid size.
	return content{block: block, size: size}
}

// ReadAt implements [io.ReaderAt].
func (c content) ReadAt(buffer []byte, offset int64) (int, error) {
	data := buffer[:max(0, min(int64(len(buffer)), c.size-offset))]
	var counter, skipped [aes.BlockSize]byte
	binary.BigEndian.PutUint64(counter[8:], uint64(offset/aes.BlockSize))
	stream := cipher.NewCTR(c.block, counter[:])
	stream.XORKeyStream(skipped[:], skipped[:offset%aes.BlockSize])
	clear(data)
	stream.XORKeyStream(data, data)

	if c.inverted && len(data) > 0 {
		if offset == 0 {
			data[0] ^= 0xff
		}
		if offset+int64(len(data)) == c.size && c.size > 1 {
			data[len(data)-1] ^= 0xff
		}
	}
	if len(data) < len(buffer) {
		return len(data), io.EOF
	}
	return len(data), nil
}

func computeDigest(reader io.Reader) ([]byte, error) {
	hash := sha256.New()
	_, err := io.Copy(hash, yieldingReader{reader})
	return hash.Sum(nil), err
}

type yieldingReader struct{ reader io.Reader }

func (r yieldingReader) Read(buffer []byte) (int, error) {
	faultfs.YieldBeforeRead()
	return r.reader.Read(buffer)
}
