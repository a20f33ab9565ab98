package transporttest

import (
	"fmt"
	"os"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/galewright/galewright/internal/wire"
)

const (
	// measureVariable is the environment variable that enables RunMeasurements.
	measureVariable = "GALEWRIGHT_MEASURE"
	trialCount      = 20
)

// measurement times a fault until the field peer has the answer to a probe sent after it. The floor is one round trip.
type measurement struct {
	name    string
	options callOptions
	// prepare runs on a connected call, unless isSetup is set. The time starts when it returns.
	prepare func(*call)
	isSetup bool
}

func listMeasurements() []measurement {
	direct := callOptions{kind: wire.PathKind_DIRECT}
	withFault := func(options callOptions, event string) callOptions {
		options.phases = [][]string{{event}}
		return options
	}
	applyFault := func(c *call) { c.enterPhase(1) }
	blockUDP := func(c *call) { c.field.host.SetUDPBlocked(true) }
	return []measurement{
		{"setup_direct", direct, func(*call) {}, true},
		{"setup_relay", relayPath, func(*call) {}, true},
		{"setup_turn_port_only", relayPath, (*call).allowOnlyTURNPort, true},
		{"setup_tls_only", relayPath, func(c *call) { c.removeTCPServer(); blockUDP(c) }, true},
		{"new_address_direct", withFault(direct, "kind: link_readdress"), applyFault, false},
		{"new_address_relay", withFault(relayPath, "kind: link_readdress"), applyFault, false},
		{"expert_address_relay", withFault(relayPath, "kind: link_readdress, side: expert"), applyFault, false},
		{"udp_blocked", relayPath, blockUDP, false},
		{"outage_end", withFault(relayPath, "kind: link_down"), func(c *call) {
			c.enterPhase(1)
			time.Sleep(5*time.Second + time.Duration(c.seed)*173*time.Millisecond)
			c.enterPhase(2)
		}, false},
	}
}

// RunMeasurements prints the timings of a transport at two round trips
// with 1% loss. It is skipped unless GALEWRIGHT_MEASURE is set.
func RunMeasurements(t *testing.T, factory Factory) {
	if os.Getenv(measureVariable) == "" {
		t.Skip(measureVariable + " is not set")
	}
	for _, row := range listMeasurements() {
		for _, roundTripMilliseconds := range []int{60, 600} {
			// The expert's link adds 15 ms.
			row.options.link = fmt.Sprintf("up_kbps: 20000, down_kbps: 20000, rtt_ms: %d, loss: 0.01", roundTripMilliseconds-15)
			t.Run(fmt.Sprintf("%s_rtt%d", row.name, roundTripMilliseconds), func(t *testing.T) { row.runTrials(t, factory) })
		}
	}
}

func (m measurement) runTrials(t *testing.T, factory Factory) {
	durations, allocationCounts := make([]time.Duration, trialCount), make([]uint64, trialCount)
	var running sync.WaitGroup
	for trial := range trialCount {
		running.Go(func() {
			t.Run(strconv.Itoa(trial), func(t *testing.T) {
				durations[trial], allocationCounts[trial] = m.runTrial(t, factory, trial)
			})
		})
	}
	running.Wait()
	slices.Sort(durations)
	fmt.Printf("%s: median %d ms, maximum %d ms, at most %d allocations\n", t.Name(),
		durations[trialCount/2].Milliseconds(), durations[trialCount-1].Milliseconds(), slices.Max(allocationCounts))
}

func (m measurement) runTrial(t *testing.T, factory Factory, seed int) (elapsed time.Duration, allocationCount uint64) {
	// settlingTime lets a needless fallback complete, so that it is counted.
	const settlingTime = 3 * time.Second
	m.options.seed = seed
	c := newCall(t, m.options)
	if m.isSetup {
		m.prepare(c)
		c.openPaths(factory)
	} else {
		c.openPaths(factory)
		c.waitForRoutes()
		time.Sleep(time.Second)
		m.prepare(c)
	}
	startedAt := time.Now()
	c.field.waitForRoute(t)
	elapsed = time.Since(startedAt)
	time.Sleep(settlingTime)
	return elapsed, c.relay.Server.GetStats().AllocationsCreated
}
