package loadtest

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"time"

	"github.com/galewright/galewright/internal/harness/loadtest/worker"
	"github.com/galewright/galewright/internal/harness/localcluster"
	"github.com/galewright/galewright/internal/harness/psktls"
)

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

// Join runs one worker or one node for a coordinator, and returns when its run
// ends. The coordinator sends only scenario data and fault events.
func Join(ctx context.Context, options JoinOptions) error {
	if role := options.Role; role != HostWorker && role != HostSignaling && role != HostRelay && role != HostSFU {
		return &InputError{fmt.Errorf("unknown role %q, expected worker, signaling, relay or sfu", role)}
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
		localcluster.Supervise(conn, localcluster.HostConfig{
			Address: options.Address, DataDirectory: directory, LogDirectory: options.LogDirectory,
		})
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
