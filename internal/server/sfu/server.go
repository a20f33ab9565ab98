// Package sfu is the selective forwarding unit of group calls. It runs one engine
// for each participant's session, and package forwarding decides what passes between them.
package sfu

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/galewright/galewright/internal/peer/storage/objectstore"
	"github.com/galewright/galewright/internal/peer/transport"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/platform/network"
	"github.com/galewright/galewright/internal/server/sfu/control"
	"github.com/galewright/galewright/internal/server/tcp"
	"github.com/galewright/galewright/internal/wire"
)

// DefaultMaxLegCount is what four cores forward at 1.5 Mbit/s, with a margin.
const DefaultMaxLegCount = 800

// standbyKeySuffix tells a call's standby legs from its primary ones, which one SFU may both serve. No ID has a slash.
const standbyKeySuffix = "/standby"

// ErrInvalidConfig is wrapped by errors about a [Config].
var ErrInvalidConfig = errors.New("sfu: invalid configuration")

// Config configures a [Server].
type Config struct {
	// ID is unique in the cluster.
	ID, Region, Zone string
	// SignalingAddresses are the SFU listeners of all signaling nodes.
	SignalingAddresses []string
	// NodeURLs, if set, replace the URLs that the nodes advertise to peers.
	NodeURLs []string
	// MaxLegCount is the number of primary legs from which no further call is placed here, and the
	// number of all legs from which no further standby is. It defaults to DefaultMaxLegCount.
	MaxLegCount int
	// ControlTLS, if set, secures the connections to SignalingAddresses, which Dial opens. That defaults to the host's TCP stack.
	ControlTLS *tls.Config
	Dial       tcp.DialFunc
	// GetPeerTLS verifies the nodes' and relays' public certificates. It defaults to the system's authorities.
	GetPeerTLS network.TLSSource
	// Network carries the legs. It defaults to the host's.
	Network network.Network
	// NewTransport, if set, replaces WebRTC on every leg. The load generator scales its bytes that way.
	NewTransport func(*network.Access, clock.Clock) transport.Transport
	// Bucket receives the files of calls, and must be that of the signaling nodes. Without one, files are refused.
	Bucket objectstore.Bucket
	// GetWallTime dates recordings and stored files. It defaults to time.Now.
	GetWallTime func() time.Time
	// Logger defaults to discarding.
	Logger *slog.Logger
}

// Stats are the gauges of a server, and its counters since its start.
type Stats struct {
	IsDraining                                                    bool
	ControlConnectionCount, CallCount, LegCount, MaxLegCount      int
	ReceivedFrameCount, KeyframeRequestCount, DroppedMessageCount uint64
}

// Server is one running SFU. Its methods are safe for concurrent use.
type Server struct {
	config      Config
	incarnation uint64
	// driver serves the rare timers and tasks, and all legs unless the server has hostDrivers.
	driver      Driver
	hostDrivers hostDrivers
	storage     *storage
	// arrivingSize is the size of all calls' arrivingFiles.
	arrivingSize atomic.Int64
	uploadMemory uploadMemory

	// ctx ends when the server closes.
	ctx     context.Context
	cancel  context.CancelFunc
	workers sync.WaitGroup

	// isDraining is an operator's choice, and isStopping the start of Drain.
	isDraining, isStopping                                        atomic.Bool
	nodeURLs                                                      atomic.Pointer[[]string]
	connectionCount, legCount, standbyLegCount                    atomic.Int64
	receivedFrameCount, keyframeRequestCount, droppedMessageCount atomic.Uint64

	// mutex protects the fields below. It precedes the mutex of any call.
	mutex sync.Mutex
	calls map[string]*servedCall
	// dialers stops the control connection to each signaling address.
	dialers map[string]context.CancelFunc
}

// servedCall is an entry of Server.calls.
type servedCall struct {
	*call
	// version is the newest that any node has sent.
	version     uint64
	createdAtMs int64
}

// Start starts a server and returns without waiting for the signaling nodes. The caller must call [Server.Close].
func Start(config Config) (*Server, error) {
	if config.ID == "" || len(config.SignalingAddresses) == 0 || config.MaxLegCount < 0 {
		return nil, fmt.Errorf("%w: ID and SignalingAddresses are required, and MaxLegCount must not be negative", ErrInvalidConfig)
	}
	if config.Dial == nil {
		config.Dial = tcp.Dial
	}
	s := New(config, nil, wire.GenerateID())
	if err := s.hostDrivers.start(&s.config, &s.workers); err != nil {
		s.Close()
		return nil, err
	}
	s.driver = s.hostDrivers.drivers[0]
	if err := s.startStorage(); err != nil {
		s.Close()
		return nil, err
	}
	s.SetSignalingAddresses(config.SignalingAddresses)
	return s, nil
}

// New returns a server without control connections, whose caller uses [Server.BuildReport] and [Server.HandleCommand].
// incarnation differs for each process.
func New(config Config, driver Driver, incarnation uint64) *Server {
	config.Logger, config.MaxLegCount = cmp.Or(config.Logger, slog.New(slog.DiscardHandler)), cmp.Or(config.MaxLegCount, DefaultMaxLegCount)
	if config.GetWallTime == nil {
		config.GetWallTime = time.Now
	}
	s := &Server{
		config: config, incarnation: incarnation, driver: driver, storage: newStorage(config.Bucket),
		calls: map[string]*servedCall{}, dialers: map[string]context.CancelFunc{},
	}
	s.nodeURLs.Store(&config.NodeURLs)
	s.ctx, s.cancel = context.WithCancel(context.Background())
	return s
}

