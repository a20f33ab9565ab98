package loadtest

import (
	"bytes"
	"crypto/rand"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/galewright/galewright/internal/harness/loadtest/history"
	"github.com/galewright/galewright/internal/harness/loadtest/report"
	"github.com/galewright/galewright/internal/harness/loadtest/worker"
	"github.com/galewright/galewright/internal/harness/localcluster"
	"github.com/galewright/galewright/internal/harness/netem"
	"github.com/galewright/galewright/internal/server/admin/api"
	"github.com/galewright/galewright/internal/wire"
)

func TestMain(m *testing.M) {
	RunChildIfSelected()
	os.Exit(m.Run())
}

const scenarioHeader = `
version: 1
name: test
seed: 1
cluster: {signaling: 3, relay: 3, admission_per_s: 50, relay_mbps: 100}
region: 1
video: {fps: 10, min_kbps: 100, max_kbps: 200, keyframe_ratio: 3}
links:
  wired: {up_kbps: 2000, down_kbps: 2000, rtt_ms: 20}
`

const relayedScenario = `
duration_s: 2
groups:
  relayed: {sessions: 2, field_links: [wired], expert_link: wired, relay_only: 1}
events: []
expect:
  - {metric: relayed_ratio, stat: min, min: 1, basis: floor}
`

// faultScenario has one session per group, so the session of the first is s0.
const faultScenario = `
duration_s: 8
groups:
  crashed: &group {sessions: 1, field_links: [wired], expert_link: wired, files: {share: 1, size_bytes: 100000}}
  paused: *group
  frozen: *group
  edited: *group
  opened: *group
  muted: *group
  late: {sessions: 1, field_links: [wired], expert_link: wired, join_at_s: 1}
events:
  - {at_s: 1, kind: peer_crash, target: crashed, side: expert, for_s: 1}
  - {at_s: 1, kind: peer_pause, target: paused, for_s: 3}
  - {at_s: 1, kind: peer_set, target: frozen, side: expert, values: {media: false}, for_s: 3}
  - {at_s: 1, kind: peer_file_edit, target: edited}
  - {at_s: 1, kind: peer_action, target: opened, action: open}
  - {at_s: 1, kind: peer_action, target: muted, action: mute}
  - {at_s: 4, kind: node_crash, role: registry, share: 0.3, for_s: 1}
  - {at_s: 4, kind: node_pause, role: relay, share: 0.3, pick: busiest, for_s: 1}
  - {at_s: 6, kind: node_loss, role: signaling, share: 0.3, toward: nodes, loss: 0.1}
  - {at_s: 7, kind: node_crash, role: signaling, share: 1}
expect:
  - {metric: stall_s, target: paused, stat: min, min: 2, basis: floor}
  - {metric: stall_s, target: frozen, stat: min, min: 2, basis: floor}
`

func newOptions(t *testing.T, scenarioBody string) Options {
	return Options{
		Workload:      worker.Workload{Scenario: []byte(scenarioHeader + scenarioBody), Scale: 1, ByteScale: 0.1},
		DataDirectory: t.TempDir(), LogDirectory: t.TempDir(), WorkerCount: 2, Progress: t.Output(),
		KeepHistory: func(string) bool { return true },
	}
}

// runToEnd requires a passing verdict, unless the machine was too busy for a valid run,
// and the same verdict from the history file.
func runToEnd(t *testing.T, options Options) *Result {
	t.Helper()
	var file bytes.Buffer
	options.History = &file
	result, err := Run(t.Context(), options)
	logPaths, _ := filepath.Glob(filepath.Join(options.LogDirectory, "*"))
	for _, path := range logPaths {
		if log, _ := os.ReadFile(path); bytes.Contains(log, []byte("DATA RACE")) || bytes.Contains(log, []byte("panic:")) {
			t.Errorf("%s:\n%s", filepath.Base(path), log)
		}
	}
	if err != nil {
		t.Fatal(err)
	}
	if r := result.Report; !r.Passed && !r.GeneratorOverloaded || r.EvaluatedSessionCount != r.Run.SessionCount {
		t.Error("the run has failed:", r.WriteText(t.Output()))
	}
	if entries, _ := os.ReadDir(options.DataDirectory); len(entries) > 0 {
		t.Errorf("the run has left %v in the data directory", entries)
	}
	replayed, err := report.EvaluateHistory(&file)
	if err != nil {
		t.Fatal(err)
	}
	if replayed.Passed != result.Report.Passed || replayed.Coverage != result.Report.Coverage {
		t.Errorf("the history gives %t, %+v, but the run gave %t, %+v",
			replayed.Passed, replayed.Coverage, result.Report.Passed, result.Report.Coverage)
	}
	return result
}

