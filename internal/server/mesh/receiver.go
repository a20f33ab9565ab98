package mesh

import (
	"bufio"
	"context"
	"encoding/binary"
	"net"
	"time"

	"github.com/galewright/galewright/internal/server/tcp"
)

func (m *Mesh) serveConnection(_ context.Context, conn net.Conn) {
	err := m.receiveMessages(tcp.SecureServer(conn, m.config.TLS))
	m.config.Logger.Debug("inbound mesh connection ended", "remote", conn.RemoteAddr(), "error", err)
}

// receiveMessages serves one inbound connection until it fails.
func (m *Mesh) receiveMessages(conn net.Conn) error {
	remote, err := m.acceptHello(conn)
	if err != nil {
		return err
	}
	defer m.reportDisconnect(remote)
	reader := bufio.NewReaderSize(conn, bufferBytes)
	for {
		payload, isPing, err := readFrame(reader)
		if err != nil {
			return err
		}
		if !isPing {
			m.deliver(remote.From, remote.Channel, payload)
		} else if _, err := (deadlineWriter{conn}).Write([]byte{pingHeader}); err != nil {
			return err
		}
	}
}

func (m *Mesh) reportDisconnect(remote hello) {
	if handler := m.disconnectHandlers[remote.Channel].Load(); handler != nil {
		(*handler)(remote.From)
	}
}

func (m *Mesh) acceptHello(conn net.Conn) (remote hello, err error) {
	if err := conn.SetDeadline(time.Now().Add(m.getResponseTimeout())); err != nil {
		return remote, err
	}
	if err := binary.Read(conn, binary.BigEndian, &remote); err != nil {
		return remote, err
	}
	answer := m.checkHello(remote)
	if err := binary.Write(conn, binary.BigEndian, answer); err != nil {
		return remote, err
	}
	if answer != accepted {
		return remote, answer
	}
	return remote, conn.SetDeadline(time.Time{})
}
