package dataplane_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/harness/loadtest/faultfs"
	"github.com/galewright/galewright/internal/peer/engine/dataplane"
	"github.com/galewright/galewright/internal/peer/engine/dataplane/packet"
	"github.com/galewright/galewright/internal/peer/engine/transfer"
	"github.com/galewright/galewright/internal/peer/storage/transferio"
	"github.com/galewright/galewright/internal/peer/transport"
	"github.com/galewright/galewright/internal/platform/timerqueue"
	"github.com/galewright/galewright/internal/wire"
)

const (
	minVideoBitrate = 300 * kbps
	maxVideoBitrate = 1500 * kbps
)

// heartbeat stands for an encoded control.
var heartbeat = make([]byte, 40)

type source struct {
	file      *wire.FileInfo
	content   []byte
	openError error
}

// instance is the part of a peer that a crash loses.
type instance struct {
	plane    *dataplane.Plane
	executor *transferio.Executor
	epoch    wire.Epoch
	timer    timerqueue.Timer
}

// peer drives a Plane as the engine does, with the real executor and chunk store.
type peer struct {
	*instance
	session     *session
	role        wire.Role
	other       *peer
	host        *busyHost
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
	resentSavedCount                               int
	segmentCount, burstCount, timerCount, sentSize int
	checkCount                                     int
	audio                                          []wire.AudioPacket
	// messageReceived, if set, is called with each message.
	messageReceived func(wire.Message)
	// audioReceived, if set, is called with each audio packet.
	audioReceived func(wire.AudioPacket)
	// datagramSent, if set, is called with each datagram of the plane.
	datagramSent func(dataplane.RouteKey, wire.Datagram)
	// corruptPacket, if set, replaces each packet that this peer sends.
	corruptPacket func(body []byte) []byte
}

