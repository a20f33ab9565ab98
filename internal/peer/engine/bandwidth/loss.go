package bandwidth

import "time"

const (
	// lossMemoryCount is the number of packets over which a LossCounter forgets, unless memoryTime passes first.
	lossMemoryCount = 400
	// lossPriorCount is the weight, in packets, of what is assumed about a route without measurements.
	lossPriorCount = 40
	// MaxLossRunCount is the most packets that one run of losses counts for, because an outage is no loss ratio.
	MaxLossRunCount = 8
)

// LossCounter averages the share of lost packets. The zero value has counted none.
type LossCounter struct {
	packetCount, lostCount float64
	updatedAt              time.Duration
}

// AddCounts takes packetCount resolved packets, of which lostCount were lost.
func (c *LossCounter) AddCounts(now time.Duration, packetCount, lostCount int) {
	decay := 1 / (1 + float64(packetCount)/lossMemoryCount + divideDurations(now-c.updatedAt, tuned.memoryTime))
	*c = LossCounter{c.packetCount*decay + float64(packetCount), c.lostCount*decay + float64(lostCount), now}
}

// GetRatio returns the share of lost packets. With few recent packets it approaches assumedRatio.
func (c *LossCounter) GetRatio(assumedRatio float64) float64 {
	return (c.lostCount + assumedRatio*lossPriorCount) / (c.packetCount + lossPriorCount)
}
