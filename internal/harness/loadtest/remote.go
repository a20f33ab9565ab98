package loadtest

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/netip"
	"time"

	"github.com/galewright/galewright/internal/harness/psktls"
)

const (
	// joinTimeout is how long a coordinator and its remote hosts wait for each
	// other, since they are started separately and in any order.
	joinTimeout = 5 * time.Minute
	// redialInterval is the pause between a host's attempts to reach the coordinator.
	redialInterval = 500 * time.Millisecond
	// handshakeTimeout ends a connection that does not authenticate.
	handshakeTimeout = 10 * time.Second
	maxGreetingSize  = 1024
)

// HostRole is the part that a remote host plays in a run.
type HostRole string

// The host roles.
const (
	HostWorker    HostRole = "worker"
	HostSignaling HostRole = "signaling"
	HostRelay     HostRole = "relay"
	HostSFU       HostRole = "sfu"
)

// RemoteOptions make a coordinator wait for hosts that run [Join], instead of
// starting its workers and nodes itself.
type RemoteOptions struct {
	// Listener accepts the hosts. The run closes it.
	Listener net.Listener
	// Secret authenticates both ends, as described by package psktls.
	Secret string
}

// greeting is a host's first message. All later traffic is RPC from the coordinator.
type greeting struct {
	Role    HostRole
	Address netip.Addr
}

type remoteHost struct {
	greeting
	conn net.Conn
}

// acceptHosts returns once the expected number of hosts of each role has joined.
// The connections are closed when ctx ends.
func acceptHosts(ctx context.Context, options *RemoteOptions,
	expected map[HostRole]int) (map[HostRole][]remoteHost, error) {
	defer options.Listener.Close()
	config, err := psktls.NewConfig(options.Secret)
	if err != nil {
		return nil, &InputError{err}
	}
	waitCtx, cancel := context.WithTimeout(ctx, joinTimeout)
	defer cancel()
	arrivals := make(chan remoteHost)
	go func() {
		for {
			conn, err := options.Listener.Accept()
			if err != nil {
				cancel()
				return
			}
			go receiveGreeting(waitCtx, tls.Server(conn, config), arrivals)
		}
	}()

	hosts := map[HostRole][]remoteHost{}
	countMissing := func(role HostRole) int { return expected[role] - len(hosts[role]) }
	for countMissing(HostWorker)+countMissing(HostSignaling)+countMissing(HostRelay)+countMissing(HostSFU) > 0 {
		select {
		case host := <-arrivals:
			if countMissing(host.Role) == 0 {
				host.conn.Close()
				continue
			}
			context.AfterFunc(ctx, func() { host.conn.Close() })
			hosts[host.Role] = append(hosts[host.Role], host)
		case <-waitCtx.Done():
			return nil, fmt.Errorf("%d workers, %d signaling nodes, %d relays and %d SFUs have not joined: %w",
				countMissing(HostWorker), countMissing(HostSignaling), countMissing(HostRelay), countMissing(HostSFU), waitCtx.Err())
		}
	}
	return hosts, nil
}

func receiveGreeting(ctx context.Context, conn net.Conn, arrivals chan<- remoteHost) {
	host := remoteHost{conn: conn}
	deadline := time.AfterFunc(handshakeTimeout, func() { conn.Close() })
	if json.NewDecoder(io.LimitReader(conn, maxGreetingSize)).Decode(&host.greeting) == nil && deadline.Stop() {
		select {
		case arrivals <- host:
			return
		case <-ctx.Done():
		}
	}
	conn.Close()
}
