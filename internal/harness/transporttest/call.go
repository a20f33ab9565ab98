package transporttest

import (
	"cmp"
	"crypto/tls"
	"fmt"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
	"github.com/galewright/galewright/internal/harness/netem"
	"github.com/galewright/galewright/internal/harness/relaytest"
	"github.com/galewright/galewright/internal/peer/transport"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/platform/network"
	"github.com/galewright/galewright/internal/wire"
)

// Factory returns the transport under test.
type Factory func(access *network.Access, relayTLS *tls.Config) transport.Transport

// cleanLink holds the default properties of the field peer's link, as scenario YAML.
const cleanLink = "up_kbps: 20000, down_kbps: 20000, rtt_ms: 20"

// phaseSeconds separates the phases of a call in plan time. No test runs that long.
const phaseSeconds = 1000

// callOptions describes the network of a call.
type callOptions struct {
	kind wire.PathKind
	// link defaults to cleanLink.
	link          string
	hasBackupLink bool
	seed          int
	// phases[i] lists the scenario events, without times, of phase i+1.
	// Phase 0 and the phase after the last have no faults.
	phases [][]string
}

// call is one path between two peers behind NATs.
type call struct {
	t             *testing.T
	seed          int
	relay         *relaytest.Relay
	shaper        *netem.Shaper
	config        *wire.PathConfig
	field, expert *peer
}

func formatScenario(options callOptions) string {
	var events []string
	for index, phase := range options.phases {
		for _, event := range phase {
			if !strings.Contains(event, "link_readdress") {
				event += fmt.Sprintf(", for_s: %d", phaseSeconds)
			}
			events = append(events, fmt.Sprintf("{at_s: %d, target: all, %s}", (index+1)*phaseSeconds, event))
		}
	}
	fieldLinks := "primary"
	if options.hasBackupLink {
		fieldLinks += ", backup"
	}
	return fmt.Sprintf(`
version: 1
name: conformance
seed: %d
duration_s: 10000
cluster: {signaling: 3, relay: 3, admission_per_s: 100, relay_mbps: 1000}
region: 1
video: {fps: 15, min_kbps: 250, max_kbps: 1500, keyframe_ratio: 6}
links:
  primary: {%s, nat_timeout_s: 40}
  backup: {up_kbps: 5000, down_kbps: 5000, rtt_ms: 100, nat_timeout_s: 40}
  office: {up_kbps: 50000, down_kbps: 50000, rtt_ms: 15, nat_timeout_s: 120}
groups:
  users: {sessions: 1, field_links: [%s], expert_link: office}
events: [%s]
expect: []
`, options.seed, cmp.Or(options.link, cleanLink), fieldLinks, strings.Join(events, ", "))
}

// newCall prepares the network and the peers, whose paths are not open yet.
func newCall(t *testing.T, options callOptions) *call {
	t.Helper()
	plan, err := scenario.ParsePlan([]byte(formatScenario(options)))
	require.NoError(t, err)
	c := &call{t: t, seed: options.seed, relay: relaytest.Start(t)}
	peerPrefix := netip.MustParsePrefix("127.77.0.0/16")
	classifyRemote := func(remote netip.AddrPort) scenario.Path {
		if peerPrefix.Contains(remote.Addr()) {
			return scenario.PathDirect
		}
		return scenario.PathRelay
	}
	c.shaper, err = netem.New(netem.Config{Plan: plan, PublicPrefix: peerPrefix, Classify: classifyRemote})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, c.shaper.Close()) })

	signalingDelay := (plan.Scenario.Links["primary"].RTT + plan.Scenario.Links["office"].RTT) / 2
	c.field = newPeer(wire.Role_FIELD, c.shaper.NewHost(0, scenario.Field), signalingDelay)
	c.expert = newPeer(wire.Role_EXPERT, c.shaper.NewHost(0, scenario.Expert), signalingDelay)
	c.field.remote, c.expert.remote = c.expert, c.field
	c.config = &wire.PathConfig{Id: 1, Kind: options.kind, ServerUrls: c.relay.Server.ListSTUNURLs()}
	if options.kind == wire.PathKind_RELAY {
		c.reserveRelay()
	}
	return c
}

func (c *call) reserveRelay() {
	reserved := c.relay.Reserve()
	c.config.ServerUrls = c.relay.Server.ListTURNURLs()
	c.config.Username, c.config.Password = reserved.Username, reserved.Password
	c.expert.onDescription = func(description transport.LocalDescription) {
		reserved.ICEUfrag, reserved.ICEPassword = description.ICEUfrag, description.ICEPassword
		c.relay.Update(reserved)
	}
}

// startCall returns a call in which each peer has a working route.
func startCall(t *testing.T, factory Factory, options callOptions) *call {
	t.Helper()
	c := newCall(t, options)
	c.openPaths(factory)
	c.waitForRoutes()
	return c
}

func (c *call) openPaths(factory Factory) {
	for _, opened := range []*peer{c.field, c.expert} {
		opened.openPath(c.t, factory(network.NewAccess(opened.site, clock.NewSystem()), c.relay.ClientTLS), c.config)
	}
}

func (c *call) enterPhase(phase int) {
	c.shaper.Start(time.Now().Add(-time.Duration(phase) * phaseSeconds * time.Second))
}

// waitForRoutes returns when a probe that each peer sent after the call has been answered.
func (c *call) waitForRoutes() {
	c.t.Helper()
	c.field.waitForRoute(c.t)
	c.expert.waitForRoute(c.t)
}
