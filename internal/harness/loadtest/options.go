package loadtest

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/netip"
	"os"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
	"github.com/galewright/galewright/internal/harness/loadtest/trace"
	"github.com/galewright/galewright/internal/harness/loadtest/worker"
	"github.com/galewright/galewright/internal/server/admin/api"
	"github.com/galewright/galewright/internal/wire/token"
)

// Options configure a run.
type Options struct {
	// Workload's Traces are read from TraceDirectory.
	worker.Workload
	TraceDirectory string
	// WorkerCount defaults to a count that suits this machine.
	WorkerCount int
	// Remote, if not nil, runs the workers and the nodes on other machines.
	Remote *RemoteOptions
	// Existing, if not nil, is used instead of a new cluster.
	Existing *ExistingCluster
	// VirtualTime simulates the scenario in this process, with models of the transport, relays and disks.
	VirtualTime bool
	// StartAt is the earliest wall-clock time for time 0, which aligns events with external faults.
	StartAt time.Time

	// DataDirectory gets a subdirectory for the disks of nodes and peers, which is
	// deleted afterwards. It defaults to the system's temporary directory.
	DataDirectory string
	// LogDirectory keeps the logs of nodes and workers. Without it, they are kept only if the run aborts.
	LogDirectory string
	LogLevel     slog.Level

	// Progress and History may be nil.
	Progress, History io.Writer
	// KeepHistory selects, by ID, the sessions whose histories are returned. It may be nil.
	KeepHistory func(sessionID string) bool
}

// ExistingCluster describes a running cluster, whose nodes the generator does not control.
type ExistingCluster struct {
	URLs     []string
	TokenKey token.Key
	// The generator sends nothing outside these networks, its own and loopback.
	SignalingNetworks, RelayNetworks []netip.Prefix
	// API, if not nil, reads the registry after the run and the signaling nodes' metrics during it.
	API *api.Client
	// RelayAdminURLs are the relays whose metrics are read. They require API.
	RelayAdminURLs []string
}

// InputError reports an invalid scenario or option.
type InputError struct{ Err error }

func (e *InputError) Error() string { return e.Err.Error() }
func (e *InputError) Unwrap() error { return e.Err }

// buildPlan validates the options, completes them and expands the scenario.
func (o *Options) buildPlan() (*scenario.Plan, error) {
	plan, err := o.Expand()
	if err != nil {
		return nil, err
	}
	if o.ByteScale != 1 && !o.VirtualTime && slices.ContainsFunc(plan.Sessions, func(session scenario.Session) bool { return session.IsRecorded }) {
		return nil, fmt.Errorf("the byte scale is %v, but a recorded call needs 1, because its uploads cannot be scaled", o.ByteScale)
	}
	if o.WorkerCount == 0 && o.Remote == nil {
		o.WorkerCount = chooseWorkerCount(o.EstimateCosts(plan))
	}
	if o.WorkerCount < 1 || o.WorkerCount > worker.MaxCount {
		return nil, fmt.Errorf("worker count %d is outside the range 1 to %d", o.WorkerCount, worker.MaxCount)
	}
	if o.Existing != nil {
		if err := o.checkExistingCluster(plan); err != nil {
			return nil, err
		}
	}
	if o.Traces, err = trace.ReadFiles(o.TraceDirectory, plan.Scenario.ListTraces()); err != nil {
		return nil, err
	}
	_, err = o.Traces.Parse()
	return plan, err
}

func (o *Options) checkExistingCluster(plan *scenario.Plan) error {
	for _, event := range plan.Scenario.Events {
		if event.Kind.IsNodeEvent() {
			return fmt.Errorf("events[%d]: %s cannot act on an existing cluster", event.Index, event.Kind)
		}
	}
	if plan.Scenario.HasGroupCalls() {
		return errors.New("group calls need a cluster that the run starts")
	}
	if len(plan.Regions) > 0 {
		return errors.New("the regions of an existing cluster cannot be set")
	}
	if o.AdmissionPerSecond != 0 {
		return errors.New("the admission rate of an existing cluster cannot be set")
	}
	if o.TLS {
		return errors.New("the URLs of an existing cluster decide whether peers use TLS")
	}
	_, err := token.NewKeySet(o.Existing.TokenKey)
	return err
}

// createRunDirectory creates a unique directory in parent, or in the temporary directory if parent is empty.
func createRunDirectory(parent string) (string, error) {
	if parent != "" {
		if err := os.MkdirAll(parent, 0o700); err != nil {
			return "", &InputError{err}
		}
	}
	return os.MkdirTemp(parent, "galewright-")
}
