package main

import (
	"cmp"
	"context"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
	"github.com/galewright/galewright/internal/harness/loadtest/trace"
	"github.com/galewright/galewright/internal/harness/localcluster"
	"github.com/galewright/galewright/internal/harness/netem"
	"github.com/galewright/galewright/internal/platform/network"
)

const (
	// caseTimeout ends every wait of a case. It is over twice the length of the longest.
	caseTimeout  = 5 * time.Minute
	pollInterval = 5 * time.Millisecond
)

// scenarioFormat takes the session count, the site size and the field link's properties.
const scenarioFormat = `{
  version: 1, name: bandwidth, seed: 1, duration_s: 3600, region: 1, events: [], expect: [],
  cluster: {signaling: 3, relay: 3, admission_per_s: 400, relay_mbps: 1000},
  video: {fps: 15, min_kbps: 250, max_kbps: 1500, keyframe_ratio: 6},
  groups: {users: {sessions: %d, site_size: %d, field_links: [field], expert_link: office}},
  links: {field: {down_kbps: 20000, %s}, office: {up_kbps: 1000000, down_kbps: 1000000, rtt_ms: 0}}}`

var loopback = netip.MustParseAddr("127.0.0.1")

// benchmarkCase is one row of the result.
type benchmarkCase struct {
	name string
	// link holds the field link's properties as scenario YAML. If it is empty, nothing is shaped.
	link   string
	traces trace.Library
	// sessionCount and siteSize default to 1.
	sessionCount, siteSize int
	comparesStock          bool
	measure                func(*testbed) (string, error)
}

// testbed is the network of one measurement.
type testbed struct {
	ctx       context.Context
	cluster   *localcluster.Cluster
	directory string
	useStock  bool
	// plan and shaper are nil if nothing is shaped.
	plan      *scenario.Plan
	shaper    *netem.Shaper
	startedAt time.Time
	// fieldHosts has one entry for each flow started so far.
	fieldHosts []*netem.Host
	cleanups   []func() error
}

// flow sends files from the field peer to the expert.
type flow interface {
	sendFiles(count int, size int64) error
	getReceivedSize() int64
	// getSavedSize counts the bytes that are confirmed, and getCompletedSize those of finished files.
	getSavedSize() int64
	getCompletedSize() int64
}

func (c benchmarkCase) runOnTestbed(cluster *localcluster.Cluster, directory string, useStock bool) (string, error) {
	ctx, cancel := context.WithTimeout(context.Background(), caseTimeout)
	defer cancel()
	b := &testbed{ctx: ctx, cluster: cluster, directory: directory, useStock: useStock, startedAt: time.Now()}
	if c.link != "" {
		if err := b.startShaper(c); err != nil {
			return "", err
		}
	}
	result, err := c.measure(b)
	for _, cleanup := range slices.Backward(b.cleanups) {
		err = cmp.Or(err, cleanup())
	}
	return result, err
}

func (b *testbed) startShaper(c benchmarkCase) error {
	parsed, err := scenario.Parse(fmt.Appendf(nil, scenarioFormat, max(c.sessionCount, 1), max(c.siteSize, 1), c.link))
	if err != nil {
		return err
	}
	if b.plan, err = parsed.Expand(1); err != nil {
		return err
	}
	b.shaper, err = netem.New(
		netem.Config{
			Plan:         b.plan,
			Traces:       c.traces,
			PublicPrefix: netip.PrefixFrom(loopback, 32),
			Classify:     b.classifyAddress,
		},
	)
	if err == nil {
		b.shaper.Start(b.startedAt)
		b.cleanups = append(b.cleanups, b.shaper.Close)
	}
	return err
}

// classifyAddress does not tell the kinds of node apart, because no case blocks only one.
func (b *testbed) classifyAddress(remote netip.AddrPort) scenario.Path {
	if slices.ContainsFunc(
		b.cluster.ListNodes(),
		func(node *localcluster.Node) bool { return node.Endpoint.Contains(remote) },
	) {
		return scenario.PathControl
	}
	return scenario.PathDirect
}

// addPeers returns the networks of the next session.
func (b *testbed) addPeers() (field, expert network.Network) {
	if b.shaper == nil {
		host := network.Host{Interfaces: []netip.Addr{loopback}}
		return host, host
	}
	index := len(b.fieldHosts)
	b.fieldHosts = append(b.fieldHosts, b.shaper.NewHost(index, scenario.Field))
	return b.fieldHosts[index], b.shaper.NewHost(index, scenario.Expert)
}

// connectFlow returns an idle flow of the kind under measurement.
func (b *testbed) connectFlow() (flow, error) {
	if b.useStock {
		return b.connectStockChannel()
	}
	return b.connectCall(false)
}

// startUploads returns count flows that each send a file of size bytes, started interval apart.
func (b *testbed) startUploads(count int, size int64, interval time.Duration) ([]flow, error) {
	var uploads []flow
	for range count {
		upload, err := b.connectFlow()
		if err != nil {
			return nil, err
		}
		if err := upload.sendFiles(1, size); err != nil {
			return nil, err
		}
		uploads = append(uploads, upload)
		time.Sleep(interval)
	}
	return uploads, nil
}

func (b *testbed) changeLinks(change func(*scenario.LinkState)) {
	for _, host := range b.fieldHosts {
		host.ChangeLinks(change)
	}
}

func (b *testbed) waitUntil(description string, condition func() bool) error {
	for ; !condition(); time.Sleep(pollInterval) {
		if err := b.ctx.Err(); err != nil {
			return fmt.Errorf("wait until %s: %w", description, err)
		}
	}
	return nil
}
