package transporttest

import (
	"encoding/binary"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/netem"
	"github.com/galewright/galewright/internal/harness/testsupport"
	"github.com/galewright/galewright/internal/peer/transport"
	"github.com/galewright/galewright/internal/wire"
)

const (
	probeInterval = 50 * time.Millisecond
	// silenceMargin is added to the round trip to get the age at which an unanswered probe makes a route silent.
	silenceMargin = 150 * time.Millisecond
)

// The first byte of a datagram. A probe and its answer continue with the probe's send time.
const (
	kindProbe = iota + 1
	kindAnswer
	kindPayload
)

// routeState is an open route.
type routeState struct {
	transport.Route
	openedAt time.Time
	// answeredProbeSentAt is the send time of the newest probe that was answered.
	answeredProbeSentAt time.Time
	// payloads holds the datagrams of kindPayload that have arrived.
	payloads []wire.Datagram
}

// observations is what a peer's handler has received.
type observations struct {
	routes        []routeState
	routeFailures []transport.RouteFailure
	pathErr       error
}

// getRoute panics if the route is not open, which the transport's contract forbids.
func (o *observations) getRoute(id transport.RouteID) *routeState {
	return &o.routes[slices.IndexFunc(o.routes, func(route routeState) bool { return route.ID == id })]
}

// peer stands in for the engine: it forwards descriptions, probes every route and records events.
type peer struct {
	role           wire.Role
	host           *netem.Host
	site           *site
	remote         *peer
	signalingDelay time.Duration
	probeInterval  time.Duration
	onDescription  func(transport.LocalDescription)
	// actions serializes the calls of the path's methods.
	actions chan func(transport.Path)
	// appliedDescriptionAt is when the newest remote description was created. It belongs to the actions.
	appliedDescriptionAt time.Time

	// mutex protects observed.
	mutex    sync.Mutex
	observed observations
}

func newPeer(role wire.Role, host *netem.Host, signalingDelay time.Duration) *peer {
	uplinks, _ := host.ListUplinks()
	return &peer{
		role: role, host: host, site: newSite(host, uplinks), signalingDelay: signalingDelay, probeInterval: probeInterval,
		onDescription: func(transport.LocalDescription) {}, actions: make(chan func(transport.Path), 1024),
	}
}

func (p *peer) openPath(t *testing.T, tested transport.Transport, config *wire.PathConfig) {
	path, err := tested.OpenPath(p.role, config, p)
	require.NoError(t, err)
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() {
		defer path.Close()
		for probeTicks := time.Tick(p.probeInterval); ; {
			select {
			case <-t.Context().Done():
				return
			case action := <-p.actions:
				action(path)
			case <-probeTicks:
				p.probeRoutes(path)
			}
		}
	})
}

func (p *peer) probeRoutes(path transport.Path) {
	for _, route := range p.getObservations().routes {
		if min(time.Since(route.openedAt), time.Since(route.answeredProbeSentAt)) > 2*p.signalingDelay+silenceMargin {
			path.CheckRoute(route.ID)
		}
		probe := binary.BigEndian.AppendUint64([]byte{kindProbe}, uint64(time.Now().UnixNano()))
		// The padding stands for the engine's header and control.
		path.SendDatagrams(route.ID, []wire.Datagram{{Bytes: append(probe, make([]byte, 24)...)}})
	}
}

// waitForRoute returns a route that meets all conditions, once a probe sent on it after the call has been answered.
func (p *peer) waitForRoute(t *testing.T, conditions ...func(transport.Route) bool) (found transport.Route) {
	t.Helper()
	startedAt := time.Now()
	p.waitUntil(t, "a route answers", func(observed observations) bool {
		require.NoError(t, observed.pathErr)
		return slices.ContainsFunc(observed.routes, func(route routeState) bool {
			found = route.Route
			isUnmet := func(condition func(transport.Route) bool) bool { return !condition(found) }
			return route.answeredProbeSentAt.After(startedAt) && !slices.ContainsFunc(conditions, isUnmet)
		})
	})
	return found
}

func (p *peer) waitUntil(t *testing.T, description string, condition func(observations) bool) {
	t.Helper()
	testsupport.WaitUntil(t, p.role.String()+": "+description, func() bool { return condition(p.getObservations()) })
}

func (p *peer) getObservations() observations {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	observed := p.observed
	observed.routes = slices.Clone(observed.routes)
	return observed
}

func (p *peer) recordEvent(update func(*observations)) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	update(&p.observed)
}

func (p *peer) DescriptionChanged(description transport.LocalDescription) {
	p.onDescription(description)
	createdAt := time.Now()
	time.AfterFunc(p.signalingDelay, func() {
		p.remote.actions <- func(path transport.Path) {
			if !createdAt.Before(p.remote.appliedDescriptionAt) {
				p.remote.appliedDescriptionAt = createdAt
				path.SetRemoteDescription(description.Payload)
			}
		}
	})
}

func (p *peer) RouteOpened(route transport.Route) {
	p.recordEvent(func(o *observations) { o.routes = append(o.routes, routeState{Route: route, openedAt: time.Now()}) })
	p.actions <- p.probeRoutes
}

func (p *peer) RouteClosed(id transport.RouteID) {
	p.recordEvent(func(o *observations) {
		o.routes = slices.DeleteFunc(o.routes, func(route routeState) bool { return route.ID == id })
	})
}

func (p *peer) RouteFailed(failure transport.RouteFailure) {
	p.recordEvent(func(o *observations) { o.routeFailures = append(o.routeFailures, failure) })
}

func (p *peer) PathFailed(err error) { p.recordEvent(func(o *observations) { o.pathErr = err }) }

func (p *peer) DatagramsReceived(id transport.RouteID, datagrams []wire.Datagram) {
	for _, datagram := range datagrams {
		switch datagram.Bytes[0] {
		case kindProbe:
			datagram.Bytes[0] = kindAnswer
			p.actions <- func(path transport.Path) { path.SendDatagrams(id, []wire.Datagram{datagram}) }
		case kindAnswer:
			sentAt := time.Unix(0, int64(binary.BigEndian.Uint64(datagram.Bytes[1:])))
			p.recordEvent(func(o *observations) { o.getRoute(id).answeredProbeSentAt = sentAt })
		default:
			p.recordEvent(func(o *observations) { o.getRoute(id).payloads = append(o.getRoute(id).payloads, datagram) })
		}
	}
}
