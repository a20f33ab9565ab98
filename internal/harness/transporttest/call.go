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
	"github.com/galewright/galewright/internal/harness/testsupport"
	"github.com/galewright/galewright/internal/peer/transport"
	"github.com/galewright/galewright/internal/platform/network"
	"github.com/galewright/galewright/internal/wire"
)

// Factory returns the transport under test.
type Factory func(sockets network.Network, relayTLS *tls.Config) transport.Transport

// Link properties of the field peer, as scenario YAML.
const (
	cleanLink = "up_kbps: 20000, down_kbps: 20000, rtt_ms: 20"
	lossyLink = "up_kbps: 20000, down_kbps: 20000, rtt_ms: 40, loss: 0.05, loss_burst: 2, reorder: 0.02, duplicate: 0.02"
)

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
	c := &call{t: t, relay: relaytest.Start(t)}
	peerPrefix := netip.MustParsePrefix("127.77.0.0/16")
	c.shaper, err = netem.New(netem.Config{Plan: plan, PublicPrefix: peerPrefix, Classify: func(remote netip.AddrPort) scenario.Path {
		if peerPrefix.Contains(remote.Addr()) {
			return scenario.PathDirect
		}
		return scenario.PathRelay
	}})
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
	c.config.ServerUrls, c.config.Username, c.config.Password = c.relay.Server.ListTURNURLs(), reserved.Username, reserved.Password
	c.expert.onDescription = func(description transport.LocalDescription) {
		reserved.ICEUfrag, reserved.ICEPassword = description.ICEUfrag, description.ICEPassword
		c.relay.Update(reserved)
	}
}

// startCall returns a call whose path is connected.
func startCall(t *testing.T, factory Factory, options callOptions) *call {
	t.Helper()
	c := newCall(t, options)
	c.openPaths(factory)
	c.waitUntilConnected()
	return c
}

func (c *call) openPaths(factory Factory) {
	for _, opened := range []*peer{c.field, c.expert} {
		opened.openPath(c.t, factory(opened.host, c.relay.ClientTLS), c.config)
	}
}

func (c *call) enterPhase(phase int) {
	c.shaper.Start(time.Now().Add(-time.Duration(phase) * phaseSeconds * time.Second))
}

func (c *call) waitUntil(description string, condition func(field, expert observations) bool) {
	c.t.Helper()
	testsupport.WaitUntil(c.t, description, func() bool { return condition(c.field.getObservations(), c.expert.getObservations()) })
}

func (c *call) waitUntilConnected() {
	c.t.Helper()
	c.waitUntil("both peers are connected", func(field, expert observations) bool {
		require.Empty(c.t, field.failures)
		require.Empty(c.t, expert.failures)
		return field.connectedCount == 1 && expert.connectedCount == 1
	})
}

// waitForProbes returns when each peer has received a probe that was sent after the call.
func (c *call) waitForProbes() {
	c.t.Helper()
	startedAt := time.Now()
	c.waitUntil("new probes arrive in both directions", func(field, expert observations) bool {
		return field.newestProbeSentAt.After(startedAt) && expert.newestProbeSentAt.After(startedAt)
	})
}

// transferKeyframe sends a keyframe and returns when it has arrived intact.
func (c *call) transferKeyframe(number uint32, size int) {
	c.t.Helper()
	c.field.sendFrame(newFrame(number, size, true))
	c.waitUntil("the keyframe arrives", func(_, expert observations) bool { return expert.hasFrame(number) })
	frames := c.expert.getObservations().frames
	require.Equal(c.t, newFrame(number, size, true), frames[len(frames)-1])
}

func newFrame(number uint32, size int, keyframe bool) wire.Frame {
	payload := make([]byte, size)
	for index := range payload {
		payload[index] = byte(index/251 + index + int(number))
	}
	return wire.Frame{Payload: payload, FrameHeader: wire.FrameHeader{
		Epoch: 1, Number: number, CapturedAt: time.Duration(number) * 20 * time.Millisecond, Keyframe: keyframe,
	}}
}
