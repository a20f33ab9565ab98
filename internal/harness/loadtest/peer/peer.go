package peer

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/galewright/galewright/internal/harness/loadtest/faultfs"
	"github.com/galewright/galewright/internal/harness/loadtest/history"
	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
	"github.com/galewright/galewright/internal/harness/netem"
	"github.com/galewright/galewright/internal/wire"
)

// relaunchDelay is how long a user waits before starting a program again that could not write its disk.
const relaunchDelay = time.Second

// peer is the device and the user of one side. It outlives its instances.
type peer struct {
	session *Session
	side    scenario.Side
	// Each participant of a group call has a session and a recorder of their own.
	sessionID  string
	recorder   *history.Recorder
	hasDecoded atomic.Bool
	directory  string
	disk       *faultfs.Disk
	media      mediaDevice
	// newest is the instance that is measured, or nil if none runs. It changes under mutex.
	newest atomic.Pointer[instance]

	// mutex protects the fields below.
	mutex  sync.Mutex
	state  scenario.PeerState
	joined bool
	// instances has every instance since the last crash, and hosts the network of every instance so far.
	instances []*instance
	hosts     []*netem.Host
	// lastRecord takes the events of the device, also while no instance runs.
	lastRecord *history.Instance
	// changed is closed and replaced when state or newest changes, or newest has connected.
	changed chan struct{}
}

func newPeer(session *Session, side scenario.Side, directory string) *peer {
	return &peer{
		session: session, side: side, directory: directory, changed: make(chan struct{}),
		disk:  faultfs.NewDisk(directory, faultfs.Options{SkipDeviceSync: session.environment.SkipDeviceSync}),
		state: session.environment.Plan.ResolvePeerState(session.planned.Index, side, -1),
	}
}

func (p *peer) getOther() *peer {
	if p.side == scenario.Field {
		return p.session.peers[1]
	}
	return p.session.field
}

func (p *peer) setJoined(joined bool) {
	p.updateState(func() { p.joined = joined && p.session.ctx.Err() == nil })
}

// updateState calls change and then makes the device match the result.
func (p *peer) updateState(change func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	change()
	if p.state.Crashed {
		p.crashLocked()
	}
	p.disk.SetFaults(faultfs.Faults{
		Paused: p.state.Paused && p.joined, Full: !p.state.Writable, SyncDelay: p.state.SyncDelay,
	})
	if !p.joined {
		p.stopInstancesLocked()
	} else if p.newest.Load() == nil && !p.state.Crashed && !p.state.Paused {
		p.startInstanceLocked()
	}
	for _, running := range p.instances {
		running.clock.wallOffset.Store(int64(p.state.ClockOffset))
		running.setPaused(p.state.Paused)
	}
	if p.lastRecord != nil && p.media.setWorking(p.state.Media) {
		event := history.MediaFailed
		if p.state.Media {
			event = history.MediaRestored
		}
		p.lastRecord.RecordEvent(event)
	}
	close(p.changed)
	p.changed = make(chan struct{})
}

func (p *peer) startInstanceLocked() {
	started := newInstance(p)
	p.instances, p.hosts, p.lastRecord = append(p.instances, started), append(p.hosts, started.host), started.record
	p.newest.Store(started)
	go func() {
		if started.connect() {
			p.updateState(func() {})
		} else if p.session.sleepUntil(p.session.environment.Clock.Now() + relaunchDelay) {
			p.updateState(func() { p.newest.CompareAndSwap(started, nil) })
		}
	}()
}

func (p *peer) stopInstancesLocked() {
	for _, running := range p.instances {
		running.stop()
	}
	p.instances = nil
	p.newest.Store(nil)
}

// crashLocked cuts the instances off from the network and the disk before they
// are closed, so that closing can neither send nor store anything.
func (p *peer) crashLocked() {
	for _, running := range p.instances {
		running.disconnect()
	}
	p.session.environment.recordFailure(p.disk.Crash())
	p.stopInstancesLocked()
}

// waitForInstance returns the newest instance once it has a client and is not paused, or nil if ctx ends.
func (p *peer) waitForInstance(ctx context.Context) *instance {
	for {
		p.mutex.Lock()
		newest, paused, changed := p.newest.Load(), p.state.Paused, p.changed
		p.mutex.Unlock()
		if newest != nil && newest.getClient() != nil && !paused {
			return newest
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return nil
		}
	}
}

func (p *peer) getSendGoodput() wire.Bitrate {
	if newest := p.newest.Load(); newest != nil && newest.getClient() != nil {
		return newest.getClient().GetStatistics().SendGoodput
	}
	return 0
}

func (p *peer) sumCounters() (sum netem.Counters) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	sum.LinkBytes = make([]int64, len(p.session.environment.Plan.ListLinks(p.session.planned.Index, p.side)))
	for _, host := range p.hosts {
		counters := host.GetCounters()
		sum.SentBytes += counters.SentBytes
		sum.ReceivedDirectBytes += counters.ReceivedDirectBytes
		sum.ReceivedRelayBytes += counters.ReceivedRelayBytes
		for index, byteCount := range counters.LinkBytes {
			sum.LinkBytes[index] += byteCount
		}
	}
	return sum
}
