//go:build linux

package main

import (
	"errors"
	"log"
	"math"
	"math/rand/v2"
	"net"
	"net/netip"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/galewright/galewright/internal/harness/relaytest"
	"github.com/galewright/galewright/internal/platform/percentile"
	"github.com/galewright/galewright/internal/wire/turnwire"
)

// traffic is an open-loop pattern, equal in both directions of every allocation.
type traffic struct {
	name        string
	payloadSize int
	burstLength int
	// pairs makes each allocation's peer another allocation. A packet counts once.
	pairs bool
	// singleWrite sends a burst as one GSO message. The server receives separate packets.
	singleWrite bool
}

// generator holds the sockets of all clients and peers of one server.
type generator struct {
	server            *server
	traffic           traffic
	endpoints         []*endpoint
	idleResidentBytes int
}

// endpoint is a connected socket outside the Go poller.
type endpoint struct {
	remote     *endpoint
	descriptor int
	isClient   bool
}

func (g *generator) connect() (err error) {
	if g.idleResidentBytes, err = g.server.getResidentBytes(); err != nil {
		return err
	}
	sessionCount := allocationCount
	if g.traffic.pairs {
		sessionCount /= 2
	}
	for range sessionCount {
		if err := g.connectSession(); err != nil {
			return err
		}
	}
	rand.Shuffle(len(g.endpoints), func(i, j int) { g.endpoints[i], g.endpoints[j] = g.endpoints[j], g.endpoints[i] })
	return nil
}

func (g *generator) connectSession() error {
	client, relayed, err := g.allocate()
	if err != nil {
		return err
	}
	if g.traffic.pairs {
		other, otherRelayed, err := g.allocate()
		if err != nil {
			return err
		}
		return errors.Join(client.BindChannel(turnwire.MinChannel, otherRelayed), other.BindChannel(turnwire.MinChannel, relayed),
			g.addEndpoint(client.Conn, true), g.addEndpoint(other.Conn, true))
	}
	peer, err := net.DialUDP("udp4", nil, net.UDPAddrFromAddrPort(relayed))
	if err != nil {
		return err
	}
	return errors.Join(client.BindChannel(turnwire.MinChannel, peer.LocalAddr().(*net.UDPAddr).AddrPort()),
		g.addEndpoint(client.Conn, true), g.addEndpoint(peer, false))
}

func (g *generator) allocate() (*relaytest.Client, netip.AddrPort, error) {
	client, err := g.server.newClient()
	if err != nil {
		return nil, netip.AddrPort{}, err
	}
	relayed, err := client.Allocate()
	return client, relayed, err
}

// addEndpoint takes conn's socket out of the Go poller. Loopback runs the receiver's
// wakeup on the sender's CPU, which would charge the server for the generator's work.
func (g *generator) addEndpoint(conn *net.UDPConn, isClient bool) error {
	defer conn.Close()
	file, err := conn.File()
	if err != nil {
		return err
	}
	defer file.Close()
	descriptor, err := unix.FcntlInt(file.Fd(), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return err
	}
	e := &endpoint{descriptor: descriptor, isClient: isClient}
	if len(g.endpoints)%2 == 1 {
		e.remote = g.endpoints[len(g.endpoints)-1]
		e.remote.remote = e
	}
	g.endpoints = append(g.endpoints, e)
	if g.traffic.singleWrite {
		err = unix.SetsockoptInt(descriptor, unix.SOL_UDP, unix.UDP_SEGMENT, e.getHeaderSize()+g.traffic.payloadSize)
	}
	return errors.Join(err, unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1))
}

func (e *endpoint) getHeaderSize() int {
	if e.isClient {
		return turnwire.ChannelHeaderSize
	}
	return 0
}

func (g *generator) close() {
	for _, e := range g.endpoints {
		unix.Close(e.descriptor)
	}
}

type trialResult struct {
	sentCount, receivedCount int
	serverCPUTime            time.Duration
	// delays has an entry for each packet that reached the correct socket in time.
	delays           []time.Duration
	isBehindSchedule bool
}

func (r *trialResult) addPacket(delay time.Duration) {
	r.receivedCount++
	if delay <= maxDelay {
		r.delays = append(r.delays, delay)
	}
}

func (r *trialResult) getLossShare() float64 { return 1 - float64(len(r.delays))/float64(r.sentCount) }

// getP99Microseconds counts a lost packet as infinitely late.
func (r *trialResult) getP99Microseconds() float64 {
	if len(r.delays) == 0 || r.getLossShare() >= 0.01 {
		return math.Inf(1)
	}
	return float64(percentile.Compute(r.delays, 99/(1-r.getLossShare())).Microseconds())
}

// runTrial sends rate packets per second, from one thread on each of the last CPUs.
func (g *generator) runTrial(rate float64) (trialResult, error) {
	before, beforeErr := g.server.getCPUTime()
	senders := make([]*sender, senderCount)
	var group errgroup.Group
	for index := range senders {
		endpoints := g.endpoints[index*len(g.endpoints)/len(senders) : (index+1)*len(g.endpoints)/len(senders)]
		senders[index] = newSender(g.traffic, endpoints)
		group.Go(func() error {
			return senders[index].run(*firstCPU+cpuCount-senderCount+index, rate/float64(len(senders)))
		})
	}
	err := group.Wait()
	after, afterErr := g.server.getCPUTime()
	total := trialResult{serverCPUTime: after - before}
	for _, s := range senders {
		total.sentCount += s.result.sentCount
		total.receivedCount += s.result.receivedCount
		total.delays = append(total.delays, s.result.delays...)
	}
	total.isBehindSchedule = float64(total.sentCount) < 0.99*rate*trialDuration.Seconds()
	if *verbose {
		log.Printf("rate %.0f: sent %d, lost %.3f%%, p99 %.0f µs", rate, total.sentCount, 100*total.getLossShare(), total.getP99Microseconds())
	}
	return total, errors.Join(beforeErr, err, afterErr)
}
