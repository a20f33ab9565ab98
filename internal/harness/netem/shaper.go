// Package netem is the user-space link shaper of the load generator. It gives each
// simulated peer a [network.Network] whose traffic crosses the links of a
// [scenario.Plan] and then uses real sockets:
//
//	peer -- virtual socket -- up and down pipe -- NAT -- real socket -- core network
//
// One mutex protects all state of a [Shaper] and one goroutine runs all its timers.
// Unexported methods require that mutex unless they say otherwise. Socket reads,
// socket writes and [network.Receiver] calls happen outside it.
package netem

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
	"github.com/galewright/galewright/internal/harness/loadtest/trace"
	"github.com/galewright/galewright/internal/harness/netem/sockets"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/platform/network"
)

// peerTickInterval is the period at which timers fire and UDP sockets are read. Batches
// need fewer wake-ups and cache misses. The wait for a tick counts as lag.
const peerTickInterval = 2 * time.Millisecond

// virtualPrefix holds the peers' local addresses, to which nothing is ever sent.
var virtualPrefix = netip.MustParsePrefix("10.254.0.0/16")

// Config configures a [Shaper].
type Config struct {
	Plan *scenario.Plan
	// Traces holds every trace that the plan uses.
	Traces trace.Library
	// PublicPrefix holds local IPv4 addresses for this shaper alone, such as
	// 127.5.0.0/16. Each link instance takes one, and another when it is readdressed.
	// With a /32, all share that address and readdressing changes only the ports.
	PublicPrefix netip.Prefix
	// AllowedPrefixes lists the destinations that may be sent to besides loopback.
	AllowedPrefixes []netip.Prefix
	// Classify returns the one path that a remote UDP or TCP address belongs to.
	// It must not block or call the shaper.
	Classify func(remote netip.AddrPort) scenario.Path
	// GetNodeDelay, if set, returns the one-way delay between a region and the node at remote, under the same rules.
	GetNodeDelay func(region int, remote netip.AddrPort) time.Duration
}

// socketFactory opens the sockets toward the core network.
type socketFactory interface {
	DialTCP(ctx context.Context, local netip.Addr, address string) (net.Conn, error)
	ListenUDP(local netip.Addr, receive network.Receiver) (network.Socket, error)
	ReadSockets() bool
	Close() error
}

// Shaper shapes the links of the peers in one process. All peers of a site must
// use the same shaper. Its methods are safe for concurrent use.
type Shaper struct {
	config  Config
	factory socketFactory
	// ctx ends the goroutines when the shaper is closed.
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup

	mutex     sync.Mutex
	scheduler scheduler
	readLag   lagHistogram
	// timeZero is time 0 of the plan on the scheduler's clock, or clock.Never before Start.
	timeZero           time.Duration
	links              map[int]*link
	delayLines         map[time.Duration]*delayLine
	lastPublicAddress  netip.Addr
	lastVirtualAddress netip.Addr
	getRemoteLoss      func(netip.AddrPort) float64
	getRemoteDelay     func(netip.AddrPort) time.Duration
	// outputs collects what timers leave to be done outside the mutex.
	outputs []output
	tasks   []func()
	err     error
}

// output is a timer's callback, or a datagram for a real socket or a peer's receiver.
type output struct {
	callback func()
	socket   network.Socket
	receive  network.Receiver
	data     []byte
	remote   netip.AddrPort
}

// New returns a running shaper. Links have their initial properties until [Shaper.Start].
func New(config Config) (*Shaper, error) { return openShaper(config, peerTickInterval) }

// openShaper with a tickInterval of 0 runs timers exactly, and serves only TCP.
func openShaper(config Config, tickInterval time.Duration) (*Shaper, error) {
	if !config.PublicPrefix.IsValid() || !config.PublicPrefix.Addr().Is4() {
		return nil, fmt.Errorf("netem: PublicPrefix %s is not an IPv4 prefix", config.PublicPrefix)
	}
	for _, name := range config.Plan.Scenario.ListTraces() {
		if config.Traces[name] == nil {
			return nil, fmt.Errorf("netem: Traces lacks %q", name)
		}
	}
	s := newShaper(config)
	s.scheduler.tickInterval = tickInterval
	factory, err := sockets.NewFactory(func(lag time.Duration) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.readLag.recordSample(lag)
	})
	if err != nil {
		return nil, fmt.Errorf("netem: %w", err)
	}
	s.startScheduler(factory)
	return s, nil
}

func newShaper(config Config) *Shaper {
	s := &Shaper{
		config:            config,
		scheduler:         newScheduler(),
		timeZero:          clock.Never,
		links:             map[int]*link{},
		delayLines:        map[time.Duration]*delayLine{},
		lastPublicAddress: config.PublicPrefix.Masked().Addr(),
	}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	return s
}

func (s *Shaper) startScheduler(factory socketFactory) {
	s.factory = factory
	s.goroutines.Go(s.runTimers)
}

