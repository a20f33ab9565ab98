package wsloop

import (
	"bytes"
	"crypto/tls"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/testsupport"
)

// newBufferedTLSPair returns both ends after their handshake. They then only exchange buffers.
func newBufferedTLSPair(t *testing.T, version uint16) (server, client *tls.Conn, serverBase, clientBase *transport) {
	serverConfig, clientConfig := testsupport.NewTLSConfigs(t)
	clientConfig.ServerName, clientConfig.MaxVersion = "127.0.0.1", version
	serverEnd, clientEnd := net.Pipe()
	serverBase, clientBase = &transport{Conn: serverEnd}, &transport{Conn: clientEnd}
	server, client = tls.Server(serverBase, serverConfig), tls.Client(clientBase, clientConfig)
	result := make(chan error)
	go func() { result <- client.Handshake() }()
	require.NoError(t, server.Handshake())
	require.NoError(t, <-result)
	serverBase.Conn, clientBase.Conn = nil, nil
	return server, client, serverBase, clientBase
}

// This test also fails if a release of Go renames the fields, which would otherwise only cost memory.
func TestSharedBufferKeepsRecordsThatAreSplitAtAnyByte(t *testing.T) {
	for _, version := range []uint16{tls.VersionTLS12, tls.VersionTLS13} {
		server, client, serverBase, clientBase := newBufferedTLSPair(t, version)
		buffers, shared, plaintext := findTLSBuffers(server), make([]byte, readSize), make([]byte, readSize)
		require.NotNil(t, buffers.records)
		for splitIndex := range 80 {
			for _, message := range []string{"first message", "and the second one"} {
				_, err := client.Write([]byte(message))
				require.NoError(t, err)
			}
			records, received := clientBase.output, ""
			clientBase.output, splitIndex = nil, min(splitIndex, len(records))
			for _, serverBase.input = range [][]byte{records[:splitIndex], records[splitIndex:]} {
				isBorrowed := buffers.borrowMemory(shared)
				length, err := server.Read(plaintext)
				for ; err == nil; length, err = server.Read(plaintext) {
					received += string(plaintext[:length])
				}
				require.ErrorIs(t, err, errNoInput)
				buffers.releaseMemory(isBorrowed)
				copy(shared, bytes.Repeat([]byte{0xff}, len(shared))) // Another socket reads.
			}
			require.Equal(t, "first messageand the second one", received)
			require.Zero(t, buffers.records.Cap()+buffers.handshake.Cap())
		}
	}
}
