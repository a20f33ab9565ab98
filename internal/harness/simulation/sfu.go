package simulation

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/server/registry"
	"github.com/galewright/galewright/internal/server/sfu"
	"github.com/galewright/galewright/internal/server/sfu/control"
	sfupool "github.com/galewright/galewright/internal/server/sfu/pool"
	"github.com/galewright/galewright/internal/wire"
	"github.com/galewright/galewright/internal/wire/token"
)

// controlDelay is the one-way delay between an SFU and a signaling node.
const controlDelay = 200 * time.Microsecond

// sfuMachine outlives the processes of one SFU.
type sfuMachine struct {
	simulator *simulator
	id        string
	// running is nil while the SFU is stopped.
	running *sfuProcess
}

// sfuProcess is one run of the real SFU. It implements sfu.Driver.
type sfuProcess struct {
	process
	server    *sfu.Server
	instances []*instance
}

func (m *sfuMachine) startProcess() {
	if m.running != nil {
		return
	}
	sim := m.simulator
	sim.logf(m.id, "started")
	m.running = &sfuProcess{process: process{simulator: sim, clockOffset: time.Hour + sim.DrawDuration(1000*time.Hour)}}
	chosen := sfu.Config{ID: m.id, GetWallTime: sim.getWallTime}
	if !sim.config.lacksStorage {
		chosen.Bucket = sim.bucket
	}
	m.running.server = sfu.New(chosen, m.running, sim.Random.Uint64()|1)
	m.running.server.AssumeStorageConfirmed()
	m.running.scheduleTask(sim.DrawDuration(control.ReportInterval), m.running.sendReports)
}

// stopProcess ends the process. Without resetSockets, as in a power loss, its connections stay silent.
func (m *sfuMachine) stopProcess(resetSockets bool) {
	stopped := m.running
	if stopped == nil {
		return
	}
	m.simulator.logf(m.id, "stopped, sockets reset %t", resetSockets)
	m.running, stopped.isKilled = nil, true
	for _, leg := range stopped.instances {
		leg.killProcess(resetSockets)
	}
	for _, s := range m.simulator.cluster.servers {
		if node := s.process; node != nil && resetSockets {
			s.Schedule(controlDelay, func() { node.sfus.closeConnection(stopped) })
		}
	}
}

// pauseProcess returns the function that resumes the process, if it still exists.
func (m *sfuMachine) pauseProcess() (resume func()) {
	paused := m.running
	if paused == nil || paused.isSuspended {
		return func() {}
	}
	paused.suspendProcess(false)
	resumptions := []func(){paused.resumeProcess}
	for _, leg := range paused.instances {
		resumptions = append(resumptions, leg.suspendInstance(false))
	}
	return func() {
		for _, resumeOne := range resumptions {
			resumeOne()
		}
	}
}

func (m *sfuMachine) setDraining(isDraining bool) {
	if running := m.running; running != nil {
		running.executeTask(func() { running.server.SetDraining(isDraining) })
	}
}

func (m *sfuMachine) getStats() sfu.Stats {
	if m.running == nil {
		return sfu.Stats{}
	}
	return m.running.server.GetStats()
}

func (p *sfuProcess) sendReports() {
	report := p.server.BuildReport()
	for _, s := range p.simulator.cluster.servers {
		if node := s.process; node != nil {
			s.Schedule(controlDelay, func() { node.sfus.handleReport(p, report) })
		}
	}
	p.scheduleTask(control.ReportInterval, p.sendReports)
}

func (p *sfuProcess) Now() time.Duration { return p.getTime() }

func (p *sfuProcess) StartTask(task func()) { p.scheduleTask(0, task) }

func (p *sfuProcess) AfterFunc(delay time.Duration, callback func()) clock.Timer {
	started := &callbackTimer{process: &p.process, callback: callback}
	started.Reset(delay)
	return started
}

// callbackTimer implements clock.Timer.
type callbackTimer struct {
	process  *process
	callback func()
	// pending identifies the scheduled task that may fire, or is nil.
	pending *time.Duration
}

func (t *callbackTimer) Reset(delay time.Duration) (wasPending bool) {
	wasPending, t.pending = t.pending != nil, &delay
	t.process.scheduleTask(delay, func() {
		if t.pending == &delay {
			t.pending = nil
			t.callback()
		}
	})
	return wasPending
}

func (t *callbackTimer) Stop() (wasPending bool) {
	wasPending, t.pending = t.pending != nil, nil
	return wasPending
}

// sfuControl drives the real pool of one node's process. It implements sfupool.Cluster.
type sfuControl struct {
	server      *server
	pool        *sfupool.Pool
	connections []sfuConnection
}

type sfuConnection struct {
	*sfupool.Connection
	remote *sfuProcess
}

func newSFUControl(s *server) *sfuControl {
	c := &sfuControl{server: s}
	c.pool = sfupool.New(sfupool.Config{Cluster: c, Logger: discardLogger})
	return c
}

func (c *sfuControl) findConnection(remote *sfuProcess) int {
	return slices.IndexFunc(c.connections, func(conn sfuConnection) bool { return conn.remote == remote })
}

func (c *sfuControl) handleReport(remote *sfuProcess, report *control.Report) {
	if c.findConnection(remote) < 0 {
		c.connections = append(c.connections, sfuConnection{new(sfupool.Connection), remote})
	}
	c.pool.HandleReport(c.connections[c.findConnection(remote)].Connection, report)
}

func (c *sfuControl) closeConnection(remote *sfuProcess) {
	if index := c.findConnection(remote); index >= 0 {
		c.pool.HandleDisconnect(c.connections[index].Connection)
		c.connections = slices.Delete(c.connections, index, index+1)
	}
}

func (c *sfuControl) handleTick() {
	calls, err := c.ListSFUCalls(context.Background())
	checkError(err)
	c.pool.HandleTick(calls)
	for _, conn := range c.connections {
		command, err := c.pool.BuildCommand(context.Background(), conn.Connection)
		if checkError(err); len(command.Assignments) > 0 {
			command.NodeUrls = c.ListTaggedURLs()
			conn.remote.scheduleTask(controlDelay, func() { checkError(conn.remote.server.HandleCommand(command)) })
		}
	}
}

func (c *sfuControl) ListSFUCalls(context.Context) ([]*registry.Call, error) {
	calls := c.server.process.Leader.ListSFUCalls()
	slices.SortFunc(calls, func(a, b *registry.Call) int { return cmp.Compare(a.Id, b.Id) })
	return calls, nil
}

func (c *sfuControl) AssignSFU(change *registry.CallChange) {
	assignment := cmp.Or(change.AssignSfu, change.AssignStandbySfu)
	c.server.cluster.simulator.logf(change.CallId, "is assigned to %s with sequence %d, standby %t",
		assignment.SfuId, assignment.Sequence, change.AssignSfu == nil)
	c.server.process.Leader.AssignSFU(change)
}

func (*sfuControl) LocateCalls(context.Context, []string) ([]*wire.Location, error) { return nil, nil }

func (c *sfuControl) IssueLegToken(_ context.Context, sessionID string, role wire.Role) (string, error) {
	now := c.server.Now()
	return c.server.cluster.keys.SignClaims(token.Claims{
		SessionID: sessionID, Role: token.Role(formatRole(role)), Subject: registry.SFUSubject,
		IssuedAt: now, ExpiresAt: now.Add(sfupool.TokenLifetime), IsFromCluster: true,
	})
}

func (c *sfuControl) ListTaggedURLs() []string { return c.server.cluster.listURLs() }
