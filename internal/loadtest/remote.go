package loadtest

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"time"

	"github.com/galewright/galewright/internal/loadtest/worker"
	"github.com/galewright/galewright/internal/localcluster"
	"github.com/galewright/galewright/internal/psktls"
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
)

// RemoteOptions make a coordinator wait for hosts that run [Join], instead of
// starting its workers and nodes itself.
type RemoteOptions struct {
	// Listener accepts the hosts. The run closes it.
	Listener net.Listener
	// Secret authenticates both ends, as described by package psktls.
	Secret string
}

// JoinOptions configure one remote host.
type JoinOptions struct {
	Role HostRole
	// Coordinator is the "host:port" of [RemoteOptions.Listener].
	Coordinator string
	Secret      string
	// Address is the local IPv4 address for the node or the peers. It defaults to
	// the one that reaches the coordinator.
	Address netip.Addr
	// DataDirectory and LogDirectory have the same meaning as in [Options].
	DataDirectory, LogDirectory string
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

// Join runs one worker or one node for a coordinator, and returns when its run
// ends. The coordinator sends only scenario data and fault events.
func Join(ctx context.Context, options JoinOptions) error {
	if role := options.Role; role != HostWorker && role != HostSignaling && role != HostRelay {
		return &InputError{fmt.Errorf("unknown role %q, expected worker, signaling or relay", role)}
	}
	conn, err := dialCoordinator(ctx, options)
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()

	if !options.Address.IsValid() {
		options.Address = conn.LocalAddr().(*net.TCPAddr).AddrPort().Addr().Unmap()
	}
	directory, err := createRunDirectory(options.DataDirectory)
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	if options.LogDirectory == "" {
		options.LogDirectory = directory
	}
	encoded, _ := json.Marshal(greeting{options.Role, options.Address}) // Both fields always encode.
	if _, err := conn.Write(encoded); err != nil {
		return fmt.Errorf("greet the coordinator: %w", err)
	}
	if options.Role == HostWorker {
		worker.Serve(conn, directory)
	} else {
		localcluster.Supervise(conn, localcluster.HostConfig{Address: options.Address, DataDirectory: directory, LogDirectory: options.LogDirectory})
	}
	return nil
}

func dialCoordinator(ctx context.Context, options JoinOptions) (net.Conn, error) {
	config, err := psktls.NewConfig(options.Secret)
	if err != nil {
		return nil, &InputError{err}
	}
	if _, _, err := net.SplitHostPort(options.Coordinator); err != nil {
		return nil, &InputError{err}
	}
	ctx, cancel := context.WithTimeout(ctx, joinTimeout)
	defer cancel()
	for {
		conn, err := (&tls.Dialer{Config: config}).DialContext(ctx, "tcp", options.Coordinator)
		if _, mismatch := errors.AsType[*tls.CertificateVerificationError](err); mismatch {
			return nil, &InputError{fmt.Errorf("the coordinator at %s has a different secret", options.Coordinator)}
		}
		if err == nil || sleepUntil(ctx, time.Now().Add(redialInterval)) != nil {
			return conn, err
		}
	}
}

// acceptHosts returns once the expected number of hosts of each role has joined.
// The connections are closed when ctx ends.
func acceptHosts(ctx context.Context, options *RemoteOptions, expected map[HostRole]int) (map[HostRole][]remoteHost, error) {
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
	for countMissing(HostWorker)+countMissing(HostSignaling)+countMissing(HostRelay) > 0 {
		select {
		case host := <-arrivals:
			if countMissing(host.Role) == 0 {
				host.conn.Close()
				continue
			}
			context.AfterFunc(ctx, func() { host.conn.Close() })
			hosts[host.Role] = append(hosts[host.Role], host)
		case <-waitCtx.Done():
			return nil, fmt.Errorf("%d workers, %d signaling nodes and %d relays have not joined: %w",
				countMissing(HostWorker), countMissing(HostSignaling), countMissing(HostRelay), waitCtx.Err())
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
