package acceptance

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/client"
	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
	"github.com/galewright/galewright/internal/peer/engine/dataplane/packet"
	"github.com/galewright/galewright/internal/wire"
)

func isBeginAttempt(request *wire.Request) bool { return request.GetBeginAttempt() != nil }

func TestSimultaneousRecoveryOpensOneAttempt(t *testing.T) {
	t.Parallel()
	c := startCall(t, callOptions{prepareInstance: func(i *instance, config *client.Config) {
		i.pinnedURL = config.URLs[map[scenario.Side]int{scenario.Field: 0, scenario.Expert: 1}[i.side]]
	}})
	epoch, stalledAt := c.getEpoch(), time.Now()
	for _, p := range c.listPeers() {
		p.requestFilter.setRule(isBeginAttempt)
	}
	c.expert.arrivalFilter.setRule(arrival.hasVideo)
	held := map[*peer]*wire.Request{}
	for _, p := range c.listPeers() {
		waitUntil(
			t, "each peer asks for an attempt", func() bool { return p.requests.contains(stalledAt, isBeginAttempt) },
		)
		requests := p.requests.listSince(stalledAt)
		held[p] = requests[slices.IndexFunc(requests, isBeginAttempt)]
		require.Equal(t, epoch, held[p].Epoch)
	}
	presence := c.inspectSession().Peers
	require.NotEqual(t, presence[0].Gateway, presence[1].Gateway)

	for p, request := range held {
		require.NoError(t, p.sockets.getLast().sendRequest(request))
	}
	c.expert.arrivalFilter.clearRule()
	var results []wire.Result
	for p, request := range held {
		p.requestFilter.clearRule()
		waitUntil(t, "each request is answered", func() bool { return p.listResults(request) != nil })
		results = append(results, p.listResults(request)...)
	}
	require.ElementsMatch(t, []wire.Result{wire.Result_APPLIED, wire.Result_STALE}, results)
	c.waitForStatus(client.Healthy)
	require.Len(t, c.listAttemptsAfter(epoch), 1)
}

// The peers' real traffic is withheld, so the ladder climbs. During each step, the
// traffic of all earlier epochs is delivered. Any of it would count as progress,
// as evidence of recovery or as a command if it passed the fence.
func TestOldEpochChangesNothing(t *testing.T) {
	runOnTransports(t, func(t *testing.T, options callOptions) {
		options.tuning.DisableStandby = true
		c := startCall(t, options)
		files := []*file{c.field.sendFile("up.bin", 3*mediumFileSize), c.expert.sendFile("down.bin", 3*mediumFileSize)}
		// One recovery first, so that even the wait step has closed paths and old grants.
		epoch := c.getEpoch()
		c.injectFault(wire.Step_PATH_RESTART)
		c.waitForRecovery(epoch)
		c.waitForStatus(client.Healthy)
		files[0].waitForSave()
		c.waitForLadderReset()

		epoch = c.getEpoch()
		for _, p := range c.listPeers() {
			p.arrivalFilter.setRule(func(arrival) bool { return true })
			require.NoError(t, p.SendMessage(client.Message{Topic: "chat"}))
		}
		c.waitForStatus(client.Recovering)
		stalledAt, expected := time.Now(), c.countDeliveries()
		for _, step := range ladderSteps {
			epoch++
			for _, p := range c.listPeers() {
				waitUntil(
					t, fmt.Sprint("both peers adopt ", step), func() bool { return p.grants.getLast().Epoch >= epoch },
				)
				require.Equal(t, step, wire.Step(p.grants.getLast().Step))
			}
			for _, p := range c.listPeers() {
				p.replayArrivals(epoch)
				p.replayCallbacks()
				p.replaySignaling(epoch)
			}
			require.Equal(t, expected, c.countDeliveries(), "after the replay during %s", step)
			grant := c.inspectSession().State.Grant
			require.Equal(t, epoch, grant.Epoch, "epoch after the replay during %s", step)
			require.Equal(t, wire.Outcome_OPEN, grant.Outcome, "outcome after the replay during %s", step)
		}
		c.requireStatuses(stalledAt, client.Recovering, client.Degraded)

		for _, p := range c.listPeers() {
			require.False(
				t, p.signals.contains(stalledAt, hasLateDescription),
				"the %s peer sent the description of a closed path", p.side,
			)
			p.arrivalFilter.clearRule()
		}
		c.waitForStatus(client.Healthy)
		for _, sent := range files {
			sent.waitForCompletion()
		}
		require.Equal(t, 2, c.countDeliveries().Messages)
	})
}

type deliveryCounts struct {
	DecodedFrames, Messages          int
	ReceivedBytes, AcknowledgedBytes uint64
}

func (c *call) countDeliveries() deliveryCounts {
	field, expert := c.field.GetStatistics(), c.expert.GetStatistics()
	return deliveryCounts{
		len(c.expert.decoded.listAll()), len(c.field.received.listAll()) + len(c.expert.received.listAll()),
		field.ReceivedBytes + expert.ReceivedBytes, field.AcknowledgedBytes + expert.AcknowledgedBytes,
	}
}

