// Package simulation runs the whole system on one goroutine and virtual time: the
// real engine, data plane, chunk store, gateway, shard leader, admission queue,
// registry, replication and reservation table. Links, sockets, ICE, relays, disks
// and users are models. A seed determines the configuration, the faults and every
// other choice, so a run replays exactly.
package simulation

import (
	"cmp"
	"fmt"
	"io"
	"math/bits"
	"runtime/debug"
	"time"

	"github.com/galewright/galewright/internal/harness/loadtest/analysis"
	"github.com/galewright/galewright/internal/harness/loadtest/check"
	"github.com/galewright/galewright/internal/harness/loadtest/history"
	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
	"github.com/galewright/galewright/internal/harness/virtualtime"
	"github.com/galewright/galewright/internal/server/admission"
)

const (
	// bootstrapTimeout bounds the first election, which takes under a second.
	bootstrapTimeout = 10 * time.Second
	shardCount       = 2
)

// Result is the outcome of one run.
type Result struct {
	// Failures lists the violated invariants and liveness conditions.
	Failures []string
	// Digest is equal for two runs only if they exchanged the same replication
	// packets and drew the same random values.
	Digest uint64
	// Duration is the virtual time that the run took.
	Duration time.Duration
	// Coverage counts the injected faults, and the attempts and transfers by outcome.
	Coverage map[string]int
}

// Run simulates seed. If timeline is not nil, it receives one line per event.
func Run(seed uint64, timeline io.Writer) Result {
	sim := newSimulator(seed, timeline)
	return sim.runScript(sim.drawConfig(), sim.injectRandomFaults)
}

// config holds the choices that are fixed for one run.
type config struct {
	// retention is leader.Policy.Retention.
	retention time.Duration

	nodeCount, relayCount, sfuCount int
	admission                       admission.Config
	snapshotBytes                   int
	sessions                        []sessionConfig
	// lacksStorage starts the SFUs without a bucket.
	lacksStorage bool
	// relayRates defaults to busyRelayRates, and video to smallVideo.
	relayRates relayRates
	video      scenario.Video
	// leavesAtLastByte makes a user who sees a file at 100% likely to leave.
	leavesAtLastByte bool
	// hasRegions puts each relay into a region of its own.
	hasRegions bool
}

// simulator is one run.
type simulator struct {
	*virtualtime.Scheduler
	config   config
	timeline io.Writer
	result   Result

	cluster  *cluster
	relays   []*relay
	sfus     []*sfuMachine
	bucket   *bucket
	sessions []*session
	faults   faultInjector
}

func newSimulator(seed uint64, timeline io.Writer) *simulator {
	return &simulator{
		Scheduler: virtualtime.NewScheduler(seed), timeline: timeline, result: Result{Coverage: map[string]int{}},
	}
}

// drawConfig prefers small clusters and few sessions: they have the same races and cost less.
func (sim *simulator) drawConfig() config {
	drawn := config{
		nodeCount: 3, relayCount: drawElement(sim, 1, 2, 3),
		admission: admission.Config{
			RatePerSecond: drawElement(sim, 0.5, 2, 4, 400, 400), Capacity: drawElement(sim, 1, 100, 100),
		},
		snapshotBytes: drawElement(sim, 1<<10, 1<<20), hasRegions: sim.drawBool(0.5),
	}
	if sim.drawBool(0.1) {
		drawn.nodeCount = drawElement(sim, 5, 6)
	}
	for range drawElement(sim, 1, 1, 2, 3) {
		drawn.sessions = append(drawn.sessions, sim.drawSessionConfig())
	}
	return drawn
}

// runScript starts the cluster and the sessions, calls injectFaults, which must end
// all its faults before it returns, and judges the run.
func (sim *simulator) runScript(config config, injectFaults func()) (result Result) {
	defer func() {
		if cause := recover(); cause != nil {
			sim.reportf("panic: %v\n%s", cause, debug.Stack())
		}
		result = sim.result
	}()
	sim.startCluster(config)
	for index, chosen := range config.sessions {
		fieldUplinks, expertUplinks := sim.newUplinks(chosen.fieldUplinks), sim.newUplinks(chosen.expertUplinks)
		sim.addSession(fmt.Sprint("s", index+1), chosen, fieldUplinks, expertUplinks).startPeers()
	}
	injectFaults()
	sim.logf("run", "all faults have ended")
	sim.checkLiveness()
	sim.checkInvariants()
	sim.result.Digest = sim.Random.Uint64() ^ uint64(sim.cluster.TraceDigest())
	return sim.result
}

func (sim *simulator) startCluster(config config) {
	config.video = cmp.Or(config.video, smallVideo)
	sim.config = config
	sim.logf("run", "%+v", config)
	for index := range config.relayCount {
		sim.relays = append(sim.relays, newRelay(sim, fmt.Sprint("relay-", index+1)))
	}
	sim.cluster = newCluster(sim)
	sim.bucket = &bucket{simulator: sim, objects: map[string][]byte{}}
	for index := range config.sfuCount {
		sim.sfus = append(sim.sfus, &sfuMachine{simulator: sim, id: fmt.Sprint("sfu-", index+1)})
		sim.sfus[index].startProcess()
	}
	if !sim.RunUntil(bootstrapTimeout, sim.cluster.IsReady) {
		sim.reportf("the cluster is not ready after %v", bootstrapTimeout)
	}
}

// checkInvariants passes each session's history to the load test's checker.
func (sim *simulator) checkInvariants() {
	sim.result.Duration = sim.Now()
	run := &history.Run{SessionCount: len(sim.sessions), Duration: sim.Now(), FPS: sim.config.video.FPS}
	sim.cluster.inspectSessions()
	for _, s := range sim.sessions {
		analyzed, err := analysis.Analyze(run, s.finishHistory(0, history.Description{Connections: s.listConnections()}))
		checkError(err)
		for _, violation := range check.FindViolations(analyzed) {
			sim.reportf("%v", violation)
		}
	}
}

func (sim *simulator) logf(subject, format string, arguments ...any) {
	if sim.timeline != nil {
		fmt.Fprintf(sim.timeline, "%9.3f  %-12s %s\n", sim.Now().Seconds(), subject, fmt.Sprintf(format, arguments...))
	}
}

func (sim *simulator) reportf(format string, arguments ...any) {
	sim.logf("FAILURE", format, arguments...)
	sim.result.Failures = append(sim.result.Failures, fmt.Sprintf(format, arguments...))
}

// getWallTime returns the true wall time.
func (sim *simulator) getWallTime() time.Time { return time.Unix(1_800_000_000, 0).Add(sim.Now()) }

func (sim *simulator) drawBool(probability float64) bool {
	return probability > 0 && sim.Random.Float64() < probability
}

// drawLogUniform returns a duration from low to high whose orders of magnitude are equally likely.
func (sim *simulator) drawLogUniform(low, high time.Duration) time.Duration {
	// Integer arithmetic gives the same result on every CPU architecture.
	low <<= sim.Random.IntN(bits.Len64(uint64(high / low)))
	return low + sim.DrawDuration(min(low, high-low))
}

func drawElement[Element any](sim *simulator, elements ...Element) Element {
	return elements[sim.Random.IntN(len(elements))]
}

// checkError panics on an error that no injected fault can cause.
func checkError(err error) {
	if err != nil {
		panic(err)
	}
}
