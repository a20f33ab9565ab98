package localcluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/galewright/galewright/internal/harness/portblock"
	"github.com/galewright/galewright/internal/harness/subprocess"
)

// nodeCallTimeout bounds a call to a node's process. The slowest opens the log after a crash.
const nodeCallTimeout = time.Minute

// HostConfig describes the machine on which a supervisor runs its node.
type HostConfig struct {
	// Address is a local IP address that the other nodes and the peers can reach.
	Address netip.Addr
	// DataDirectory and LogDirectory each get an entry named after the node.
	DataDirectory, LogDirectory string

	environment []string
}

// Supervise runs one node for the cluster at the other end of conn. When conn
// closes, it kills the node and returns. The cluster can configure the node and
// inject faults, but cannot choose a program or a path.
func Supervise(conn io.ReadWriteCloser, host HostConfig) {
	service := &supervisor{host: host}
	subprocess.Serve(conn, service)
	_ = service.Kill(subprocess.Empty{}, nil) // Kill cannot fail.
	if service.portLock != nil {
		portblock.ReleasePorts(service.portLock)
	}
}

// supervisor is the RPC service that owns the process of one node.
type supervisor struct {
	host HostConfig

	// mutex protects the fields below. It is not held during a call to a running node.
	mutex    sync.Mutex
	portLock net.Listener
	// process is nil while the node is killed.
	process            *subprocess.Process
	directory, logPath string
	paused             bool
}

// Reserve locks the block of ports at previous or, if that is the zero value, a free block.
func (s *supervisor) Reserve(previous Endpoint, base *netip.AddrPort) (err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !previous.Base.IsValid() {
		previous.Base = netip.AddrPortFrom(s.host.Address, 0)
	}
	if s.portLock, err = lockPortBlock(previous.Base); err != nil {
		return err
	}
	*base, err = netip.ParseAddrPort(s.portLock.Addr().String())
	return err
}

// Start starts the node's process and returns when its sockets are open.
func (s *supervisor) Start(spec NodeSpec, _ *subprocess.Empty) (err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.process != nil {
		return errors.New("the node is already running")
	}
	name := formatNodeName(spec.Kind, spec.Index)
	spec.Directory = filepath.Join(s.host.DataDirectory, name)
	if err := errors.Join(os.MkdirAll(spec.Directory, 0o700), os.MkdirAll(s.host.LogDirectory, 0o700)); err != nil {
		return err
	}
	s.directory, s.logPath = spec.Directory, filepath.Join(s.host.LogDirectory, name+".log")
	if s.process, err = NodeProgram.Start(name, s.logPath, s.host.environment...); err != nil {
		return err
	}
	_, err = callProcess[subprocess.Empty](s.process, "Start", spec)
	return err
}

// Kill ends the node's process, if there is one.
func (s *supervisor) Kill(_ subprocess.Empty, _ *subprocess.Empty) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.process != nil {
		s.process.Kill()
	}
	s.process, s.paused = nil, false
	return nil
}

// SetPaused stops or continues the node's process.
func (s *supervisor) SetPaused(paused bool, _ *subprocess.Empty) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.process == nil {
		return errors.New("the node is not running")
	}
	s.paused = paused
	return s.process.SetPaused(paused)
}

// CheckProcess fails if the node's process has exited without being killed.
func (s *supervisor) CheckProcess(_ subprocess.Empty, _ *subprocess.Empty) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.process != nil && s.process.HasExited() {
		return fmt.Errorf("the process (%s) exited unexpectedly; see %s", s.process.DescribeExit(), s.logPath)
	}
	return nil
}

// HarnessCall is a call of a method of the node's process.
type HarnessCall struct {
	Method   string
	Argument json.RawMessage
}

// ForwardCall passes call to the running node.
func (s *supervisor) ForwardCall(call HarnessCall, reply *json.RawMessage) (err error) {
	if call.Method == "Start" {
		return errors.New("only the supervisor may call Start, whose argument has a path")
	}
	s.mutex.Lock()
	process, paused := s.process, s.paused
	s.mutex.Unlock()
	if process == nil || paused {
		return errors.New("the node is killed or paused")
	}
	*reply, err = callProcess[json.RawMessage](process, call.Method, call.Argument)
	return err
}

func callProcess[Reply any](process *subprocess.Process, method string, argument any) (Reply, error) {
	ctx, cancel := context.WithTimeout(context.Background(), nodeCallTimeout)
	defer cancel()
	return subprocess.Call[Reply](ctx, process.Client, method, argument)
}
