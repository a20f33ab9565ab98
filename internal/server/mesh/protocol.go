package mesh

import (
	"bufio"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
)

// The dialer sends a hello and the acceptor answers with one status byte. The
// dialer then sends frames: a uvarint holding the payload length plus one, and
// the payload. A zero uvarint is a ping, which the acceptor answers with one byte.
const (
	protocolVersion = 1
	pingHeader      = 0
)

type hello struct {
	Version       uint8
	Channel       Channel
	From, To      NodeID
	ClusterDigest [sha256.Size]byte
}

// handshakeStatus is the acceptor's answer to a hello. Every value but accepted is an error.
type handshakeStatus uint8

const (
	accepted handshakeStatus = iota
	versionMismatch
	clusterMismatch
	nodeMismatch
)

var errOversizedFrame = errors.New("mesh: frame exceeds MaxMessageBytes")

func (s handshakeStatus) Error() string {
	switch s {
	case versionMismatch:
		return "mesh: the peer uses another protocol version"
	case clusterMismatch:
		return "mesh: the peer has another cluster ID"
	case nodeMismatch:
		return "mesh: the address belongs to another node ID"
	default:
		return fmt.Sprintf("mesh: unknown handshake status %d", uint8(s))
	}
}

func (m *Mesh) newHello(r route) hello {
	return hello{protocolVersion, r.channel, m.config.ID, r.to, sha256.Sum256([]byte(m.config.ClusterID))}
}

func (m *Mesh) checkHello(remote hello) handshakeStatus {
	switch local := m.newHello(route{}); {
	case remote.Version != local.Version:
		return versionMismatch
	case remote.ClusterDigest != local.ClusterDigest:
		return clusterMismatch
	case remote.To != local.From || remote.From == 0:
		return nodeMismatch
	default:
		return accepted
	}
}

func writeFrame(writer *bufio.Writer, prefix, payload []byte) error {
	header := binary.AppendUvarint(writer.AvailableBuffer(), uint64(len(prefix)+len(payload))+1)
	if _, err := writer.Write(append(header, prefix...)); err != nil {
		return err
	}
	_, err := writer.Write(payload)
	return err
}

func readFrame(reader *bufio.Reader) (payload []byte, isPing bool, err error) {
	header, err := binary.ReadUvarint(reader)
	switch {
	case err != nil:
		return nil, false, err
	case header == pingHeader:
		return nil, true, nil
	case header-1 > MaxMessageBytes:
		return nil, false, errOversizedFrame
	}
	payload = make([]byte, header-1)
	_, err = io.ReadFull(reader, payload)
	return payload, false, err
}
