package bridge

import (
	"context"
	"io"
	"net"
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/pion/dtls/v3"
	"github.com/pion/logging"
	"github.com/pion/sctp"
	"golang.org/x/sync/errgroup"

	"github.com/galewright/galewright/internal/platform/network/recordsocket"
	"github.com/galewright/galewright/internal/server/relay/control"
	"github.com/galewright/galewright/internal/wire"
)

const (
	// setupTimeout covers the handshakes and the first message on a satellite link, with retransmissions.
	setupTimeout = 20 * time.Second
	// maxMessageSize is the largest data channel message that every browser receives.
	maxMessageSize = 256 << 10
	// maxUnsentSize ends a connection whose browser does not read.
	maxUnsentSize = 4 * maxMessageSize
	// flushTimeout lets a node's last message, which names its refusal, reach the browser.
	flushTimeout = 2 * time.Second
)

var silentLoggers = &logging.DefaultLoggerFactory{Writer: io.Discard, DefaultLogLevel: logging.LogLevelDisabled}

// connection is one browser's peer connection to the bridge.
type connection struct {
	server   *Server
	socket   *recordsocket.Socket
	cancel   context.CancelFunc
	username string
	// network is the source of the first check, and sequence rises with each connection.
	network  netip.Prefix
	sequence uint64
	// isEstablished is true once the handshakes have completed.
	isEstablished atomic.Bool
	// addresses have passed a check.
	addresses []netip.AddrPort
	// selected is the source of the newest record, and so the candidate pair that the browser has selected.
	selected atomic.Pointer[netip.AddrPort]
}

func newConnection(server *Server) *connection {
	c := &connection{server: server}
	c.socket = recordsocket.New(func(packet []byte) {
		if destination := c.selected.Load(); destination != nil {
			server.config.SendPacket(*destination, packet)
		}
	})
	return c
}

func (c *connection) handleRecord(source netip.AddrPort, packet []byte) {
	c.selected.Store(&source)
	c.socket.DeliverPacket(packet)
}

// forwardMessages runs the connection until either end closes it or falls silent.
func (c *connection) forwardMessages(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	setupTimer := time.AfterFunc(setupTimeout, cancel)
	defer setupTimer.Stop()
	// The browser's certificate proves nothing. Its token, in the first message, does.
	records, err := dtls.ServerWithOptions(c.socket, &net.UDPAddr{},
		dtls.WithCertificates(c.server.certificate), dtls.WithLoggerFactory(silentLoggers),
		dtls.WithSRTPProtectionProfiles(dtls.SRTP_AEAD_AES_128_GCM, dtls.SRTP_AES128_CM_HMAC_SHA1_80))
	if err != nil {
		return err
	}
	defer records.Close()
	if err := records.HandshakeContext(ctx); err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { records.Close() })
	association, err := sctp.ServerWithOptions(sctp.WithNetConn(records), sctp.WithLoggerFactory(silentLoggers),
		sctp.WithMaxMessageSize(maxMessageSize), sctp.WithEnableInterleaving(false))
	if err != nil {
		return err
	}
	defer association.Close()
	stream, err := association.OpenStream(0, sctp.PayloadTypeWebRTCBinary)
	if err != nil {
		return err
	}
	socket, err := c.server.config.DialNode(ctx)
	if err != nil {
		return err
	}
	defer socket.Close()
	// From here on, control.IdleTimeout ends a silent connection.
	setupTimer.Stop()
	c.isEstablished.Store(true)
	node := control.NewConn(socket)
	var group errgroup.Group
	group.Go(func() error {
		defer socket.Close()
		return copyToNode(node, stream)
	})
	group.Go(func() error {
		defer cancel()
		err := copyToBrowser(stream, node)
		flushContext, cancelFlush := context.WithTimeout(ctx, flushTimeout)
		defer cancelFlush()
		_ = association.Shutdown(flushContext) // The connection ends either way.
		return err
	})
	return group.Wait()
}

func copyToNode(node *control.Conn, stream *sctp.Stream) error {
	buffer := make([]byte, wire.MaxClientMessageSize)
	for {
		length, err := stream.Read(buffer)
		if err == nil {
			err = node.Write(&control.Report{BridgedMessage: buffer[:length]})
		}
		if err != nil {
			return err
		}
	}
}

func copyToBrowser(stream *sctp.Stream, node *control.Conn) error {
	for stream.BufferedAmount() < maxUnsentSize {
		var command control.Command
		if err := node.Read(&command); err != nil {
			return err
		}
		if _, err := stream.WriteSCTP(command.BridgedMessage, sctp.PayloadTypeWebRTCBinary); err != nil {
			return err
		}
	}
	return io.ErrShortWrite
}
