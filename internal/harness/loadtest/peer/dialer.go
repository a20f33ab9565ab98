package peer

import (
	"context"
	"net/netip"

	"github.com/galewright/galewright/internal/harness/loadtest/history"
	"github.com/galewright/galewright/internal/peer/native"
)

// dialerTap records the signaling messages of an instance.
type dialerTap struct {
	inner  native.Dialer
	record *history.Instance
}

func (d dialerTap) DialSocket(ctx context.Context, nodeURL string, local netip.Addr) (native.Socket, error) {
	record := d.record.OpenSocket()
	if hello := native.GetEarlyHello(ctx); hello != nil {
		record.RecordEarlyHello(hello)
	}
	socket, err := d.inner.DialSocket(ctx, nodeURL, local)
	if err != nil {
		return nil, err
	}
	return socketTap{socket, record}, nil
}

type socketTap struct {
	native.Socket
	record *history.Socket
}

func (s socketTap) ReadMessage() ([]byte, error) {
	message, err := s.Socket.ReadMessage()
	if err == nil {
		s.record.RecordReceived(message)
	}
	return message, err
}

func (s socketTap) WriteMessage(message []byte) error {
	s.record.RecordSent(message)
	return s.Socket.WriteMessage(message)
}
