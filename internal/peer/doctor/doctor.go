// Package doctor tests what a site's network allows: name lookups, signaling nodes and relay
// transports, on each uplink. It sends no hello and needs no token, so it affects no session.
package doctor

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"net/netip"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/galewright/galewright/internal/platform/network"
	"github.com/galewright/galewright/internal/wire"
)

const (
	// DefaultStepTimeout covers one round trip of a slow satellite link.
	DefaultStepTimeout = 5 * time.Second
	// sendRate limits the bytes per second sent on each uplink, which a running call may share.
	sendRate = 10_000
	// handshakeSize is about the number of bytes that a client sends to open a TLS connection.
	handshakeSize = 2500
	// maxNodeCount and maxRelayURLCount bound the duration of a run.
	maxNodeCount, maxRelayURLCount = 16, 24
)

// Config configures Run.
type Config struct {
	// URLs are signaling nodes. The first that answers names the other nodes, and the first that has relays names some.
	URLs   []string
	TLS    *tls.Config
	Access *network.Access
	// StepTimeout bounds each step of a check, such as a lookup, a handshake or a response.
	StepTimeout time.Duration
}

// Run checks every uplink at once.
func Run(ctx context.Context, config Config) *Report {
	uplinks := config.Access.ListUplinks()
	survey := &survey{Config: config, discovered: make(chan struct{})}
	checkers := make([]*checker, len(uplinks))
	var discoveries, remaining sync.WaitGroup
	for index, uplink := range uplinks {
		c := &checker{survey: survey, uplink: uplink, limiter: rate.NewLimiter(sendRate, handshakeSize)}
		checkers[index] = c
		ctx := network.WithUplinkName(ctx, uplink.Name)
		discoveries.Go(func() {
			if len(uplink.Addresses) > 0 && c.isRelevant(ctx) {
				remaining.Go(func() { c.checkUplink(ctx) })
				runConcurrently(config.URLs, func(nodeURL string) { c.fetchEndpoints(ctx, nodeURL) })
				c.searchRelays(ctx)
			}
		})
	}
	discoveries.Wait()
	survey.publishAnswer(cmp.Or(survey.firstAnswer.Load(), new(endpointsAnswer)))
	remaining.Wait()
	return buildReport(survey, checkers)
}

// survey is the state that the checks of all uplinks share.
type survey struct {
	Config
	// discovered is closed once endpoints and clockOffset are final. endpoints is nil if no node gave them.
	discovered  chan struct{}
	publishOnce sync.Once
	endpointsAnswer
	// firstAnswer is used if no node has a relay.
	firstAnswer atomic.Pointer[endpointsAnswer]
	// Each is true if a node has said so. One node that reaches the registry is enough for a call.
	isRegistryAvailable, isRegistryMissing atomic.Bool
}

type endpointsAnswer struct {
	endpoints   *wire.Endpoints
	clockOffset time.Duration
}

func (s *survey) publishEndpoints(endpoints *wire.Endpoints) {
	if endpoints.RegistryAvailable != nil {
		if *endpoints.RegistryAvailable {
			s.isRegistryAvailable.Store(true)
		} else {
			s.isRegistryMissing.Store(true)
		}
	}
	answer := &endpointsAnswer{endpoints, time.Since(time.UnixMilli(endpoints.UnixMs))}
	if len(endpoints.Relays) > 0 {
		s.publishAnswer(answer)
	}
	s.firstAnswer.CompareAndSwap(nil, answer)
}

func (s *survey) publishAnswer(answer *endpointsAnswer) {
	s.publishOnce.Do(func() {
		s.endpointsAnswer = *answer
		close(s.discovered)
	})
}

// searchRelays asks the other nodes if the first has no relay, because the relays may be cut off from that one only.
func (c *checker) searchRelays(ctx context.Context) {
	if first := c.firstAnswer.Load(); first != nil && len(first.endpoints.Relays) == 0 {
		runConcurrently(listLearnedURLs(first.endpoints, c.URLs), func(nodeURL string) {
			_ = c.limiter.WaitN(ctx, handshakeSize)
			c.fetchEndpoints(ctx, nodeURL)
		})
	}
}

// listHosts returns the names or addresses that a peer dials first: those of the URLs, or of their proxy.
func (s *survey) listHosts() []string {
	var hosts []string
	for _, nodeURL := range s.URLs {
		parsed, err := url.Parse(nodeURL)
		if err != nil || parsed.Host == "" {
			continue
		}
		if proxyURL, _ := s.Access.FindProxy(parsed.Host); proxyURL != nil {
			parsed = proxyURL
		}
		hosts = append(hosts, parsed.Hostname())
	}
	return removeDuplicates(hosts)
}

