package netem

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"syscall"
	"time"

	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
	"github.com/galewright/galewright/internal/harness/netem/tcpmodel"
	"github.com/galewright/galewright/internal/platform/network"
)

// proxyBufferSize is two full segments. It is small because every open connection
// holds two such buffers.
const proxyBufferSize = 2 * (1500 - tcpmodel.HeaderSize)

// tcpFlow is a modelled TCP connection across a link. Its core end stands for the
// server's kernel and is proxied to the server by a real connection.
type tcpFlow struct {
	host          *Host
	link          *link
	local, remote netip.AddrPort
	path          scenario.Path
	client, core  *tcpConn

	// readdressCount identifies the public address that the first SYN left from.
	readdressCount int
	// lastSentAt is when the NAT last forwarded a segment to the server, or neverSent.
	lastSentAt time.Duration
	refused    bool
}

// DialTCP implements [network.Dialer].
func (h *Host) DialTCP(ctx context.Context, local netip.Addr, address string) (net.Conn, error) {
	resolved, err := net.ResolveTCPAddr("tcp4", address)
	if err != nil {
		return nil, err
	}
	remote := netip.AddrPortFrom(resolved.AddrPort().Addr().Unmap(), uint16(resolved.Port))
	flow := &tcpFlow{host: h, remote: remote, path: h.shaper.config.Classify(remote), lastSentAt: neverSent}
	flow.client, flow.core = newTCPConn(flow, scenario.Up), newTCPConn(flow, scenario.Down)
	flow.client.other, flow.core.other = flow.core, flow.client
	flow.client.endpoint, flow.core.endpoint = tcpmodel.NewPair(flow.client, flow.core, network.GetTCPPacketSize(ctx))

	h.shaper.mutex.Lock()
	defer h.shaper.mutex.Unlock()
	if err := flow.performHandshake(ctx, local); err != nil {
		flow.client.abort(err)
		// The real connection exists from the first SYN on and must not outlive the dial.
		flow.core.abort(err)
		return nil, &net.OpError{Op: "dial", Net: "tcp", Addr: resolved, Err: err}
	}
	return flow.client, nil
}

func (f *tcpFlow) performHandshake(ctx context.Context, local netip.Addr) (err error) {
	shaper, client := f.host.shaper, f.client
	if !shaper.isRoutable(f.remote.Addr()) {
		return syscall.ENETUNREACH
	}
	if f.local, f.link, err = f.host.allocatePort(local); err != nil {
		return err
	}
	f.host.connections[client] = struct{}{}
	defer context.AfterFunc(ctx, func() {
		shaper.mutex.Lock()
		defer shaper.mutex.Unlock()
		client.changed.Broadcast()
	})()

	for sentSYN := false; ; client.changed.Wait() {
		switch err := cmp.Or(client.endpoint.Err(), ctx.Err()); {
		case err != nil:
			return err
		case client.isPaused():
		case client.endpoint.HasReceivedSYN():
			return nil
		case !sentSYN:
			sentSYN = true
			client.endpoint.Open(shaper.scheduler.getTime())
			client.updateTimer()
		}
	}
}

func (f *tcpFlow) isReaddressed() bool { return f.readdressCount != f.link.state.ReaddressCount }

func (f *tcpFlow) sendSegment(now time.Duration, direction scenario.Direction, segment *tcpmodel.Segment) {
	sent := packet{segment: segment, size: segment.GetSize(), remote: f.remote, path: f.path}
	switch {
	case direction == scenario.Up && !f.host.crashed:
		f.host.countSent(f.link, sent.size)
		sent.deliver = f.handleArrivalAtCore
		f.link.pipes[scenario.Up].sendPacket(now, sent)
	case direction == scenario.Down && !f.link.crossCore(now, sent, f.handleArrivalAtLink):
		f.handleArrivalAtLink(now, sent)
	}
}

func (f *tcpFlow) handleArrivalAtLink(now time.Duration, sent packet) {
	if !f.isReaddressed() && f.link.passesNAT(now, f.lastSentAt) {
		sent.deliver = f.handleArrivalAtHost
		f.link.pipes[scenario.Down].sendPacket(now, sent)
	}
}

func (f *tcpFlow) handleArrivalAtHost(now time.Duration, arrived packet) {
	if !f.host.crashed {
		f.host.countReceived(f.link, &arrived)
		f.client.handleSegment(now, arrived.segment)
	}
}

func (f *tcpFlow) handleArrivalAtCore(now time.Duration, arrived packet) {
	if !f.link.crossCore(now, arrived, f.handleArrivalAtRemote) {
		f.handleArrivalAtRemote(now, arrived)
	}
}

func (f *tcpFlow) handleArrivalAtRemote(now time.Duration, arrived packet) {
	if f.lastSentAt == neverSent && f.core.endpoint.Err() == nil {
		f.readdressCount = f.link.state.ReaddressCount
		publicAddress := f.link.publicAddress
		f.host.shaper.goroutines.Go(func() { f.runProxy(publicAddress) })
	}
	if f.isReaddressed() {
		return
	}
	f.lastSentAt = now
	if f.refused {
		f.core.endpoint.Refuse(now)
		return
	}
	f.core.handleSegment(now, arrived.segment)
}

// runProxy connects to the server and copies both ways until either end closes.
// It acquires the mutex itself.
func (f *tcpFlow) runProxy(publicAddress netip.Addr) {
	shaper := f.host.shaper
	ctx, cancel := context.WithCancel(shaper.ctx)
	defer cancel()
	server, err := shaper.factory.DialTCP(ctx, publicAddress, f.remote.String())
	f.answerSYN(err)
	if err != nil {
		return
	}
	context.AfterFunc(ctx, func() {
		_ = server.Close()
		_ = f.core.Close()
	})
	shaper.goroutines.Go(func() {
		defer cancel()
		copyStream(server, f.core)
		// If writing failed, the other goroutine still forwards the server's last data.
		copyStream(io.Discard, f.core)
	})
	copyStream(f.core, server)
}

// answerSYN acquires the mutex itself.
func (f *tcpFlow) answerSYN(dialErr error) {
	shaper := f.host.shaper
	now := shaper.lock()
	defer shaper.mutex.Unlock()
	if dialErr == nil {
		f.core.endpoint.Open(now)
		f.core.updateTimer()
		return
	}
	if errors.Is(dialErr, syscall.EMFILE) || errors.Is(dialErr, syscall.EADDRNOTAVAIL) ||
		errors.Is(dialErr, syscall.EADDRINUSE) {
		shaper.recordFailure(dialErr)
	}
	f.refused = true
	f.core.endpoint.Refuse(now)
}

// copyStream copies until either side ends. The anonymous structs hide ReadFrom and
// WriteTo, which would allocate buffers of 32 KiB.
func copyStream(destination io.Writer, source io.Reader) {
	_, _ = io.CopyBuffer(struct{ io.Writer }{destination}, struct{ io.Reader }{source}, make([]byte, proxyBufferSize))
}
