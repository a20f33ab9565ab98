package relay

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/server/relay/packetio"
)

// egressFixture is an egress that carries 1,000 packets per second, and its writer.
type egressFixture struct {
	packetio.Writer
	egress    *egress
	sentCount atomic.Int32
}

type countedFlow struct {
	egressFlow
	usage usage
}

func newEgressFixture() *egressFixture {
	f := &egressFixture{}
	f.egress = newEgress(8_000_000, clock.NewSystem(), func(packetio.Writer, endpoint, []byte) { f.sentCount.Add(1) })
	return f
}

func (*egressFixture) Flush() {}

func (f *egressFixture) sendPackets(flow *countedFlow, count int) {
	for range count {
		f.egress.send(f, egressPacket{flow: &flow.egressFlow, usage: &flow.usage, cost: packetCost{1000, 1}})
	}
}

func TestEgressHoldsItsRateUnderOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newEgressFixture()
		go f.egress.sendQueuedPackets(t.Context(), f)
		var flow countedFlow
		for range 1000 {
			f.sendPackets(&flow, 3)
			time.Sleep(time.Millisecond)
		}
		require.InDelta(t, 1000, f.sentCount.Load(), 4)
		require.InDelta(t, 2000-200, f.egress.droppedCount.Load(), 4)
		time.Sleep(EgressQueueDelay)
		require.InDelta(t, 1000+200, f.sentCount.Load(), 4)
	})
}

func TestStalledEgressQueueDelaysNoOtherFlowAndDropsOverduePackets(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newEgressFixture()
		var queuedFlow, otherFlow countedFlow
		f.sendPackets(&queuedFlow, 10) // Three are within egressBurst.
		time.Sleep(time.Second)
		f.sendPackets(&otherFlow, 1)
		require.EqualValues(t, 4, f.sentCount.Load())

		go f.egress.sendQueuedPackets(t.Context(), f)
		synctest.Wait()
		require.EqualValues(t, 7, f.egress.droppedCount.Load())
		require.Zero(t, queuedFlow.unsentCount.Load())
	})
}

func TestFullEgressGivesEqualSharesAndSparesASlowFlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newEgressFixture()
		go f.egress.sendQueuedPackets(t.Context(), f)
		var slow, fast, faster countedFlow
		for round := range uint64(400) {
			f.sendPackets(&faster, 20)
			f.sendPackets(&fast, 4)
			f.sendPackets(&slow, 1)
			time.Sleep(5 * time.Millisecond)
			require.Equal(t, round+1, slow.usage.packets.Load(), "the slow flow neither waits nor loses")
		}
		require.InDelta(t, 800, fast.usage.packets.Load(), 10)
		require.InDelta(t, 800, faster.usage.packets.Load(), 10)
		time.Sleep(maxQueueTime) // The sender must be idle when the test ends.
	})
}

func TestFlowAboveItsShareAmongManyLosesOnlyTheExcess(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newEgressFixture()
		go f.egress.sendQueuedPackets(t.Context(), f)
		var fast countedFlow
		others := make([]countedFlow, 9)
		for round := range 2000 {
			if round%5 == 0 {
				f.sendPackets(&fast, 1)
			}
			// The other flows use their shares with short queues, so the fast flow's packets expire before any is evicted.
			for index := range others {
				f.sendPackets(&others[index], 2-int(others[index].unsentCount.Load()))
			}
			time.Sleep(time.Millisecond)
		}
		require.InDelta(t, 200, fast.usage.packets.Load(), 10)
		time.Sleep(2 * maxQueueTime) // The sender must be idle when the test ends.
	})
}
