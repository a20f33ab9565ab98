// Package subprocess runs parts of the current executable as child processes
// and calls them by RPC over their standard input and output.
//
// A child never outlives its parent: it exits when its standard input closes.
package subprocess

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/rpc"
	"net/rpc/jsonrpc"
	"os"
	"os/exec"
	"runtime"
)

// Program is an RPC service that the executable runs when its first argument is Name.
type Program struct {
	Name string
	// NewService returns the receiver whose methods the parent calls.
	NewService func() any
	// dispatched guards against an executable that would ignore Name. A test
	// binary would run its tests again, and so start children without end.
	dispatched bool
}

// RunIfSelected serves the parent and exits if this process is a child that runs
// the program. Otherwise it returns. Call it first in main or TestMain.
func (p *Program) RunIfSelected() {
	p.dispatched = true
	if len(os.Args) < 2 || os.Args[1] != p.Name {
		return
	}
	if os.Getenv(profileVariable) != "" {
		go serveProfiles()
	}
	conn := pipeConn{os.Stdin, os.Stdout}
	os.Stdout = os.Stderr
	Serve(exitOnError{conn}, p.NewService())
	os.Exit(0)
}

// Process is a running child.
type Process struct {
	*rpc.Client
	command *exec.Cmd
	exited  chan struct{}
}

// Start starts a child that appends its standard error to logPath. label only
// identifies the child in process listings. environment holds KEY=value pairs.
func (p *Program) Start(label, logPath string, environment ...string) (*Process, error) {
	if !p.dispatched {
		return nil, fmt.Errorf("subprocess: main or TestMain must call RunIfSelected for %s", p.Name)
	}
	executable, err := os.Executable()
	if err != nil {
		return nil, fmt.Errorf("subprocess: %w", err)
	}
	log, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, fmt.Errorf("subprocess: %w", err)
	}
	defer log.Close()

	command := exec.Command(executable, p.Name, label)
	command.Env = append(os.Environ(), environment...)
	command.Stderr = log
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	if err := errors.Join(inputErr, outputErr); err != nil {
		return nil, fmt.Errorf("subprocess: %w", err)
	}
	process, err := StartCommand(command)
	if err != nil {
		return nil, fmt.Errorf("subprocess: start %s: %w", label, err)
	}
	process.Client = NewClient(pipeConn{output, input})
	return process, nil
}

// StartCommand starts another program as a child that does not outlive this process on Linux. Its Client is nil.
func StartCommand(command *exec.Cmd) (*Process, error) {
	command.SysProcAttr = newProcessAttributes()
	process := &Process{command: command, exited: make(chan struct{})}
	started := make(chan error)
	go process.run(started)
	return process, <-started
}

func (p *Process) run(started chan<- error) {
	// Linux sends the parent-death signal when the starting thread exits.
	runtime.LockOSThread()
	defer close(p.exited)
	err := p.command.Start()
	started <- err
	if err == nil {
		_ = p.command.Wait() // Callers see an unexpected exit as a failed call.
	}
}

// Kill terminates the child without warning and waits for its exit.
func (p *Process) Kill() {
	_ = p.command.Process.Kill() // It fails only if the child has already exited.
	<-p.exited
}

// DescribeExit returns the exit code or the signal of a child that has exited.
func (p *Process) DescribeExit() string { return p.command.ProcessState.String() }

// HasExited reports whether the child has exited.
func (p *Process) HasExited() bool {
	select {
	case <-p.exited:
		return true
	default:
		return false
	}
}

// serviceName is the name of the only service on a connection.
const serviceName = "Service"

// Serve answers calls to the methods of service until conn closes.
func Serve(conn io.ReadWriteCloser, service any) {
	server := rpc.NewServer()
	if err := server.RegisterName(serviceName, service); err != nil {
		panic(err)
	}
	server.ServeCodec(jsonrpc.NewServerCodec(conn))
}

// NewClient returns the other end of [Serve]. The encoding is JSON, because gob
// does not distinguish a nil pointer from a pointer to a zero value.
func NewClient(conn io.ReadWriteCloser) *rpc.Client { return jsonrpc.NewClient(conn) }

// Empty is the argument or reply of a method that needs none.
type Empty = struct{}

// Call calls a method of the service that [Serve] runs at the other end of client.
func Call[Reply any](ctx context.Context, client *rpc.Client, method string, argument any) (Reply, error) {
	var reply, zero Reply
	done := make(chan error, 1)
	go func() { done <- client.Call(serviceName+"."+method, argument, &reply) }()
	select {
	case err := <-done:
		return reply, err
	case <-ctx.Done():
		return zero, context.Cause(ctx)
	}
}

type pipeConn struct {
	io.Reader
	io.WriteCloser
}

// exitOnError ends a child when its parent is gone, even if a call is blocked.
type exitOnError struct{ pipeConn }

func (c exitOnError) Read(buffer []byte) (int, error) {
	length, err := c.pipeConn.Read(buffer)
	if err != nil {
		os.Exit(0)
	}
	return length, nil
}
