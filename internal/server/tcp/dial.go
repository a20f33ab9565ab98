package tcp

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"sync"
	"time"
)

// A resolver waits 5 s for a silent name server, which is longer than a dial may take. So a dial that times
// out starts a lookup that outlives it. While the lookups of a name are slow, dials use the latest answer.

const (
	// slowLookupDuration leaves most of the shortest dial timeout for the connection.
	slowLookupDuration = 100 * time.Millisecond
	// lookupTimeout covers a resolver's attempts at all its servers and search domains.
	lookupTimeout = 2 * time.Minute
)

// DialFunc opens a TCP connection to address.
type DialFunc func(ctx context.Context, address string) (net.Conn, error)

var hostDialer = newDialer(
	func(ctx context.Context, address string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	},
	net.DefaultResolver.LookupHost,
)

// Dial is the [DialFunc] of the host's TCP stack. If name lookups outlast ctx, only a later call succeeds.
func Dial(ctx context.Context, address string) (net.Conn, error) {
	return hostDialer.dial(ctx, address)
}

type lookupFunc func(ctx context.Context, host string) ([]string, error)

type dialer struct {
	connect    DialFunc
	lookupHost lookupFunc

	mutex sync.Mutex // protects the maps
	// slowAnswers holds the IP addresses of each host whose latest successful lookup was slow.
	slowAnswers    map[string][]string
	pendingLookups map[string]bool
}

func newDialer(connect DialFunc, lookupHost lookupFunc) *dialer {
	return &dialer{
		connect: connect, lookupHost: lookupHost, slowAnswers: map[string][]string{}, pendingLookups: map[string]bool{},
	}
}

func (d *dialer) dial(ctx context.Context, address string) (net.Conn, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil || net.ParseIP(host) != nil {
		return d.connect(ctx, address)
	}
	d.mutex.Lock()
	answer := d.slowAnswers[host]
	d.mutex.Unlock()
	if len(answer) > 0 {
		d.startLookup(host)
		// Callers redial, and so reach each address.
		return d.connect(ctx, net.JoinHostPort(answer[rand.N(len(answer))], port))
	}
	conn, err := d.connect(ctx, address)
	if failure, isNetworkError := errors.AsType[net.Error](err); isNetworkError && failure.Timeout() {
		d.startLookup(host)
	}
	return conn, err
}

func (d *dialer) startLookup(host string) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if !d.pendingLookups[host] {
		d.pendingLookups[host] = true
		go d.runLookup(host)
	}
}

func (d *dialer) runLookup(host string) {
	ctx, cancel := context.WithTimeout(context.Background(), lookupTimeout)
	defer cancel()
	startedAt := time.Now()
	answer, err := d.lookupHost(ctx, host)
	failure, isDNSError := errors.AsType[*net.DNSError](err)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	delete(d.pendingLookups, host)
	switch {
	case err == nil && time.Since(startedAt) >= slowLookupDuration:
		d.slowAnswers[host] = answer
	case err == nil || isDNSError && failure.IsNotFound:
		delete(d.slowAnswers, host)
	}
}