// Start sets time 0 of the run, which may be in the future. From then on the shaper
// applies the plan's link events by itself. It also resets the lag statistics.
func (s *Shaper) Start(timeZero time.Time) {
	now := s.lock()
	defer s.mutex.Unlock()
	s.timeZero = timeZero.Sub(s.scheduler.origin)
	s.scheduler.lag, s.readLag = lagHistogram{}, lagHistogram{}
	for _, link := range s.links {
		link.applyPlan(now)
	}
}

// SetRemoteDelay adds a one-way delay to the packets of a remote address, under the rules of [Shaper.SetRemoteLoss].
func (s *Shaper) SetRemoteDelay(getDelay func(remote netip.AddrPort) time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.getRemoteDelay = getDelay
}

// SetRemoteLoss drops, in both directions and on all links, the share of packets
// that getLoss returns for their remote address. nil removes the loss. getLoss must
// not block or call the shaper.
func (s *Shaper) SetRemoteLoss(getLoss func(remote netip.AddrPort) float64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.getRemoteLoss = getLoss
}

// GetLag returns how late, since Start, the shaper has run its timers or read its
// sockets, whichever is worse.
func (s *Shaper) GetLag() Lag {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	timers, reads := s.scheduler.lag.summarize(), s.readLag.summarize()
	return Lag{P50: max(timers.P50, reads.P50), P99: max(timers.P99, reads.P99), Max: max(timers.Max, reads.Max)}
}

// TakeRecentLag returns the longest lag since the previous call.
func (s *Shaper) TakeRecentLag() time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	lag := max(s.scheduler.lag.recentMaximum, s.readLag.recentMaximum)
	s.scheduler.lag.recentMaximum, s.readLag.recentMaximum = 0, 0
	return lag
}

// Close crashes all hosts and closes all sockets. It returns the first failure of
// the shaper itself, such as running out of descriptors, which invalidates the run.
func (s *Shaper) Close() error {
	now := s.lock()
	s.cancel()
	for _, link := range s.links {
		for host := range link.hosts {
			host.crashLocked(now)
		}
		for socket := range link.sockets {
			socket.release()
		}
	}
	err := s.err
	s.mutex.Unlock()
	s.goroutines.Wait()
	return errors.Join(err, s.factory.Close())
}

// lock acquires the mutex and returns the current time.
func (s *Shaper) lock() (now time.Duration) {
	s.mutex.Lock()
	return s.scheduler.getTime()
}

// runTimers is the scheduler goroutine. It acquires the mutex itself.
func (s *Shaper) runTimers() {
	var outputs []output
	var tasks []func()
	defer s.runTasks(nil)
	hasOneThread := runtime.GOMAXPROCS(0) == 1
	for s.ctx.Err() == nil {
		nextDue := s.scheduler.fireTimers(s.lock())
		outputs, s.outputs = s.outputs, outputs[:0]
		s.mutex.Unlock()
		for _, output := range outputs {
			switch {
			case output.callback != nil:
				output.callback()
			case output.socket != nil:
				// A datagram that the kernel refuses is lost, as on a real host.
				_ = output.socket.WriteTo(output.data, output.remote)
			default:
				output.receive(output.data, output.remote)
			}
		}
		clear(outputs)
		tasks = s.runTasks(tasks)
		if hasOneThread {
			// The goroutines that the batch has started run now, so that their time counts as lag.
			runtime.Gosched()
		}
		if !s.drainSockets() {
			s.scheduler.waitUntil(s.ctx, nextDue)
		}
	}
}

// drainSockets reads as many datagrams from each socket as a batch has timers, and reports whether there was any.
// With fewer, a fast sender's backlog would grow for as long as the batches are full. It needs no mutex.
func (s *Shaper) drainSockets() (hasRead bool) {
	for count := 0; count < maxBatchSize && s.factory.ReadSockets(); count++ {
		hasRead = true
	}
	return hasRead
}

func (s *Shaper) recordFailure(err error) { s.err = cmp.Or(s.err, fmt.Errorf("netem: %w", err)) }

// isRoutable reports whether real packets may be sent to address. It needs no mutex.
func (s *Shaper) isRoutable(address netip.Addr) bool {
	if !address.Is4() || virtualPrefix.Contains(address) {
		return false
	}
	return address.IsLoopback() ||
		slices.ContainsFunc(s.config.AllowedPrefixes, func(prefix netip.Prefix) bool { return prefix.Contains(address) })
}

func (s *Shaper) allocatePublicAddress() netip.Addr {
	prefix := s.config.PublicPrefix
	if next := s.lastPublicAddress.Next(); prefix.Contains(next) {
		s.lastPublicAddress = next
	} else if !prefix.IsSingleIP() {
		s.recordFailure(fmt.Errorf("PublicPrefix %s has no unused address", prefix))
	}
	return s.lastPublicAddress
}

// allocateVirtualAddress cycles through virtualPrefix: private addresses may repeat.
func (s *Shaper) allocateVirtualAddress() netip.Addr {
	s.lastVirtualAddress = s.lastVirtualAddress.Next()
	if !virtualPrefix.Contains(s.lastVirtualAddress) {
		s.lastVirtualAddress = virtualPrefix.Addr().Next()
	}
	return s.lastVirtualAddress
}
