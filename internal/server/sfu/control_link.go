package sfu

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	relaycontrol "github.com/galewright/galewright/internal/server/relay/control"
	"github.com/galewright/galewright/internal/server/sfu/control"
	"github.com/galewright/galewright/internal/server/tcp"
)

const (
	// dialTimeout abandons a connection attempt before the second SYN retransmission.
	dialTimeout = 2 * time.Second
	// maxRedialDelay bounds the time until a restarted signaling node knows this SFU.
	maxRedialDelay = 300 * time.Millisecond
)

// SetSignalingAddresses replaces [Config.SignalingAddresses]. Connections to the addresses that remain are undisturbed.
func (s *Server) SetSignalingAddresses(addresses []string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maps.DeleteFunc(s.dialers, func(address string, cancel context.CancelFunc) bool {
		isRemoved := !slices.Contains(addresses, address)
		if isRemoved {
			cancel()
		}
		return isRemoved
	})
	for _, address := range addresses {
		if s.dialers[address] == nil && s.ctx.Err() == nil {
			ctx, cancel := context.WithCancel(s.ctx)
			s.dialers[address] = cancel
			s.workers.Go(func() { s.maintainControlLink(ctx, address) })
		}
	}
}

func (s *Server) countSignalingAddresses() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.dialers)
}

func (s *Server) maintainControlLink(ctx context.Context, address string) {
	warning := rate.Sometimes{Interval: time.Minute}
	for ctx.Err() == nil {
		// After a lasting connection the redial is immediate, because the node takes the closure for a death.
		redialTime := time.After(maxRedialDelay/2 + rand.N(maxRedialDelay/2))
		err := s.runControlLink(ctx, address)
		if ctx.Err() != nil {
			return
		}
		select {
		case <-ctx.Done():
		case <-redialTime:
			warning.Do(func() { s.config.Logger.Warn("control connection failed; redialing", "address", address, "error", err) })
		}
	}
}

func (s *Server) runControlLink(ctx context.Context, address string) error {
	dialContext, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	socket, err := s.config.Dial(dialContext, address)
	if err != nil {
		return err
	}
	conn := relaycontrol.NewConn(tcp.SecureClient(socket, s.config.ControlTLS, address))
	group, ctx := errgroup.WithContext(ctx)
	context.AfterFunc(ctx, func() { socket.Close() })
	group.Go(func() error { return s.writeReports(ctx, conn) })
	group.Go(func() error { return s.readCommands(conn, address) })
	return group.Wait()
}

func (s *Server) writeReports(ctx context.Context, conn *relaycontrol.Conn) error {
	for ticks := time.Tick(control.ReportInterval); ; {
		if err := conn.Write(s.BuildReport()); err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-ticks:
		}
	}
}

// readCommands counts the connection from its first command, which shows that the node has accepted it.
func (s *Server) readCommands(conn *relaycontrol.Conn, address string) error {
	readCommand := func() error {
		command := new(control.Command)
		if err := conn.Read(command); err != nil {
			return err
		}
		s.storage.handleNodeIdentity(address, command.StorageId, s.countSignalingAddresses())
		return s.HandleCommand(command)
	}
	err := readCommand()
	if err == nil {
		s.connectionCount.Add(1)
		defer s.connectionCount.Add(-1)
	}
	for err == nil {
		err = readCommand()
	}
	return err
}