func requireSeries(t *testing.T, result *Result, key seriesKey) {
	t.Helper()
	if !slices.ContainsFunc(result.Report.Series, func(series history.Series) bool {
		return seriesKey{series.Chart, series.Name} == key && slices.Max(series.Values) > 0
	}) {
		t.Errorf("the report has no positive value in the series %v", key)
	}
}

func newRemoteOptions(t *testing.T) *RemoteOptions {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	return &RemoteOptions{Listener: listener, Secret: rand.Text()}
}

func joinRun(t *testing.T, remote *RemoteOptions, role HostRole, secret string) error {
	return Join(t.Context(), JoinOptions{
		Role: role, Coordinator: remote.Listener.Addr().String(), Secret: secret, DataDirectory: t.TempDir(),
	})
}

func TestEventsReachPeers(t *testing.T) {
	t.Parallel()
	result := runToEnd(t, newOptions(t, faultScenario))

	for _, kind := range []string{"hello", "report", "signal", "attempt", "intent", "transfer"} {
		requireSeries(t, result, seriesKey{"Message parts from peers (per second)", kind})
	}
	for index, kind := range []history.EventKind{
		history.Stopped, history.Suspended, history.MediaFailed, history.FilesEdited, history.Started,
	} {
		isExpected := func(event history.Event) bool {
			return event.Kind == kind && event.At > 0 && event.At < result.Run.Duration
		}
		if !slices.ContainsFunc(result.Histories[index].Events, isExpected) {
			t.Errorf("session %d has no %s event", index, kind)
		}
	}
	if coverage := result.Report.Coverage; coverage.ActionCount != 1 || coverage.ComparedFileCount == 0 ||
		coverage.RegistryStateCount != 7 {
		t.Errorf("coverage is %+v, expected 1 action, some compared files and 7 registry states", coverage)
	}
}

func TestRemoteHostsNeedSecretAndEndWithRun(t *testing.T) {
	t.Parallel()
	options := newOptions(t, relayedScenario)
	options.Remote, options.TLS = newRemoteOptions(t), true
	var hosts errgroup.Group
	hosts.Go(func() error {
		if _, refused := errors.AsType[*InputError](joinRun(t, options.Remote, HostWorker, rand.Text())); !refused {
			t.Error("a host with a different secret was not refused")
		}
		for role, count := range map[HostRole]int{HostWorker: 2, HostSignaling: 3, HostRelay: 3} {
			for range count {
				hosts.Go(func() error { return joinRun(t, options.Remote, role, options.Remote.Secret) })
			}
		}
		return nil
	})
	runToEnd(t, options)
	if err := hosts.Wait(); err != nil {
		t.Error(err)
	}
}

func TestScenarioWaitsForStartTime(t *testing.T) {
	t.Parallel()
	options := newOptions(t, relayedScenario)
	options.StartAt = time.Now().Add(6 * time.Second)
	result := runToEnd(t, options)
	if elapsed := time.Since(options.StartAt); elapsed < result.Run.Duration {
		t.Errorf("the run ended %v after StartAt, expected at least %v", elapsed, result.Run.Duration)
	}
}

