package dataplane_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/linkmodel"
	"github.com/galewright/galewright/internal/wire"
)

// relayEgress is the queueing discipline of a modelled relay. The real one has a queue for each flow.
type relayEgress interface {
	SendInFlow(flow any, class linkmodel.Class, size int, arrive func())
}

// fifoEgress has one queue for all flows.
type fifoEgress struct{ *linkmodel.Link }

func (e fifoEgress) SendInFlow(_ any, class linkmodel.Class, size int, arrive func()) {
	e.SendInClass(class, size, arrive)
}

func newFIFOEgress(link *linkmodel.Link) relayEgress { return fifoEgress{link} }

// A relay has such a queue if its link is slower than its egress limit.
func TestFullRelayWithOneQueueDropsLittle(t *testing.T) {
	for seed := uint64(1); seed <= 5; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			result := measureFullEgress(newSimulation(t, seed), newFIFOEgress)
			require.GreaterOrEqual(t, result["%fresh"], 95.0)
			require.LessOrEqual(t, result["%dropped"], 1.0, "percent of packets dropped")
		})
	}
}

func TestSessionsThatFillARelayDoNotFreezeItsResidents(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			result := measureRelayedSites(32, 450*kbps, 20*time.Second)(newSimulation(t, seed))
			require.Less(t, result["gap-p90"], wire.MinFreezeDuration.Seconds(), "the longest gap of any resident")
			require.Less(t, result["%dropped"], 0.1)
		})
	}
}
