//go:build !linux

package network

// Poller reads the UDP sockets of a server. On this system, each has a goroutine instead.
type Poller struct{}

// NewPoller returns a poller without sockets.
func NewPoller() (*Poller, error) { return &Poller{}, nil }

// ReadSockets does nothing on this system.
func (*Poller) ReadSockets() (hasMore bool) { return false }

// Close does nothing on this system.
func (*Poller) Close() error { return nil }

func (*Poller) adoptSocket(socket *hostSocket, receive Receiver) (Socket, error) {
	go socket.readPackets(make([]byte, serverDatagramSize), receive)
	return socket, nil
}