func TestRemoteWorkersOnExistingClusterRecordHistoriesAndEndSessions(t *testing.T) {
	t.Parallel()
	if !localcluster.HasLoopbackNetwork() {
		t.Skip("relays and peers need different IP addresses")
	}
	cluster, err := localcluster.Start(t.Context(), localcluster.Config{
		SignalingCount: 1, RelayCount: 1, DataDirectory: t.TempDir(),
	})
	if err != nil {
		t.Fatal(err)
	}
	defer cluster.Close()
	options := newOptions(t, relayedScenario)
	options.WebRTCShare = 0.5
	options.Existing = &ExistingCluster{
		URLs: cluster.ListURLs(), TokenKey: cluster.GetTokenKey(),
		RelayNetworks: []netip.Prefix{cluster.Relays[0].Endpoint.GetNetwork()},
	}
	// The first URL behaves like a crashing node.
	failing := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		panic(http.ErrAbortHandler)
	}))
	defer failing.Close()
	if options.Existing.API, err = api.NewClient([]string{failing.URL, cluster.Signaling[0].GetAdminURL()},
		cluster.GetAPIKey(), nil); err != nil {
		t.Fatal(err)
	}
	options.Existing.RelayAdminURLs = []string{cluster.Relays[0].GetAdminURL()}
	options.Remote = newRemoteOptions(t)
	var workers errgroup.Group
	for range options.WorkerCount {
		workers.Go(func() error { return joinRun(t, options.Remote, HostWorker, options.Remote.Secret) })
	}
	result := runToEnd(t, options)
	if err := workers.Wait(); err != nil {
		t.Error(err)
	}
	for _, key := range []seriesKey{egressSeries, lagSeries} {
		requireSeries(t, result, key)
	}
	histories := result.Histories
	if coverage := result.Report.Coverage; coverage.RegistryStateCount != 2 || coverage.ReplyCount == 0 {
		t.Errorf("coverage is %+v, expected 2 registry states and some replies", coverage)
	}
	if histories[0].Transport == histories[1].Transport {
		t.Errorf("both sessions use %s, expected one of each transport", histories[0].Transport)
	}
	for _, session := range histories {
		detail, err := cluster.Signaling[0].InspectSession(t.Context(), session.ID)
		if status := detail.GetSummary().GetStatus(); status != wire.Status_ENDED {
			t.Errorf("session %s is %s (%v), expected ENDED", session.ID, status, err)
		}
	}
}

func TestBadInputIsRejectedBeforeAnyProcessStarts(t *testing.T) {
	for expected, change := range map[string]func(*Options){
		"scale factor 11":          func(o *Options) { o.Scale = 11 },
		"byte scale 0":             func(o *Options) { o.ByteScale = 0 },
		"WebRTC share 2":           func(o *Options) { o.WebRTCShare = 2 },
		"worker count -1":          func(o *Options) { o.WorkerCount = -1 },
		`unknown policy "zoom"`:    func(o *Options) { o.Policy = "zoom" },
		`unknown mechanism "nack"`: func(o *Options) { o.Disabled = []string{"nack"} },
		`set "missing" is unknown`: func(o *Options) { o.VariantSet = "missing" },
		"node_crash cannot act":    func(o *Options) { o.Existing = &ExistingCluster{} },
		"colour":                   func(o *Options) { o.Scenario = append(o.Scenario, "colour: red"...) },
		"no trace directory": func(o *Options) {
			o.Scenario = bytes.Replace(o.Scenario, []byte("up_kbps: 2000"), []byte("up_trace: lte"), 1)
		},
	} {
		options := newOptions(t, faultScenario)
		change(&options)
		_, err := Run(t.Context(), options)
		if _, isInput := errors.AsType[*InputError](err); !isInput || !strings.Contains(err.Error(), expected) {
			t.Errorf("Run returned %v, expected an InputError that contains %q", err, expected)
		}
	}
}

func TestOnePauseOfOneWorkerInvalidatesRun(t *testing.T) {
	c := &coordinator{
		progress: newProgressPrinter(t.Output()), workers: &workerGroup{peerNetworks: listLoopbackNetworks(2)},
	}
	for pause, expected := range map[time.Duration]bool{300 * time.Millisecond: false, 3 * time.Second: true} {
		var summary history.Summary
		c.recordLags(&summary, []netem.Lag{{P99: 3 * time.Millisecond, Max: pause}, {}})
		if summary.GeneratorOverloaded != expected {
			t.Errorf("after a pause of %s, GeneratorOverloaded is %t", pause, summary.GeneratorOverloaded)
		}
	}
}