// BuildReport returns what the signaling nodes are told in each control.ReportInterval.
func (s *Server) BuildReport() *control.Report {
	stats := s.GetStats()
	return &control.Report{
		Id: s.config.ID, Incarnation: s.incarnation, Region: s.config.Region, Zone: s.config.Zone, IsDraining: stats.IsDraining,
		CallCount: uint32(stats.CallCount), LegCount: uint32(stats.LegCount), MaxLegCount: uint32(stats.MaxLegCount),
		StandbyLegCount: uint32(s.standbyLegCount.Load()), ActiveStandbyCallIds: s.listActiveStandbys(),
		StorageId: s.storage.getConfirmedID(),
	}
}

// selectDriver returns the driver for the legs of a new call.
func (s *Server) selectDriver() Driver {
	if len(s.hostDrivers.drivers) == 0 {
		return s.driver
	}
	return s.hostDrivers.findLeastLoaded()
}

// listActiveStandbys returns control.Report.ActiveStandbyCallIds.
func (s *Server) listActiveStandbys() (callIDs []string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for key, served := range s.calls {
		if callID, isStandby := strings.CutSuffix(key, standbyKeySuffix); isStandby && served.isActive.Load() {
			callIDs = append(callIDs, callID)
		}
	}
	slices.Sort(callIDs)
	return callIDs
}

func (s *Server) listNodeURLs() []string { return *s.nodeURLs.Load() }

// SetDraining takes an operator's choice.
func (s *Server) SetDraining(isDraining bool) { s.isDraining.Store(isDraining) }

// HandleCommand applies a command of a signaling node.
func (s *Server) HandleCommand(command *control.Command) error {
	if len(s.config.NodeURLs) == 0 && len(command.NodeUrls) > 0 {
		s.nodeURLs.Store(&command.NodeUrls)
	}
	if len(s.listNodeURLs()) == 0 {
		return errors.New("no signaling node has an advertise-url; set that, or this SFU's signaling-url")
	}
	if command.SetDraining != nil {
		s.SetDraining(*command.SetDraining)
	}
	for _, assignment := range command.Assignments {
		if assignment.Call.GetSfu() == nil || len(assignment.Tokens) != len(assignment.Call.Participants) {
			return errors.New("an assignment lacks its SFU or a token")
		}
		s.handleAssignment(assignment)
	}
	return nil
}

func (s *Server) handleAssignment(assignment *control.Assignment) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	record, key := assignment.Call, assignment.Call.Id
	if assignment.IsStandby {
		key += standbyKeySuffix
	}
	served := s.calls[key]
	// A call can end, be deleted and be created again under its ID.
	if s.ctx.Err() != nil || served != nil && record.CreatedAtMs == served.createdAtMs && record.Version < served.version {
		return
	}
	if served != nil && (record.Sfu.Sequence != served.sequence || record.CreatedAtMs != served.createdAtMs) {
		served.handOver()
		delete(s.calls, key)
		served = nil
	}
	if record.Sfu.Incarnation != s.incarnation {
		return
	}
	if served == nil {
		served = &servedCall{call: newCall(s, record), createdAtMs: record.CreatedAtMs}
		s.calls[key], served.isStandby = served, assignment.IsStandby
		s.workers.Add(1)
		s.scheduleSynchronization(key, served)
	}
	served.version = record.Version
	served.handleAssignment(assignment)
}

// scheduleSynchronization repeats until the call has no legs, and then releases the call's count in workers.
func (s *Server) scheduleSynchronization(id string, served *servedCall) {
	served.driver.AfterFunc(synchronizationInterval, func() {
		if s.ctx.Err() != nil {
			served.close()
		}
		if served.synchronize(); served.isEmpty() && s.deleteIfEmpty(id, served) {
			s.workers.Done()
		} else {
			s.scheduleSynchronization(id, served)
		}
	})
}

func (s *Server) deleteIfEmpty(id string, served *servedCall) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isEmpty := served.isEmpty()
	if isEmpty && s.calls[id] == served {
		delete(s.calls, id)
	}
	return isEmpty
}

// GetStats returns the current gauges and counters.
func (s *Server) GetStats() Stats {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return Stats{
		IsDraining: s.isDraining.Load() || s.isStopping.Load(), ControlConnectionCount: int(s.connectionCount.Load()),
		CallCount: len(s.calls), LegCount: int(s.legCount.Load()), MaxLegCount: s.config.MaxLegCount,
		ReceivedFrameCount: s.receivedFrameCount.Load(), KeyframeRequestCount: s.keyframeRequestCount.Load(),
		DroppedMessageCount: s.droppedMessageCount.Load(),
	}
}

// Drain makes the signaling nodes move every call to another SFU, and waits until no leg is left or ctx ends.
func (s *Server) Drain(ctx context.Context) error {
	s.isStopping.Store(true)
	for ticks := time.Tick(control.ReportInterval); s.legCount.Load() > 0; {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-ticks:
		}
	}
	return nil
}

// Close stops every leg without ending its session, and waits for the server's goroutines.
func (s *Server) Close() {
	s.mutex.Lock()
	s.cancel()
	s.mutex.Unlock()
	s.workers.Wait()
	s.hostDrivers.stop()
}
