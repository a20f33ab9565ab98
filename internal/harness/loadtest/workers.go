package loadtest

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"net/netip"
	"net/rpc"
	"path/filepath"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/galewright/galewright/internal/harness/loadtest/balance"
	"github.com/galewright/galewright/internal/harness/loadtest/worker"
	"github.com/galewright/galewright/internal/harness/subprocess"
)

const (
	// minWorkerCost is the load, in cores, below which another process gains nothing.
	minWorkerCost = 0.15
	// maxWorkerSessionCount keeps a worker within about 16,000 file descriptors.
	maxWorkerSessionCount = 1000
	// workerTimeout is the silence after which a worker is unreachable. A pause of a thirtieth of it already
	// makes a run invalid, but one of a few seconds during the joins or the evaluation does not.
	workerTimeout = 15 * time.Second
)

// ErrWorkerLost is wrapped by the error of a run that is invalid because a worker exited or stopped answering.
var ErrWorkerLost = errors.New("the run is invalid because a worker is unreachable")

var errWorkerSilent = errors.New("no answer")

// chooseWorkerCount leaves a quarter of the cores to the nodes.
func chooseWorkerCount(costs []balance.Cost) int {
	usefulCount := min(float64(runtime.GOMAXPROCS(0))*3/4, balance.SumCores(costs)/minWorkerCost)
	return int(math.Ceil(max(float64(len(costs))/maxWorkerSessionCount, usefulCount)))
}

// workerGroup is the coordinator's connection to all workers.
type workerGroup struct {
	clients []*rpc.Client
	// peerNetworks has the network from which each worker's peers take their public addresses.
	peerNetworks []netip.Prefix
	// processes is empty if the workers are remote.
	processes []*subprocess.Process
}

func formatWorkerName(index int) string { return fmt.Sprint("worker-", index+1) }

func (g *workerGroup) startProcesses(count int, dataDirectory, logDirectory string) error {
	for index := range count {
		name := formatWorkerName(index)
		process, err := worker.StartProcess(name, filepath.Join(dataDirectory, name),
			filepath.Join(logDirectory, name+".log"))
		if err != nil {
			return err
		}
		g.clients, g.processes = append(g.clients, process.Client), append(g.processes, process)
	}
	return nil
}

func (g *workerGroup) killProcesses() {
	for _, process := range g.processes {
		process.Kill()
	}
}

// visitWorkers calls visit for all workers concurrently and returns the first error.
func (g *workerGroup) visitWorkers(ctx context.Context,
	visit func(ctx context.Context, index int, client *rpc.Client) error) error {
	group, ctx := errgroup.WithContext(ctx)
	for index, client := range g.clients {
		group.Go(func() error {
			if err := visit(ctx, index, client); err != nil {
				return g.describeFailure(ctx, index, err)
			}
			return nil
		})
	}
	return group.Wait()
}

// describeFailure tells a broken connection from an error that the worker has returned, and from a cancellation.
func (g *workerGroup) describeFailure(ctx context.Context, index int, err error) error {
	_, isNetworkError := errors.AsType[*net.OpError](err)
	switch {
	case ctx.Err() != nil:
		return context.Cause(ctx)
	case isNetworkError || errors.Is(err, rpc.ErrShutdown) || errors.Is(err, io.ErrUnexpectedEOF) ||
		errors.Is(err, errWorkerSilent):
		return fmt.Errorf("%w: %s at %s: %w", ErrWorkerLost, formatWorkerName(index), g.peerNetworks[index].Addr(), err)
	default:
		return fmt.Errorf("%s: %w", formatWorkerName(index), err)
	}
}

// watchWorkers returns when ctx ends or a worker has not answered for timeout. Other calls may take minutes,
// so they have no timeout of their own.
func (g *workerGroup) watchWorkers(ctx context.Context, timeout time.Duration) error {
	return g.visitWorkers(ctx, func(ctx context.Context, _ int, client *rpc.Client) (err error) {
		for err == nil {
			pingCtx, cancel := context.WithTimeoutCause(ctx, timeout, fmt.Errorf("%w for %s", errWorkerSilent, timeout))
			if _, err = subprocess.Call[subprocess.Empty](pingCtx, client, "Ping", subprocess.Empty{}); err == nil {
				err = sleepUntil(ctx, time.Now().Add(sampleInterval))
			}
			cancel()
		}
		return err
	})
}

// broadcast calls a method without a reply at every worker.
func (g *workerGroup) broadcast(ctx context.Context, method string, argument any) error {
	return g.visitWorkers(ctx, func(ctx context.Context, _ int, client *rpc.Client) error {
		_, err := subprocess.Call[subprocess.Empty](ctx, client, method, argument)
		return err
	})
}

// callWorkers calls a method without an argument at every worker.
func callWorkers[Reply any](ctx context.Context, g *workerGroup, method string) ([]Reply, error) {
	replies := make([]Reply, len(g.clients))
	return replies, g.visitWorkers(ctx, func(ctx context.Context, index int, client *rpc.Client) (err error) {
		replies[index], err = subprocess.Call[Reply](ctx, client, method, subprocess.Empty{})
		return err
	})
}
