package relay

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/galewright/galewright/internal/platform/wakeup"
	"github.com/galewright/galewright/internal/server/relay/control"
	"github.com/galewright/galewright/internal/server/tcp"
)

const (
	// dialTimeout abandons a connection attempt before the second SYN retransmission,
	// so that the end of a partition is noticed within about a second.
	dialTimeout = 2 * time.Second
	// redialDelay is the mean time between attempts. A restarted signaling node can
	// place no path on this relay until it has redialed.
	redialDelay = 200 * time.Millisecond
)

// controlLink is what remains to be reported to one signaling node. Server.mutex protects it.
type controlLink struct {
	wakeup                       wakeup.Signal
	failureCount, complaintCount uint32
	rejectedShards               []uint32
	tickets                      [][]byte
	// share is the node's newest Command.Share, or nil.
	share *uint32
	// ledShards holds the shards whose newest snapshot came from this node.
	ledShards  map[uint32]struct{}
	pathTotals []*control.PathTotal
}

// drainRequest dates the start or the cancellation of a drain.
type drainRequest struct {
	link          *controlLink
	requestedAtUs int64
}

// precedes reports whether other has overtaken r through another signaling node.
func (r drainRequest) precedes(other drainRequest) bool {
	return r.link != other.link && r.requestedAtUs != 0 && r.requestedAtUs < other.requestedAtUs
}

// SetSignalingAddresses replaces [Config.SignalingAddresses]. Connections to the
// addresses that remain are undisturbed. After Close it does nothing.
func (s *Server) SetSignalingAddresses(addresses []string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.stopDialersLocked(addresses)
	for _, address := range addresses {
		if s.dialers != nil && s.dialers[address] == nil {
			ctx, cancel := context.WithCancel(context.Background())
			s.dialers[address] = cancel
			s.goroutines.Go(func() { s.maintainControlLink(ctx, address) })
		}
	}
}

func (s *Server) stopDialersLocked(keptAddresses []string) {
	for address, cancel := range s.dialers {
		if !slices.Contains(keptAddresses, address) {
			cancel()
			delete(s.dialers, address)
		}
	}
}

// maintainControlLink keeps one signaling node connected until ctx ends.
func (s *Server) maintainControlLink(ctx context.Context, address string) {
	warning := rate.Sometimes{Interval: time.Minute}
	for {
		err := s.runControlLink(ctx, address)
		select {
		case <-ctx.Done():
			return
		case <-time.After(redialDelay/2 + rand.N(redialDelay)):
			warning.Do(func() { s.config.Logger.Warn("control connection failed; redialing", "address", address, "error", err) })
		}
	}
}

func (s *Server) runControlLink(ctx context.Context, address string) error {
	dialContext, cancel := context.WithTimeout(ctx, dialTimeout)
	socket, err := s.config.Dial(dialContext, address)
	cancel()
	if err != nil {
		return err
	}
	conn := control.NewConn(tcp.SecureClient(socket, s.config.ControlTLS, address))
	link := &controlLink{wakeup: wakeup.NewSignal(), ledShards: map[uint32]struct{}{}}
	group, groupContext := errgroup.WithContext(ctx)
	context.AfterFunc(groupContext, func() { socket.Close() })
	group.Go(func() error { return s.writeReports(groupContext, conn, link) })
	group.Go(func() error { return s.readCommands(conn, link) })
	return group.Wait()
}

func (s *Server) writeReports(ctx context.Context, conn *control.Conn, link *controlLink) error {
	first := s.buildReport(link)
	first.Hello = &control.Hello{
		ProtocolVersion: control.ProtocolVersion,
		RelayId:         s.config.ID,
		Zone:            s.config.Zone,
		Region:          s.config.Region,
		Incarnation:     s.incarnation,
		TurnUrls:        s.ListTURNURLs(),
		StunUrls:        s.ListSTUNURLs(),
		BridgeUrls:      s.listBridgeURLs(),
		EgressLimit:     s.config.EgressLimit,
		MaxPathRate:     s.config.MaxPathRate,
		MaxAllocations:  uint32(s.config.MaxAllocations),
		TicketSecret:    s.tickets.secret,
	}
	if err := conn.Write(first); err != nil {
		return err
	}
	s.mutex.Lock()
	s.links[link] = struct{}{}
	s.mutex.Unlock()
	defer func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.links, link)
	}()
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-link.wakeup:
		}
		if err := conn.Write(s.buildReport(link)); err != nil {
			return err
		}
	}
}

func (s *Server) buildReport(link *controlLink) *control.Report {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	report := &control.Report{
		Load: s.load, Draining: s.draining, Stopping: s.isStopping, FailureCount: link.failureCount, RejectedShards: link.rejectedShards,
		UptimeUs: time.Since(s.startedAt).Microseconds(), ComplaintCount: link.complaintCount, PathTotals: link.takePathTotals(),
	}
	s.tickets.fillReport(report, link)
	link.failureCount, link.complaintCount, link.rejectedShards = 0, 0, nil
	return report
}

func (s *Server) readCommands(conn *control.Conn, link *controlLink) error {
	writer := s.engine.NewWriter()
	for {
		var command control.Command
		if err := conn.Read(&command); err != nil {
			return err
		}
		if command.Refusal != "" {
			return fmt.Errorf("the signaling node refuses this relay: %s", command.Refusal)
		}
		s.applyCommand(&command, link)
		s.resumeDeferredRequests(writer)
	}
}

func (s *Server) applyCommand(command *control.Command, link *controlLink) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, update := range command.Updates {
		if !s.reservations.Apply(s.clock.Now(), update) {
			link.rejectedShards = append(link.rejectedShards, update.Shard)
		} else if update.Snapshot {
			s.recordLeaderLocked(link, update.Shard)
		}
	}
	s.tickets.applyCommand(s.clock.Now(), command, link)
	for other := range s.links {
		if other != link {
			other.failureCount += command.FailureCount
			other.complaintCount += command.ComplaintCount
		}
	}
	if request := (drainRequest{link, command.RequestedAtUs}); command.Draining != nil && !request.precedes(s.latestDrain) {
		s.latestDrain = request
		s.setDrainingLocked(*command.Draining)
	}
}

func (s *Server) setDrainingLocked(draining bool) {
	s.draining = draining || s.isStopping
	s.sendReportsLocked()
}

func (s *Server) sendReportsLocked() {
	for link := range s.links {
		link.wakeup.Notify()
	}
}
