package dataplane_test

import (
	"bytes"
	"encoding/binary"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/harness/loadtest/faultfs"
	"github.com/galewright/galewright/internal/peer/engine/dataplane"
	"github.com/galewright/galewright/internal/peer/engine/transfer"
	"github.com/galewright/galewright/internal/peer/storage/transferio"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/wire"
)

const (
	minVideoBitrate = 250 * kbps
	maxVideoBitrate = 1500 * kbps
)

type source struct {
	file      *wire.FileInfo
	content   []byte
	openError error
}

// instance is the part of a peer that a crash loses.
type instance struct {
	plane    *dataplane.Plane
	executor *transferio.Executor
	timerAt  time.Duration
}

// peer drives a Plane as the engine does, with the real executor and chunk store.
type peer struct {
	*instance
	session     *session
	role        wire.Role
	other       *peer
	clockOffset time.Duration
	directory   string
	disk        *faultfs.Disk
	diskDelay   time.Duration
	sources     map[wire.TransferID]*source

	progress  map[wire.TransferID]transfer.Progress
	locations map[wire.TransferID]string
	// savedSize is the nominal size of the bytes reported saved.
	savedSize int
	// resentSavedCount counts segments of chunks that this peer had reported saved.
	resentSavedCount                        int
	segmentCount, feedbackCount, timerCount int
}

func newPeer(session *session, role wire.Role) *peer {
	directory := session.TempDir()
	peer := &peer{
		session: session, role: role, clockOffset: session.drawDuration(time.Hour), diskDelay: time.Millisecond,
		directory: directory,
		disk:      faultfs.NewDisk(directory, faultfs.Options{SkipDeviceSync: true}),
		sources:   map[wire.TransferID]*source{},
		progress:  map[wire.TransferID]transfer.Progress{},
		locations: map[wire.TransferID]string{},
	}
	peer.startInstance()
	return peer
}

func (p *peer) startInstance() {
	storage, err := p.disk.NewStore().OpenSession("session", p.role)
	p.session.requireNoError(err)
	executor := transferio.NewExecutor(storage, func(id wire.TransferID) (io.ReaderAt, error) {
		return bytes.NewReader(p.sources[id].content), p.sources[id].openError
	})
	p.session.Cleanup(func() {
		executor.Close()
		storage.Close()
	})
	config := dataplane.Config{Role: p.role, MinVideoBitrate: minVideoBitrate, MaxVideoBitrate: maxVideoBitrate}
	p.instance = &instance{plane: dataplane.New(config), executor: executor, timerAt: clock.Never}
	p.plane.SetIntent(p.session.paused, p.session.cancelled)
	for _, id := range slices.Sorted(maps.Keys(p.sources)) {
		p.session.requireNoError(p.plane.SendFile(id, p.sources[id].file))
	}
	for _, record := range p.session.records {
		p.plane.TransferChanged(record)
	}
}

func (p *peer) getTime() time.Duration { return p.session.now + p.clockOffset }

// getSignalingDelay places the registry beside the expert.
func (p *peer) getSignalingDelay() time.Duration {
	if p.role == wire.Role_FIELD {
		return p.session.getRoute().up.delay
	}
	return 5 * time.Millisecond
}

func (p *peer) getLink(path wire.PathID) *link {
	if p.role == wire.Role_FIELD {
		return p.session.routes[path-1].up
	}
	return p.session.routes[path-1].down
}

func (p *peer) selectPath() {
	p.plane.SetPath(p.getTime(), dataplane.Path{
		ID: wire.PathID(len(p.session.routes)), RoundTrip: 2 * p.session.getRoute().up.delay,
		StartRate: p.session.startRate, MaxRate: p.session.maxRate,
	})
}

// scheduleEvent runs handle and then polls, unless the instance has crashed by then.
func (p *peer) scheduleEvent(delay time.Duration, handle func()) {
	instance := p.instance
	p.session.scheduleAt(p.session.now+delay, func() {
		if p.instance == instance {
			handle()
			p.pollPlane()
		}
	})
}

func (p *peer) pollPlane() {
	output := p.plane.Poll(p.getTime())
	for _, progress := range output.Progress {
		p.savedSize += int(progress.SavedBytes-p.progress[progress.ID].SavedBytes) * wire.ChunkSize / int(progress.File.ChunkSize)
		p.progress[progress.ID] = progress
	}
	for _, transmission := range output.Transmissions {
		for _, datagram := range transmission.Datagrams {
			p.sendDatagram(transmission.Path, datagram)
		}
	}
	for _, operation := range output.Operations {
		p.scheduleEvent(p.diskDelay, func() { p.executeOperation(operation) })
	}
	if changes := p.plane.TakeChanges(p.getTime()); changes != nil {
		instance, epoch := p.instance, p.session.epoch
		p.session.scheduleAt(p.session.now+p.getSignalingDelay(), func() { p.session.commitChanges(p, instance, epoch, changes) })
	}
	p.armTimer()
}

func (p *peer) executeOperation(operation transfer.Operation) {
	result := p.executor.Execute(operation)
	if result.Location != "" {
		p.locations[result.Transfer] = result.Location
	}
	p.session.requireNoError(p.plane.OperationCompleted(p.getTime(), result))
}

func (p *peer) armTimer() {
	deadline, isSet := p.plane.GetDeadline()
	if isSet && deadline <= p.getTime() {
		p.session.Fatalf("the deadline is %v in the past directly after Poll", p.getTime()-deadline)
	}
	instance, previous := p.instance, p.timerAt
	if p.timerAt = deadline; !isSet || deadline == previous {
		return
	}
	p.session.scheduleAt(deadline-p.clockOffset, func() {
		if p.instance == instance && p.timerAt == deadline {
			p.timerCount++
			p.pollPlane()
		}
	})
}

func (p *peer) sendDatagram(path wire.PathID, datagram wire.Datagram) {
	size := len(datagram.Bytes) + datagram.ElidedSize
	kind, epoch, body, err := wire.ParseDatagram(datagram.Bytes)
	if err != nil || size > wire.MaxDatagramSize {
		p.session.Fatalf("invalid datagram of %d bytes: %v", size, err)
	}
	if kind == wire.KindSegment {
		p.countSegment(body)
	} else {
		p.feedbackCount++
	}
	p.getLink(path).sendPacket(size, func() {
		if epoch == p.session.epoch {
			p.session.requireNoError(p.other.plane.DatagramReceived(p.other.getTime(), path, kind, body))
			p.other.pollPlane()
		}
	})
}

func (p *peer) countSegment(body []byte) {
	_, numberSize := binary.Uvarint(body)
	id, index := binary.BigEndian.Uint64(body[numberSize:]), binary.BigEndian.Uint16(body[numberSize+8:])
	p.segmentCount++
	if p.progress[wire.TransferID(id)].Saved.Contains(uint32(index)) {
		p.resentSavedCount++
	}
}

// getStallDuration returns for how long expected file progress has been absent, in either direction.
func (p *peer) getStallDuration() time.Duration {
	var longest time.Duration
	sending, receiving := p.plane.GetFileHealth()
	for _, health := range []transfer.Health{sending, receiving} {
		if health.Expected {
			longest = max(longest, p.getTime()-max(health.ExpectedSince, health.ProgressAt))
		}
	}
	return longest
}

func (p *peer) setDiskFull(full bool) { p.disk.SetFaults(faultfs.Faults{Full: full}) }
