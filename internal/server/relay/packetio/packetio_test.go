package packetio

import (
	"bytes"
	"math/rand/v2"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

var anyLoopbackPort = netip.MustParseAddrPort("127.0.0.1:0")

func runOnEachEngine(t *testing.T, test func(*testing.T, Engine)) {
	for name, options := range map[string]Options{
		"portable":      {Portable: true},
		"default":       {WorkerCount: 3},
		"no techniques": {DisableBatching: true, DisableSegmentation: true, DisableModeration: true},
	} {
		t.Run(name, func(t *testing.T) { test(t, startEngine(t, options)) })
	}
}

func startEngine(t *testing.T, options Options) Engine {
	engine, err := New(options)
	require.NoError(t, err)
	t.Cleanup(engine.Close)
	return engine
}

func echoPacket(packet Packet, writer Writer) {
	writer.Write(packet.Socket, packet.Source, packet.Data)
}

func listenAndEcho(t *testing.T, engine Engine) Socket {
	socket, err := engine.Listen(anyLoopbackPort, echoPacket)
	require.NoError(t, err)
	t.Cleanup(socket.Close)
	return socket
}

// remote is a standard socket that is connected to a socket under test.
type remote struct{ conn *net.UDPConn }

func dialRemote(t *testing.T, socket Socket) remote {
	conn, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(socket.LocalAddr()))
	require.NoError(t, err)
	t.Cleanup(func() { conn.Close() })
	require.NoError(t, conn.SetDeadline(time.Now().Add(time.Minute)))
	return remote{conn}
}

func (r remote) getAddress() netip.AddrPort { return r.conn.LocalAddr().(*net.UDPAddr).AddrPort() }

func (r remote) send(t *testing.T, packet []byte) {
	_, err := r.conn.Write(packet)
	require.NoError(t, err)
}

func (r remote) requirePacket(t *testing.T, expected []byte) {
	t.Helper()
	buffer := make([]byte, 2*MaxPacketSize)
	size, err := r.conn.Read(buffer)
	require.NoError(t, err)
	require.Equal(t, expected, buffer[:size])
}

func TestWriterKeepsPacketBoundariesAndOrder(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine Engine) {
		sockets := []Socket{listenAndEcho(t, engine), listenAndEcho(t, engine)}
		remotes := make([]remote, 60)
		for index := range remotes {
			remotes[index] = dialRemote(t, sockets[index%2])
		}
		random, writer := rand.New(rand.NewPCG(1, 2)), engine.NewWriter()
		for _, round := range []struct {
			flowCount, packetCount int
			sizes                  []int
		}{{1, 70, []int{1200}}, {1, 150, []int{10}}, {3, 150, []int{0, 5, 900, 900, 900, 901}}, {60, 1500, []int{300, 300, 300, 7}}} {
			expected := make([][][]byte, round.flowCount)
			for sequence := range round.packetCount {
				index := random.IntN(round.flowCount)
				packet := bytes.Repeat([]byte{byte(sequence)}, round.sizes[random.IntN(len(round.sizes))])
				expected[index] = append(expected[index], packet)
				writer.Write(sockets[index%2], remotes[index].getAddress(), packet)
			}
			writer.Flush()
			for index, packets := range expected {
				for _, packet := range packets {
					remotes[index].requirePacket(t, packet)
				}
			}
		}
	})
}

func TestListenerDeliversInOrderAndDropsOversizedPackets(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine Engine) {
		socket := listenAndEcho(t, engine)
		for range 10 {
			r := dialRemote(t, socket)
			r.send(t, make([]byte, MaxPacketSize+1))
			r.send(t, make([]byte, MaxPacketSize))
			for sequence := range byte(100) {
				r.send(t, []byte{sequence})
			}
			r.requirePacket(t, make([]byte, MaxPacketSize))
			for sequence := range byte(100) {
				r.requirePacket(t, []byte{sequence})
			}
		}
	})
}

func TestPortInUseIsRefused(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine Engine) {
		socket := listenAndEcho(t, engine)
		_, err := engine.Listen(socket.LocalAddr(), echoPacket)
		require.Error(t, err)
		_, err = engine.Bind(socket.LocalAddr(), echoPacket)
		require.Error(t, err)
	})
}

func TestClosedSocketNeverSendsThroughItsSuccessor(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine Engine) {
		closed := listenAndEcho(t, engine)
		closed.Close()
		successor, writer := listenAndEcho(t, engine), engine.NewWriter()
		r := dialRemote(t, successor)
		writer.Write(closed, r.getAddress(), []byte("closed"))
		writer.Write(successor, r.getAddress(), []byte("successor"))
		writer.Flush()
		r.requirePacket(t, []byte("successor"))
	})
}
