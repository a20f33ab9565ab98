package mesh

import (
	"bufio"
	"crypto/tls"
	"encoding/binary"
	"net"
	"time"
)

func (m *Mesh) acceptConnections() {
	for m.ctx.Err() == nil {
		conn, err := m.config.Listener.Accept()
		if err != nil {
			m.waitBeforeRetry()
			continue
		}
		m.workers.Go(func() {
			defer m.closeOnShutdown(conn)()
			err := m.receiveMessages(conn)
			m.config.Logger.Debug("inbound mesh connection ended", "remote", conn.RemoteAddr(), "error", err)
		})
	}
}

// receiveMessages serves one inbound connection until it fails.
func (m *Mesh) receiveMessages(conn net.Conn) error {
	if m.config.TLS != nil {
		conn = tls.Server(conn, m.config.TLS)
	}
	remote, err := m.acceptHello(conn)
	if err != nil {
		return err
	}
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

func (m *Mesh) acceptHello(conn net.Conn) (remote hello, err error) {
	if err := conn.SetDeadline(time.Now().Add(responseTimeout)); err != nil {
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
