//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/galewright/galewright/internal/server/relay/packetio"
	"github.com/galewright/galewright/internal/wire/turnwire"
)

const (
	maxLossShare = 0.001
	// overloadRate is above what one core forwards, in packets per second.
	overloadRate = 250_000
	// allocationRate is five times the whole cluster's admission budget, per second.
	allocationRate = 2000
)

// benchmarkCase is one row of the output.
type benchmarkCase struct {
	name      string
	coreCount int
	traffic   traffic
	measure   func(*generator) (float64, error)
}

func listCases() []benchmarkCase {
	var cases []benchmarkCase
	for _, size := range []int{200, 1200} {
		for _, t := range []traffic{
			{name: "bursts", burstLength: 5},
			{name: "paced", burstLength: 1},
			{name: "pairs, bursts", burstLength: 5, pairs: true},
			{name: "pairs, paced", burstLength: 1, pairs: true},
		} {
			t.payloadSize = size
			cases = append(cases, benchmarkCase{fmt.Sprintf("capacity (k packets/s): %s, %d B", t.name, size), 1, t, measureCapacity})
		}
	}
	// Four CPUs cannot saturate four server cores with separate writes.
	segmented := traffic{burstLength: 5, payloadSize: 1200, singleWrite: true}
	cases = append(cases,
		benchmarkCase{"scaling (k packets/s): 1 core", 1, segmented, measureCapacity},
		benchmarkCase{"scaling (k packets/s): 4 cores", 4, segmented, measureCapacity},
		benchmarkCase{"overload (k packets/CPU s): 1 core", 1, segmented, measureOverload},
		benchmarkCase{"overload (k packets/CPU s): 4 cores", 4, segmented, measureOverload})
	paced := traffic{name: "paced", burstLength: 1, payloadSize: 1200}
	for _, t := range []traffic{{name: "bursts", burstLength: 5, payloadSize: 1200}, paced} {
		cases = append(cases,
			benchmarkCase{"overload (k packets/CPU s): " + t.name, 1, t, measureOverload},
			benchmarkCase{"p99 delay at half capacity (µs): " + t.name, 1, t, measureDelayAtHalfCapacity},
			benchmarkCase{"CPU at a fixed rate (µs/packet): " + t.name, 1, t, measureCPUPerPacket})
	}
	return append(cases,
		benchmarkCase{"p99 delay during 2,000 allocations/s (µs)", 1, paced, measureDelayDuringAllocations},
		benchmarkCase{"resident memory (KiB/allocation)", 1, paced, measureMemory})
}

func (c benchmarkCase) measureServer(name string) (float64, error) {
	s := &server{coreCount: c.coreCount}
	defer s.stop()
	if err := s.start(name); err != nil {
		return 0, err
	}
	g := &generator{server: s, traffic: c.traffic}
	defer g.close()
	if err := g.connect(); err != nil {
		return 0, err
	}
	return c.measure(g)
}

// measureCapacity bisects for the highest rate with under 0.1% of packets lost or late, to 3%.
func measureCapacity(g *generator) (float64, error) {
	low := 30_000 * float64(g.server.coreCount)
	high := 40 * low
	isGeneratorLimit := false
	for range 7 {
		rate := math.Sqrt(low * high)
		result, err := g.runTrial(rate)
		if err != nil {
			return 0, err
		}
		if result.getLossShare() < maxLossShare && !result.isBehindSchedule {
			low = rate
		} else {
			high, isGeneratorLimit = rate, result.getLossShare() < maxLossShare
		}
	}
	if isGeneratorLimit {
		log.Printf("the generator could not send %.0f packets/s, so the capacity is a lower bound", high)
	}
	return low / 1000, nil
}

func measureDelayAtHalfCapacity(g *generator) (float64, error) {
	capacity, err := measureCapacity(g)
	if err != nil {
		return 0, err
	}
	result, err := g.runTrial(capacity * 1000 / 2)
	return result.getP99Microseconds(), err
}

func measureCPUPerPacket(g *generator) (float64, error) {
	result, err := g.runTrial(*fixedRate)
	return float64(result.serverCPUTime.Microseconds()) / float64(result.receivedCount), err
}

// measureOverload counts late packets too, so other work on the machine disturbs it
// much less than measureCapacity.
func measureOverload(g *generator) (float64, error) {
	result, err := g.runTrial(overloadRate * float64(g.server.coreCount))
	return float64(result.receivedCount) / 1000 / result.serverCPUTime.Seconds(), err
}

func measureMemory(g *generator) (float64, error) {
	_, err := g.runTrial(*fixedRate)
	residentBytes, residentErr := g.server.getResidentBytes()
	return float64(residentBytes-g.idleResidentBytes) / 1024 / allocationCount, errors.Join(err, residentErr)
}

// measureDelayDuringAllocations forwards at -rate while other clients each get
// a reservation, a challenge, an allocation and a channel.
func measureDelayDuringAllocations(g *generator) (float64, error) {
	packetio.GrowDescriptorTable() // A pause here would turn the even rate into a burst.
	ctx, cancel := context.WithTimeout(context.Background(), *trialDuration+time.Second)
	defer cancel()
	var clients sync.WaitGroup
	var failureCount atomic.Int32
	clients.Go(func() {
		start := time.Now()
		for offset := time.Duration(0); offset < *trialDuration; offset += time.Second / allocationRate {
			time.Sleep(time.Until(start.Add(offset)))
			clients.Go(func() {
				if holdAllocation(ctx, g.server) != nil {
					failureCount.Add(1)
				}
			})
		}
	})
	result, err := g.runTrial(*fixedRate)
	clients.Wait()
	if count := failureCount.Load(); count > 0 {
		log.Printf("%d allocations failed; the clients do not retransmit", count)
	}
	return result.getP99Microseconds(), err
}

// holdAllocation allocates and binds a channel, and keeps the socket until ctx ends.
func holdAllocation(ctx context.Context, s *server) error {
	client, err := s.newClient()
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { client.Conn.Close() })
	relayed, err := client.Allocate()
	if err != nil {
		return err
	}
	return client.BindChannel(turnwire.MinChannel, relayed)
}
