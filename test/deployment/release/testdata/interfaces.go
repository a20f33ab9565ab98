// Package application compiles only if a module that cannot import internal packages
// can name every type in the client's interfaces, and no interface has another method.
package application

import (
	"context"
	"net"
	"net/netip"
	"time"

	"github.com/galewright/galewright/client"
)

type adapter struct{}

var _ = client.Config{
	Decoder:   adapter{},
	Clock:     adapter{},
	Dialer:    adapter{},
	Network:   adapter{},
	Store:     adapter{},
	Transport: adapter{},
}

func (adapter) Decode(client.Frame) error { return nil }
func (adapter) Reset()                    {}

func (adapter) Now() time.Duration { return 0 }
func (adapter) AfterFunc(delay time.Duration, callback func()) client.Timer {
	return time.AfterFunc(delay, callback)
}

func (a adapter) DialSocket(context.Context, string, netip.Addr) (client.Socket, error) {
	return a, nil
}
func (adapter) ReadMessage() ([]byte, error) { return nil, nil }
func (adapter) WriteMessage([]byte) error    { return nil }
func (adapter) Close() error                 { return nil }

func (adapter) ListInterfaces() ([]netip.Addr, error)                                { return nil, nil }
func (adapter) DialTCP(context.Context, netip.Addr, string) (net.Conn, error)        { return nil, nil }
func (a adapter) ListenUDP(netip.Addr, client.UDPReceiver) (client.UDPSocket, error) { return a, nil }
func (adapter) WriteTo([]byte, netip.AddrPort) error                                 { return nil }
func (adapter) LocalAddr() netip.AddrPort                                            { return netip.AddrPort{} }

func (a adapter) OpenSession(string, client.Role) (client.StoreSession, error) { return a, nil }
func (adapter) GetIdentity() (string, uint64)                                  { return "", 0 }
func (adapter) LoadState() ([]byte, error)                                     { return nil, nil }
func (adapter) SaveState([]byte) error                                         { return client.ErrReplaced }
func (adapter) RemoveFile(client.TransferID) error                             { return nil }
func (adapter) MarkEnded() error                                               { return nil }

func (a adapter) OpenFile(
	client.Epoch, client.TransferID, *client.FileInfo,
) (client.StoreFile, client.ChunkRanges, error) {
	return a, nil, nil
}
func (adapter) WriteChunk(client.Epoch, uint32, []byte, [32]byte) error { return client.ErrStaleEpoch }
func (adapter) Sync() (client.ChunkRanges, error)                       { return client.ChunkRanges{}.Add(0, 1), nil }
func (adapter) Verify() error                                           { return client.ErrDigestMismatch }
func (adapter) Publish(client.Epoch) (string, error)                    { return "", nil }

func (adapter) OpenPath(_ client.Role, _ *client.PathConfig, handler client.PathHandler) (client.Path, error) {
	return echoPath{handler}, nil
}

type echoPath struct{ handler client.PathHandler }

func (p echoPath) SetRemoteDescription(payload []byte) {
	p.handler.DescriptionChanged(client.PathDescription{Payload: payload})
}
func (p echoPath) SendDatagrams(route client.RouteID, datagrams []client.Datagram) {
	p.handler.DatagramsReceived(route, datagrams)
}
func (p echoPath) CheckRoute(route client.RouteID) {
	p.handler.RouteFailed(client.RouteFailure{Protocol: client.ProtocolTLS})
	p.handler.RouteOpened(client.Route{ID: route + 1, Cost: client.CostBackup})
}
func (echoPath) Close() {}
