package bandwidth

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// sumExcess returns the excess evidence of a minute of speech and frames, whose packets isLost drops.
func sumExcess(isLost func(exposure int) bool) (sum float64) {
	const interval = 33 * time.Millisecond
	var detector sizeBiasDetector
	for now := interval; now < time.Minute; now += interval {
		sizes := []int{250}
		if now/interval%2 == 0 {
			sizes = []int{1100, 1100, 1100}
		}
		var outcomes []Outcome
		for index, size := range sizes {
			outcomes = append(outcomes, Outcome{SentAt: now, Size: size, IsLost: isLost((index + 1) * size)})
		}
		sum += detector.addOutcomes(now, interval, outcomes)
	}
	return sum
}

func TestSizeBiasSeparatesOverflowFromEqualRandomLoss(t *testing.T) {
	const lossRatio, meanExposure = 0.05, 1700
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 1))
		overflow := sumExcess(func(exposure int) bool { return random.Float64() < lossRatio*float64(exposure)/meanExposure })
		assert.Greater(t, overflow, 10.0, "overflow on seed %d", seed)
		assert.Less(t, sumExcess(func(int) bool { return random.Float64() < lossRatio }), 3.0, "random loss on seed %d", seed)
	}
}
