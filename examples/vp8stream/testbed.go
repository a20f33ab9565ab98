package main

import (
	"context"
	"log"
	"net/netip"
	"os"
	"path/filepath"
	"time"

	"github.com/galewright/galewright/client"
	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
	"github.com/galewright/galewright/internal/harness/localcluster"
	"github.com/galewright/galewright/internal/harness/netem"
	"github.com/galewright/galewright/internal/wire/token"
)

// linkScenario is used only for its links.
const linkScenario = `{
  version: 1, name: vp8stream, seed: 1, duration_s: 3600, region: 1, events: [], expect: [],
  cluster: {signaling: 3, relay: 3, admission_per_s: 400, relay_mbps: 1000},
  video: {fps: 15, min_kbps: 250, max_kbps: 1500, keyframe_ratio: 6},
  groups: {call: {sessions: 1, field_links: [cellular], expert_link: office}},
  links: {
    cellular: {up_kbps: 5000, down_kbps: 5000, rtt_ms: 60, loss: 0.01},
    office: {up_kbps: 50000, down_kbps: 50000, rtt_ms: 10}}}`

// testbed is a local cluster and the shaped links of two peers.
type testbed struct {
	directory string
	cluster   *localcluster.Cluster
	shaper    *netem.Shaper
	hosts     map[client.Role]*netem.Host
}

// runNodeIfSelected does not return in a child process that runs a node.
func runNodeIfSelected() { localcluster.NodeProgram.RunIfSelected() }

func startTestbed(ctx context.Context) (*testbed, error) {
	shaper, err := startShaper()
	if err != nil {
		return nil, err
	}
	b := &testbed{shaper: shaper, hosts: map[client.Role]*netem.Host{
		client.Field: shaper.NewHost(0, scenario.Field), client.Expert: shaper.NewHost(0, scenario.Expert),
	}}
	if b.directory, err = os.MkdirTemp("", "vp8stream-"); err == nil {
		b.cluster, err = localcluster.Start(ctx, localcluster.Config{SignalingCount: 1, RelayCount: 1, DataDirectory: b.directory})
	}
	if err != nil {
		b.close()
		return nil, err
	}
	return b, nil
}

func startShaper() (*netem.Shaper, error) {
	plan, err := scenario.ParsePlan([]byte(linkScenario))
	if err != nil {
		return nil, err
	}
	// The flap blocks every path, so remote addresses need not be told apart.
	classify := func(netip.AddrPort) scenario.Path { return scenario.PathDirect }
	return netem.New(netem.Config{Plan: plan, PublicPrefix: netip.MustParsePrefix("127.0.0.1/32"), Classify: classify})
}

func (b *testbed) newPeerConfig(role client.Role) client.Config {
	tokenRole := map[client.Role]token.Role{client.Field: token.RoleField, client.Expert: token.RoleExpert}[role]
	return client.Config{
		URLs: b.cluster.ListURLs(), Network: b.hosts[role], Store: client.NewDirectoryStore(filepath.Join(b.directory, string(tokenRole))),
		UnattendedChoices: &client.MediaChoices{},
		Token: func(context.Context) (string, error) {
			return b.cluster.IssueToken("vp8stream", tokenRole, time.Hour)
		},
	}
}

// scheduleFlap drops all of the field peer's packets, signaling included, for flapDuration.
func (b *testbed) scheduleFlap(logger *log.Logger) {
	blockAfter := func(delay time.Duration, paths scenario.Path, message string) {
		time.AfterFunc(delay, func() {
			logger.Print(message)
			b.hosts[client.Field].ChangeLinks(func(state *scenario.LinkState) { state.Blocked = [2]scenario.Path{paths, paths} })
		})
	}
	blockAfter(flapDelay, scenario.PathAll, "link: down")
	blockAfter(flapDelay+flapDuration, 0, "link: up")
}

func (b *testbed) close() {
	b.shaper.Close()
	if b.cluster != nil {
		b.cluster.Close()
	}
	os.RemoveAll(b.directory)
}
