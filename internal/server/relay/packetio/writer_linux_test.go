package packetio

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestRefusedSegmentationFallsBackToSinglePackets(t *testing.T) {
	engine := startEngine(t, Options{})
	socket, writer := listenAndEcho(t, engine), engine.NewWriter()
	// The kernel refuses GSO on a socket without checksums.
	require.NoError(t, unix.SetsockoptInt(socket.(*batchSocket).descriptors[0].descriptor, unix.SOL_SOCKET, unix.SO_NO_CHECK, 1))
	r := dialRemote(t, socket)
	packets := []string{"a", "bb", "cc", "d", "ee", "ff"}
	for _, packet := range packets {
		writer.Write(socket, r.getAddress(), []byte(packet))
	}
	writer.Flush()
	for _, packet := range packets {
		r.requirePacket(t, []byte(packet))
	}
}

func TestWriterDoesNotAllocate(t *testing.T) {
	engine := startEngine(t, Options{})
	socket, writer := listenAndEcho(t, engine), engine.NewWriter()
	destination, packet := dialRemote(t, socket).getAddress(), make([]byte, 1200)
	require.Zero(t, testing.AllocsPerRun(100, func() {
		writer.Write(socket, destination, packet)
		writer.Write(socket, destination, packet)
		writer.Flush()
	}))
}

func TestIPv4SocketsAllowFragmentation(t *testing.T) {
	for _, registered := range listenAndEcho(t, startEngine(t, Options{WorkerCount: 2})).(*batchSocket).descriptors {
		mode, err := unix.GetsockoptInt(registered.descriptor, unix.IPPROTO_IP, unix.IP_MTU_DISCOVER)
		require.NoError(t, err)
		require.Equal(t, unix.IP_PMTUDISC_OMIT, mode)
	}
}