func newPeer(session *session, role wire.Role) *peer {
	directory := session.TempDir()
	peer := &peer{
		session: session, role: role, clockOffset: session.DrawDuration(time.Hour), diskDelay: time.Millisecond,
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
	config := dataplane.Config{Role: p.role, MinVideoBitrate: p.session.minBitrate, MaxVideoBitrate: p.session.maxBitrate}
	config.AllowThumbnail, config.LimitsDeepFades = p.session.allowsThumbnail, p.session.limitsDeepFades
	config.BuildControl = func(time.Duration) []byte { return heartbeat }
	started := &instance{plane: dataplane.New(config), executor: executor}
	handleTimer := func() {
		if p.instance == started {
			p.timerCount++
			p.pollPlane()
		}
	}
	started.timer.Fire = func(time.Duration) { p.host.wrapHandler(handleTimer)() }
	p.instance = started
	p.plane.SetIntent(p.session.paused, p.session.cancelled)
	for _, id := range slices.Sorted(maps.Keys(p.sources)) {
		p.session.requireNoError(p.plane.SendFile(id, p.sources[id].file))
	}
	for _, record := range p.session.records {
		p.plane.HandleTransferChange(record)
	}
}

func (p *peer) getTime() time.Duration { return p.session.Now() + p.clockOffset }

// getSignalingDelay places the registry beside the expert.
func (p *peer) getSignalingDelay() time.Duration {
	if p.role == wire.Role_FIELD {
		return p.session.baseDelay
	}
	return 5 * time.Millisecond
}

func (p *peer) openRoutes() {
	p.plane.SetPaths(p.getTime(), p.session.paths)
	for _, path := range p.session.paths {
		for index := range p.session.uplinks {
			p.plane.HandleRouteOpen(p.getTime(), wire.PathID(path.Id), p.describeRoute(index))
		}
	}
}

func (p *peer) describeRoute(uplinkIndex int) transport.Route {
	uplink := p.session.uplinks[uplinkIndex]
	link := uplink.up.GetProperties()
	route := transport.Route{
		ID: transport.RouteID(uplinkIndex + 1), Uplink: "office", Protocol: transport.UDP, Overhead: headerSize,
		RoundTrip: 2*link.Delay + link.Jitter + uplink.up.GetQueueDelay(),
	}
	if p.role == wire.Role_FIELD {
		route.Uplink, route.Cost = fmt.Sprint("uplink", uplinkIndex), uplink.cost
	}
	if p.role == wire.Role_FIELD && uplink.stream != nil {
		route.Protocol = transport.TCP
	}
	return route
}

func (p *peer) adoptEpoch(epoch wire.Epoch) {
	p.epoch = max(p.epoch, epoch)
	p.plane.SetEpoch(p.getTime(), epoch)
	p.pollPlane()
}

// scheduleEvent runs handle and then polls, unless the instance has crashed by then.
func (p *peer) scheduleEvent(delay time.Duration, handle func()) {
	instance := p.instance
	p.session.Schedule(delay, func() {
		if p.instance == instance {
			handle()
			p.pollPlane()
		}
	})
}

func (p *peer) pollPlane() {
	output := p.plane.Poll(p.getTime())
	for _, progress := range output.Progress {
		p.savedSize += int(
			progress.SavedBytes-p.progress[progress.ID].SavedBytes,
		) * wire.ChunkSize / int(
			progress.File.ChunkSize,
		)
		p.progress[progress.ID] = progress
	}
	for _, transmission := range output.Transmissions {
		p.burstCount++
		if transmission.Check {
			p.checkCount++
		}
		for _, datagram := range transmission.Datagrams {
			p.sendDatagram(transmission.Route, datagram)
			if p.datagramSent != nil {
				p.datagramSent(transmission.Route, datagram)
			}
		}
	}
	if len(output.StreamRequests) > 0 && p.session.fallbacks != nil {
		p.session.fallbacks.requestStreams(p.role)
	}
	for _, frame := range output.Frames {
		p.session.camera.decodeFrame(frame.Frame)
	}
	for _, message := range output.Messages {
		p.messageReceived(message)
		if !message.LatestValue {
			p.plane.MarkMessageConsumed()
		}
	}
	for _, audio := range output.Audio {
		if p.audio = append(p.audio, audio); p.audioReceived != nil {
			p.audioReceived(audio)
		}
	}
	for _, operation := range output.Operations {
		p.scheduleEvent(p.diskDelay, func() { p.executeOperation(operation) })
	}
	if changes := p.plane.TakeChanges(p.getTime()); changes != nil {
		instance, epoch := p.instance, p.epoch
		p.session.Schedule(p.getSignalingDelay(), func() { p.session.commitChanges(p, instance, epoch, changes) })
	}
	p.armTimer()
}

func (p *peer) executeOperation(operation transfer.Operation) {
	result := p.executor.Execute(operation)
	if result.Location != "" {
		p.locations[result.Transfer] = result.Location
	}
	p.session.requireNoError(p.plane.HandleOperationResult(p.getTime(), result))
}

func (p *peer) armTimer() {
	deadline, isSet := p.plane.GetDeadline()
	if isSet && deadline <= p.getTime() {
		p.session.Fatalf("the deadline is %v in the past directly after Poll", p.getTime()-deadline)
	}
	p.session.SetTimer(&p.timer, deadline-p.clockOffset)
}

func (p *peer) sendDatagram(key dataplane.RouteKey, datagram wire.Datagram) {
	size := len(datagram.Bytes) + datagram.ElidedSize
	epoch, control, body, err := wire.ParseDatagram(datagram.Bytes)
	if err != nil || size > wire.MaxDatagramSize {
		p.session.Fatalf("invalid datagram of %d bytes: %v", size, err)
	}
	size += headerSize
	p.sentSize += size
	p.countSegments(body)
	if p.corruptPacket != nil {
		body = p.corruptPacket(body)
	}
	receiver, uplink := p.other, p.session.uplinks[0]
	var stream *tcpEnd
	if fallbacks := p.session.fallbacks; fallbacks != nil {
		stream = fallbacks.routeEnds[key][p.role]
	} else {
		uplink = p.session.uplinks[key.Route-1]
	}
	deliver := receiver.host.wrapHandler(func() {
		if len(control) > 0 {
			receiver.plane.SetRemoteFeatures(wire.SupportedFeatures | wire.FeatureThumbnail)
		}
		if len(control) > 0 && epoch > receiver.epoch {
			receiver.adoptEpoch(epoch)
		}
		received := wire.Datagram{Bytes: body, ElidedSize: datagram.ElidedSize}
		err := receiver.plane.HandlePacket(receiver.getTime(), key, received, epoch == receiver.epoch)
		if !p.session.hasCorruption || !errors.Is(err, wire.ErrMalformed) {
			p.session.requireNoError(err)
		}
		receiver.pollPlane()
	})
	switch class := directTraffic << ((key.Path + 1) % 2); {
	case stream != nil:
		stream.writeDatagram(size, deliver)
	case p.role == wire.Role_EXPERT && class == relayTraffic && uplink.returnRelay != nil:
		uplink.returnRelay.SendInFlow(p, class, size, func() { uplink.down.SendInClass(class, size, deliver) })
	case p.role == wire.Role_EXPERT:
		uplink.down.SendInClass(class, size, deliver)
	case class == relayTraffic && uplink.relay != nil:
		uplink.up.SendInClass(class, size, func() { uplink.relay.SendInFlow(p, class, size, deliver) })
	case uplink.next != nil:
		uplink.up.SendInClass(class, size, func() { uplink.next.SendInClass(class, size, deliver) })
	case uplink.flowQueues != nil:
		uplink.flowQueues.SendInFlow(p, class, size, deliver)
	case uplink.batches != nil:
		uplink.batches.sendPacket(uplink.up, class, size, deliver)
	case uplink.stream != nil:
		uplink.up.SendInClass(class, size, func() { uplink.stream.deliverInOrder(deliver) })
	default:
		uplink.up.SendInClass(class, size, deliver)
	}
}

func (p *peer) countSegments(body []byte) {
	_, records, err := packet.ParseHeader(body)
	for kind := packet.Kind(0); err == nil && len(records) > 0; {
		if kind, body, records, err = packet.ParseRecord(records); kind != packet.KindSegment {
			continue
		}
		p.segmentCount++
		if id, index, _, _, _ := transfer.LocateSegment(body, 0); p.progress[id].Saved.Contains(index) {
			p.resentSavedCount++
		}
	}
	p.session.requireNoError(err)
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