// checker runs the checks of one uplink.
type checker struct {
	*survey
	uplink  network.Uplink
	limiter *rate.Limiter

	// mutex guards checks.
	mutex  sync.Mutex
	checks []Check
}

// isRelevant excludes container bridges and other uplinks that lead neither to the Internet nor to a node.
func (c *checker) isRelevant(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, c.StepTimeout)
	defer cancel()
	return slices.ContainsFunc(c.listHosts(), func(host string) bool {
		if c.uplink.HasDefaultRoute() {
			literal, _ := netip.ParseAddr(host)
			return c.uplink.Addresses[0].IsLoopback() || host != "localhost" && !literal.IsLoopback()
		}
		addresses, _ := c.Access.LookupHost(ctx, host)
		return slices.ContainsFunc(addresses, c.isReachable)
	})
}

func (c *checker) isReachable(remote netip.Addr) bool {
	_, isReachable := c.uplink.SelectAddress(remote)
	return isReachable
}

func (c *checker) checkUplink(ctx context.Context) {
	var checks sync.WaitGroup
	defer checks.Wait()
	checkNode := func(nodeURL string) { c.checkNode(ctx, nodeURL) }
	checks.Go(func() { runConcurrently(c.listHosts(), func(host string) { c.checkLookup(ctx, host) }) })
	checks.Go(func() { runConcurrently(c.URLs, checkNode) })
	if <-c.discovered; c.endpoints == nil {
		return
	}
	checks.Go(func() { c.checkRelays(ctx) })
	// One after another, so that the relay checks get their turns at the limiter.
	for _, nodeURL := range listLearnedURLs(c.endpoints, c.URLs) {
		_ = c.limiter.WaitN(ctx, handshakeSize)
		checks.Go(func() { checkNode(nodeURL) })
		if c.isRegistryMissing.Load() && !c.isRegistryAvailable.Load() {
			checks.Go(func() { c.fetchEndpoints(ctx, nodeURL) })
		}
	}
}

func (c *checker) checkLookup(ctx context.Context, host string) {
	if _, err := netip.ParseAddr(host); err == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, c.StepTimeout)
	defer cancel()
	var addresses []netip.Addr
	var err error
	if c.uplink.HasDefaultRoute() && len(c.Access.ListInternetUplinks()) > 1 {
		addresses, err = c.Access.LookupOnUplink(ctx, c.uplink, "ip", host)
	} else {
		addresses, err = c.Access.LookupHost(ctx, host)
	}
	c.recordCheck(Check{Kind: KindLookup, Target: host, Detail: fmt.Sprint(addresses)}, 0, err)
}

func (c *checker) recordCheck(check Check, roundTrip time.Duration, err error) {
	check.Uplink, check.OK = c.uplink.Name, err == nil
	if err != nil {
		check.Detail, check.err = network.DescribeError(err), err
	} else if roundTrip > 0 {
		check.RoundTripMs = max(roundTrip.Milliseconds(), 1)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.checks = append(c.checks, check)
}

// runSteps fails run once StepTimeout has passed since it started or last called stepCompleted.
// A blocked port therefore fails quickly, while a slow link gets the time for every round trip.
func (c *checker) runSteps(ctx context.Context, run func(ctx context.Context, stepCompleted func()) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(c.StepTimeout, func() { cancel(context.DeadlineExceeded) })
	defer timer.Stop()
	err := run(ctx, func() { timer.Reset(c.StepTimeout) })
	if err != nil && ctx.Err() != nil && !isLookupError(err) {
		return context.Cause(ctx)
	}
	return err
}

// lookupUnlessProxied makes the lookup of address's host a step of its own. It returns no address under a proxy.
func (c *checker) lookupUnlessProxied(ctx context.Context, address string) ([]netip.Addr, error) {
	if proxyURL, err := c.Access.FindProxy(address); proxyURL != nil || err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, c.StepTimeout)
	defer cancel()
	return c.Access.LookupHost(ctx, (&url.URL{Host: address}).Hostname())
}

func runConcurrently[T any](values []T, run func(T)) {
	var group sync.WaitGroup
	for _, value := range values {
		group.Go(func() { run(value) })
	}
	group.Wait()
}

// removeDuplicates keeps the first of equal values.
func removeDuplicates[T comparable](values []T) []T {
	var unique []T
	for _, value := range values {
		if !slices.Contains(unique, value) {
			unique = append(unique, value)
		}
	}
	return unique
}