// replayArrivals delivers everything that arrived before epoch, on its own path and on every open path.
func (p *peer) replayArrivals(epoch uint64) {
	var grants []*wire.Grant
	for _, message := range p.messages.listAll() {
		if grant := message.Update.GetGrant(); grant != nil {
			grants = append(grants, grant)
		}
	}
	paths, replayedKinds := p.paths.listAll(), map[packet.Kind][]byte{}
	replays := map[*pathTap][][]byte{}
	for index, old := range p.arrivals.listAll() {
		if old.epoch >= epoch {
			continue
		}
		maps.Copy(replayedKinds, old.records)
		for _, path := range paths {
			if path == old.path || !path.closed.Load() {
				replays[path] = append(replays[path], p.adaptToPath(old, path))
				replays[path] = path.appendWithNewProbe(replays[path], old, grants[index%len(grants)])
			}
		}
	}
	// Batches let the replay end within the step's deadline under the race detector.
	for _, path := range paths {
		for batch := range slices.Chunk(replays[path], 32) {
			path.injectBytes(batch...)
		}
	}
	expectedKinds := []packet.Kind{packet.KindSegment, packet.KindReport, packet.KindMessage}
	if p.side == scenario.Expert {
		expectedKinds = append(expectedKinds, packet.KindFragment)
	}
	for _, kind := range expectedKinds {
		require.Contains(p.call.t, replayedKinds, kind, "kinds replayed at the %s peer", p.side)
	}
}

// adaptToPath returns old's datagram for a replay on path. On another path it names an unused route. Sequence
// numbers belong to a path's keys, so a real route's would pass for the arrival of that route's own packets.
func (p *peer) adaptToPath(old arrival, path *pathTap) []byte {
	const unusedRoute = 1000
	epoch, control, body, err := wire.ParseDatagram(old.encoded)
	require.NoError(p.call.t, err)
	header, records, err := packet.ParseHeader(body)
	require.NoError(p.call.t, err)
	if path != old.path {
		header.Route = unusedRoute + uint32(slices.Index(p.paths.listAll(), old.path))
	}
	return append(header.AppendTo(wire.AppendDatagramHeader(nil, epoch, control)), records...)
}

// appendWithNewProbe appends an old heartbeat and grant with a probe that is not
// a duplicate, so that only the epoch and the grant version can reject them.
func (p *pathTap) appendWithNewProbe(replays [][]byte, old arrival, grant *wire.Grant) [][]byte {
	probe := p.newestProbe.Load().CloneVT()
	if old.control == nil || probe == nil {
		return replays
	}
	probe.SentAtUs++
	p.newestProbe.Store(probe)
	control := &wire.Control{Probe: probe, Heartbeat: old.control.Heartbeat, Grant: grant}
	return append(replays, encodeControl(old.epoch, control))
}

const lateDescription = "description of a closed path"

func hasLateDescription(signal *wire.Signal) bool {
	return slices.ContainsFunc(
		signal.Descriptions, func(sent *wire.Description) bool { return string(sent.Payload) == lateDescription },
	)
}

// replayCallbacks makes every state callback on every closed path.
func (p *peer) replayCallbacks() {
	closedPaths := slices.DeleteFunc(p.paths.listAll(), func(path *pathTap) bool { return !path.closed.Load() })
	require.NotEmpty(p.call.t, closedPaths)
	for _, path := range closedPaths {
		path.handler.PathFailed(errors.New("connectivity expired"))
		path.handler.DescriptionChanged(client.PathDescription{Payload: []byte(lateDescription)})
		path.handler.RouteOpened(client.Route{ID: 99, Protocol: client.ProtocolUDP})
		path.handler.RouteClosed(client.RouteID(path.newestRoute.Load()))
		path.handler.RouteFailed(client.RouteFailure{Cause: "connectivity expired"})
	}
}

// replaySignaling delivers every earlier update, reply and signal to the client,
// and every request of an earlier epoch to the registry, which must reject it.
func (p *peer) replaySignaling(epoch uint64) {
	t, socket := p.call.t, p.sockets.getLast()
	for _, message := range p.messages.listAll() {
		socket.deliverMessage(&wire.ServerMessage{Update: message.Update, Reply: message.Reply, Signal: message.Signal})
	}
	resultCounts := map[*wire.Request]int{}
	for _, request := range p.requests.listAll() {
		// A freeze report describes the past, so no epoch fences it.
		if request.Epoch < epoch && request.GetRecordFreezes() == nil {
			resultCounts[request] = len(p.listResults(request))
		}
	}
	require.NotEmpty(t, resultCounts)
	for request := range resultCounts {
		require.NoError(t, socket.sendRequest(request))
	}
	for request, count := range resultCounts {
		waitUntil(t, "a replayed request is answered", func() bool { return len(p.listResults(request)) > count })
		require.Equal(
			t, wire.Result_STALE, p.listResults(request)[count], "result of %v under epoch %d", request, epoch,
		)
	}
}
