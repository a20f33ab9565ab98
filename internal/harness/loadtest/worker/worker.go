// Package worker is the process of a load test that runs simulated peers behind
// a link shaper and evaluates their histories. The coordinator calls, by RPC:
// Prepare, AddSessions, Start, Stop, then Evaluate; and GetProgress and SetNodeLosses in between.
package worker

import (
	"cmp"
	"crypto/tls"
	"errors"
	"io"
	"net/netip"
	"os"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"github.com/galewright/galewright/internal/harness/loadtest/history"
	"github.com/galewright/galewright/internal/harness/loadtest/oracle"
	"github.com/galewright/galewright/internal/harness/loadtest/peer"
	"github.com/galewright/galewright/internal/harness/loadtest/report"
	"github.com/galewright/galewright/internal/harness/loadtest/trace"
	"github.com/galewright/galewright/internal/harness/localcluster"
	"github.com/galewright/galewright/internal/harness/netem"
	"github.com/galewright/galewright/internal/harness/subprocess"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/wire"
	"github.com/galewright/galewright/internal/wire/token"
)

// MaxCount is the most workers in one run: each local one needs a /18 of 127.0.0.0/8.
const MaxCount = 1000

// gcPercent trades memory, of which a worker needs little, for CPU.
const gcPercent = 300

// directoryVariable passes the directory for the peers' disks to a child process.
const directoryVariable = "GALEWRIGHT_WORKER_DIRECTORY"

// Program is a worker that is a child process of the coordinator.
var Program = &subprocess.Program{
	Name:       "harness-worker",
	NewService: func() any { return &service{directory: os.Getenv(directoryVariable)} },
}

// StartProcess starts a worker whose peers have their disks in directory.
func StartProcess(name, directory, logPath string) (*subprocess.Process, error) {
	// One goroutine runs the shaper and the peers' timers. The second thread keeps it running while
	// the first is in a disk call.
	return Program.Start(name, logPath, directoryVariable+"="+directory, "GOMAXPROCS=2")
}

// Serve runs a worker in this process until conn closes.
func Serve(conn io.ReadWriteCloser, directory string) {
	s := &service{directory: directory}
	subprocess.Serve(conn, s)
	if s.environment != nil {
		_ = s.stopPeers() // Nobody is left to receive an error.
	}
}

// service is the RPC service of a worker. Prepare, AddSessions and Start set its fields
// before other calls read them.
type service struct {
	directory   string
	assignment  Assignment
	environment *peer.Environment
	traces      trace.Library
	profiles    []peer.Profile
	sessions    map[int]*peer.Session
	timeZero    time.Duration
	// listLabels is first called after the run, which spares the garbage collector the labels of all sessions.
	listLabels func() []history.Labels
	// stopPeers returns the first failure of the generator itself.
	stopPeers func() error
}

// AddedSession is a session that the coordinator has assigned to a worker.
type AddedSession struct {
	Index int
	// JoinDelay applies to an initial session.
	JoinDelay time.Duration
}

// AddSessions schedules the joins of the initial sessions among added. It must not overlap another call.
func (s *service) AddSessions(added []AddedSession, _ *subprocess.Empty) error {
	for _, session := range added {
		index := session.Index
		s.sessions[index] = peer.NewSession(s.environment, index, s.assignment.FormatSessionID(index), s.profiles[index])
		if s.environment.Plan.Sessions[index].Initial {
			s.sessions[index].JoinAfter(session.JoinDelay)
		}
	}
	return nil
}

// Prepare expands the plan and starts the link shaper.
func (s *service) Prepare(assignment Assignment, _ *subprocess.Empty) error {
	debug.SetGCPercent(gcPercent)
	enableHugePages()
	plan, planErr := assignment.Expand()
	traces, tracesErr := assignment.Traces.Parse()
	keys, keysErr := token.NewKeySet(assignment.Target.TokenKey)
	if err := errors.Join(planErr, tracesErr, keysErr); err != nil {
		return err
	}
	var tlsConfig *tls.Config
	if assignment.TLS {
		var err error
		if tlsConfig, err = localcluster.NewPeerTLS(assignment.Target.TLSSecret); err != nil {
			return err
		}
	}
	shaper, err := netem.New(netem.Config{
		Plan: plan, Traces: traces, Classify: assignment.newClassifier(),
		GetNodeDelay: localcluster.NewDelayFunc(plan.Regions, assignment.Target.Nodes),
		PublicPrefix: assignment.PeerNetwork, AllowedPrefixes: append(assignment.Target.Networks, assignment.PeerNetwork),
	})
	if err != nil {
		return err
	}
	s.assignment, s.traces = assignment, traces
	s.sessions, s.profiles = map[int]*peer.Session{}, assignment.listProfiles(plan)
	s.listLabels = sync.OnceValue(func() []history.Labels { return history.ListLabels(plan) })
	s.environment = &peer.Environment{
		Plan: plan, Shaper: shaper, Clock: clock.NewSystem(), URLs: assignment.Target.URLs, TLS: tlsConfig, Keys: keys,
		StorageDirectory: assignment.Target.StorageDirectory,
		ShardCount:       assignment.Target.ShardCount, Directory: s.directory, SkipDeviceSync: assignment.SkipPeerSync,
	}
	s.stopPeers = sync.OnceValue(func() error {
		s.visitSessions((*peer.Session).Stop)
		return cmp.Or(shaper.Close(), s.environment.GetFailure())
	})
	return nil
}

