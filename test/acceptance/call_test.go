package acceptance

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/client"
	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
	"github.com/galewright/galewright/internal/harness/localcluster"
	"github.com/galewright/galewright/internal/harness/netem"
	"github.com/galewright/galewright/internal/peer/transport/driver"
	"github.com/galewright/galewright/internal/peer/transport/udp"
	"github.com/galewright/galewright/internal/peer/transport/webrtc"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/platform/network"
	"github.com/galewright/galewright/internal/server/registry"
	"github.com/galewright/galewright/internal/server/signaling"
	"github.com/galewright/galewright/internal/wire"
)

// callScenario gives the links and the video of every call. Both peers are behind a NAT.
const callScenario = `{
  version: 1, name: acceptance, seed: 1, duration_s: 3600, region: 1, events: [], expect: [],
  cluster: {signaling: 3, relay: 3, admission_per_s: 400, relay_mbps: 1000},
  video: {fps: 15, min_kbps: 250, max_kbps: 400, keyframe_ratio: 4},
  groups: {call: {sessions: 1, field_links: [cellular], expert_link: office}},
  links: {
    cellular: {up_kbps: 3000, down_kbps: 3000, rtt_ms: 50, jitter_ms: 4, loss: 0.002, nat_timeout_s: 30},
    office: {up_kbps: 50000, down_kbps: 50000, rtt_ms: 10, nat_timeout_s: 30}}}`

type transportConstructor = func(*network.Access, clock.Clock) *driver.Transport

// runOnTransports runs test in parallel on each transport.
func runOnTransports(t *testing.T, test func(t *testing.T, options callOptions)) {
	t.Parallel()
	for name, newTransport := range map[string]transportConstructor{"udp": udp.New, "webrtc": webrtc.New} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, callOptions{newTransport: newTransport})
		})
	}
}

// callOptions configure a call. The zero value is WebRTC on the shared cluster.
type callOptions struct {
	newTransport transportConstructor
	cluster      *localcluster.Cluster
	tuning       client.Tuning
	// tokenLifetime defaults to an hour.
	tokenLifetime time.Duration
	// wrapNetwork, if set, stands between the transport and the link.
	wrapNetwork func(client.Network) client.Network
	// prepareInstance is called before each instance of either peer connects.
	prepareInstance func(*instance, *client.Config)
}

// call is one session with its own link shaper.
type call struct {
	callOptions
	t             testing.TB
	id            string
	startedAt     time.Time
	video         scenario.Video
	shaper        *netem.Shaper
	files         fileTable
	field, expert *peer
	instances     []*instance
}

var lastSessionNumber atomic.Uint32

// startCall returns when both peers are healthy.
func startCall(t testing.TB, options callOptions) *call {
	t.Helper()
	c := connectCall(t, options)
	c.waitForStatus(client.Healthy)
	return c
}

// connectCall starts both peers without waiting for them.
func connectCall(t testing.TB, options callOptions) *call {
	c := newCall(t, options)
	c.expert.startInstance()
	c.field.startInstance()
	return c
}

// newCall starts no peer.
func newCall(t testing.TB, options callOptions) *call {
	options.cluster = cmp.Or(options.cluster, sharedCluster)
	options.tokenLifetime = cmp.Or(options.tokenLifetime, time.Hour)
	if options.newTransport == nil {
		options.newTransport = webrtc.New
	}
	number := lastSessionNumber.Add(1)
	c := &call{callOptions: options, t: t, id: fmt.Sprint("call-", number), startedAt: time.Now()}
	c.field, c.expert = newPeer(c, scenario.Field), newPeer(c, scenario.Expert)
	c.startShaper(number)
	t.Cleanup(c.checkAndStop)
	return c
}

func (c *call) startShaper(callNumber uint32) {
	parsed, err := scenario.Parse([]byte(callScenario))
	require.NoError(c.t, err)
	plan, err := parsed.Expand(1)
	require.NoError(c.t, err)
	prefix := netip.PrefixFrom(netip.AddrFrom4([4]byte{127, 1 + byte(callNumber>>8), byte(callNumber), 0}), 24)
	if !localcluster.HasLoopbackNetwork() {
		prefix = netip.MustParsePrefix("127.0.0.1/32")
	}
	c.video = parsed.Video
	c.shaper, err = netem.New(netem.Config{
		Plan: plan, PublicPrefix: prefix,
		Classify: func(remote netip.AddrPort) scenario.Path { return classifyAddress(c.cluster, remote) },
	})
	require.NoError(c.t, err)
	c.shaper.Start(c.startedAt)
}

func classifyAddress(cluster *localcluster.Cluster, remote netip.AddrPort) scenario.Path {
	hasAddress := func(node *localcluster.Node) bool { return node.Endpoint.Contains(remote) }
	switch {
	case slices.ContainsFunc(cluster.Relays, hasAddress):
		return scenario.PathRelay
	case slices.ContainsFunc(cluster.Signaling, hasAddress):
		return scenario.PathControl
	default:
		return scenario.PathDirect
	}
}