// visitSessions calls visit for all sessions concurrently.
func (s *service) visitSessions(visit func(*peer.Session)) {
	var group sync.WaitGroup
	for _, session := range s.sessions {
		group.Go(func() { visit(session) })
	}
	group.Wait()
}

// Ping shows that the worker is reachable. It may overlap any call.
func (s *service) Ping(subprocess.Empty, *subprocess.Empty) error { return nil }

// Progress is the state of one worker.
type Progress struct {
	subprocess.Usage
	// RecentLag is the longest scheduling lag since the previous call.
	RecentLag time.Duration
	// JoinedCount is the number of sessions that have decoded a frame.
	JoinedCount int
	// StatusCounts counts the experts that run, by status.
	StatusCounts map[wire.Status]int
}

// GetProgress fails if the generator itself has failed.
func (s *service) GetProgress(_ subprocess.Empty, progress *Progress) error {
	*progress = Progress{
		Usage: subprocess.GetUsage(), RecentLag: s.environment.Shaper.TakeRecentLag(),
		StatusCounts: map[wire.Status]int{},
	}
	for _, session := range s.sessions {
		if session.HasDecoded() {
			progress.JoinedCount++
		}
		session.CountStatuses(progress.StatusCounts)
	}
	return s.environment.GetFailure()
}

// Start sets time 0 to delay from now. A relative time needs no synchronized clocks.
func (s *service) Start(delay time.Duration, _ *subprocess.Empty) error {
	s.timeZero = s.environment.Clock.Now() + delay
	s.environment.Shaper.Start(time.Now().Add(delay))
	for _, session := range s.sessions {
		session.Start(s.timeZero)
	}
	return nil
}

// SetNodeLosses replaces the loss and the added delay between nodes and all peers.
func (s *service) SetNodeLosses(losses []localcluster.EndpointLoss, _ *subprocess.Empty) error {
	s.environment.Shaper.SetRemoteLoss(func(remote netip.AddrPort) float64 {
		return localcluster.FindLoss(losses, remote).Loss
	})
	var getDelay func(netip.AddrPort) time.Duration
	if slices.ContainsFunc(losses, func(entry localcluster.EndpointLoss) bool { return entry.Delay > 0 }) {
		getDelay = func(remote netip.AddrPort) time.Duration { return localcluster.FindLoss(losses, remote).Delay }
	}
	s.environment.Shaper.SetRemoteDelay(getDelay)
	return nil
}

// Stop waits for the end of the run on this worker's clock and stops all peers.
func (s *service) Stop(_ subprocess.Empty, lag *netem.Lag) error {
	time.Sleep(s.timeZero + s.environment.Plan.Scenario.Duration - s.environment.Clock.Now())
	*lag = s.environment.Shaper.GetLag()
	if s.assignment.LeaveSessions {
		s.visitSessions((*peer.Session).Leave)
	}
	return s.stopPeers()
}

// EvaluationRequest selects sessions to evaluate.
type EvaluationRequest struct {
	Sessions    []SessionRequest
	RelayFaults []oracle.RelayFault
}

// SessionRequest is what only the coordinator knows of a session.
type SessionRequest struct {
	Index int
	// Legs has one entry for a session between two people.
	Legs          []LegRequest
	ReturnHistory bool
}

// LegRequest holds the fields of a [history.Description] that only the coordinator knows.
type LegRequest struct {
	Registry  *history.RegistryState
	RemovedAt *time.Duration
}

// Evaluation is the reply to an [EvaluationRequest].
type Evaluation struct {
	Results   *report.Results
	Histories map[int]*history.Session
}

// Evaluate checks the invariants and computes the metrics of stopped sessions.
func (s *service) Evaluate(request EvaluationRequest, reply *Evaluation) error {
	plan := s.environment.Plan
	run, connectivity := s.assignment.DescribeRun(plan), oracle.New(plan, s.traces, request.RelayFaults)
	*reply = Evaluation{Results: new(report.Results), Histories: map[int]*history.Session{}}
	for _, selected := range request.Sessions {
		index := selected.Index
		labels := s.listLabels()[index]
		labels.Transport = string(s.profiles[index].Transport)
		descriptions := history.DescribeLegs(plan, connectivity, index, s.assignment.FormatSessionID(index), labels)
		for number, leg := range selected.Legs {
			descriptions[number].Registry, descriptions[number].RemovedAt = leg.Registry, leg.RemovedAt
		}
		session := s.sessions[index].Finish(descriptions)
		if err := reply.Results.AddSession(run, session); err != nil {
			return err
		}
		if selected.ReturnHistory {
			reply.Histories[index] = session
		}
	}
	return nil
}