// checkAndStop checks what must hold in every call, and logs the timeline of a failed test.
func (c *call) checkAndStop() {
	var timeline []string
	for _, started := range c.instances {
		assert.NoError(c.t, started.stop())
		grants := started.grants.listAll()
		for index := 1; index < len(grants); index++ {
			assert.Greater(c.t, grants[index].Version, grants[index-1].Version, "version of an adopted grant")
			assert.GreaterOrEqual(c.t, grants[index].Epoch, grants[index-1].Epoch, "epoch of an adopted grant")
		}
		assert.Empty(c.t, started.violations.listAll(), "violations at the %s peer", started.side)
		label := string(started.side)
		timeline = slices.Concat(timeline,
			started.statuses.formatLines(c.startedAt, label), started.grants.formatLines(c.startedAt, label))
	}
	assert.NoError(c.t, c.shaper.Close())
	if c.t.Failed() {
		slices.Sort(timeline)
		c.t.Logf("shaper lag %+v, timeline:\n%s", c.shaper.GetLag(), strings.Join(timeline, "\n"))
	}
}

func (c *call) listPeers() []*peer { return []*peer{c.field, c.expert} }

func (c *call) hasStatus(expected client.StatusCode) bool {
	return c.field.GetStatus().Status == expected && c.expert.GetStatus().Status == expected
}

func (c *call) waitForStatus(expected client.StatusCode) {
	c.t.Helper()
	waitUntil(c.t, fmt.Sprint("both peers are ", expected), func() bool { return c.hasStatus(expected) })
}

func (c *call) waitForHealthyPath(expected client.PathKind) {
	c.t.Helper()
	waitUntil(c.t, fmt.Sprint("both peers are healthy on a path of kind ", expected), func() bool {
		return c.field.GetStatus().Path == expected && c.expert.GetStatus().Path == expected &&
			c.hasStatus(client.Healthy) && c.getActivePathKind() == expected
	})
}

// getActivePathKind returns 0 while an attempt is open.
func (c *call) getActivePathKind() client.PathKind {
	grant := c.inspectSession().State.Grant
	if grant.Outcome != wire.Outcome_RECOVERED {
		return 0
	}
	return client.PathKind(grant.FindPath(wire.PathID(grant.ActivePath)).GetKind())
}

// waitForFrames waits until the expert has decoded count more frames.
func (c *call) waitForFrames(count int) {
	c.t.Helper()
	since := time.Now()
	waitUntil(c.t, "frames are decoded", func() bool { return len(c.expert.decoded.listEntries(since)) >= count })
}

// requireStatuses fails if a peer has shown another status since the given time.
func (c *call) requireStatuses(since time.Time, allowed ...client.StatusCode) {
	c.t.Helper()
	for _, p := range c.listPeers() {
		for _, status := range append(p.statuses.listSince(since), p.GetStatus()) {
			require.Contains(c.t, allowed, status.Status, "status %v at the %s peer", status, p.side)
		}
	}
}

// blockPaths makes the field peer's link drop exactly the given paths, in both directions.
func (c *call) blockPaths(paths scenario.Path) {
	c.field.host.ChangeLinks(func(state *scenario.LinkState) { state.Blocked = [2]scenario.Path{paths, paths} })
}

// startBlackout returns when both peers have noticed that the field peer is offline.
func (c *call) startBlackout() {
	c.t.Helper()
	c.blockPaths(scenario.PathAll)
	c.waitForStatus(client.Recovering)
}

// silencePaths makes every existing path of the given kind deliver nothing, on any route.
func (c *call) silencePaths(kind client.PathKind) {
	for _, p := range c.listPeers() {
		for _, path := range p.paths.listAll() {
			if path.config.Kind == kind {
				path.silenced.Store(true)
			}
		}
	}
}

func (c *call) changeFieldAddress() {
	c.field.host.ChangeLinks(func(state *scenario.LinkState) { state.ReaddressCount++ })
}

func (c *call) inspectSession() *signaling.SessionDetail { return inspectSession(c.t, c.cluster, c.id) }

// inspectSession reads the registry through any running node, and checks the attempt history.
func inspectSession(t testing.TB, cluster *localcluster.Cluster, sessionID string) (detail *signaling.SessionDetail) {
	waitUntil(t, "the registry has the session", func() bool {
		return slices.ContainsFunc(cluster.Signaling, func(node *localcluster.Node) bool {
			detail, _ = node.InspectSession(t.Context(), sessionID)
			return detail != nil
		})
	})
	attempts := detail.State.Attempts
	for index := 1; index < len(attempts); index++ {
		require.Equal(t, attempts[index-1].Epoch+1, attempts[index].Epoch, "each epoch has one attempt")
		require.NotEqual(t, wire.Outcome_OPEN, attempts[index-1].Outcome, "only the newest attempt may be open")
	}
	return detail
}

func (c *call) getEpoch() uint64 { return c.inspectSession().Summary.Epoch }

func (c *call) listAttemptsAfter(epoch uint64) []*registry.Attempt {
	return slices.DeleteFunc(
		c.inspectSession().State.Attempts, func(attempt *registry.Attempt) bool { return attempt.Epoch <= epoch },
	)
}

// waitForRecovery returns the steps after epoch, up to the first that recovered.
func (c *call) waitForRecovery(epoch uint64) (steps []wire.Step) {
	c.t.Helper()
	waitUntil(c.t, fmt.Sprint("an attempt recovers after epoch ", epoch), func() bool {
		steps = nil
		return slices.ContainsFunc(c.listAttemptsAfter(epoch), func(attempt *registry.Attempt) bool {
			steps = append(steps, attempt.Step)
			return attempt.Outcome == wire.Outcome_RECOVERED
		})
	})
	return steps
}
