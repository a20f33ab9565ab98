package trace

import (
	"math"
	"math/rand/v2"
	"time"
)

// fadeStep is the time for which the capacity of a generated trace is constant.
const fadeStep = 100 * time.Millisecond

// Fades models a modem that moves through weak coverage. Both directions fade together: for a while they
// have a small share of their rate, and pause for seconds. They share about half of those pauses.
type Fades struct {
	// UpRate and DownRate are the median capacities between fades, in bit/s.
	UpRate, DownRate float64
	// MeanInterval is the mean time between two fades, and MaxDuration the length of the longest.
	MeanInterval, MaxDuration time.Duration
	// MaxPause is the length of the longest pause.
	MaxPause time.Duration
}

// Generate returns a trace of duration for each direction. No fade starts before firstFadeAt.
func (f Fades) Generate(random *rand.Rand, firstFadeAt, duration time.Duration) (up, down *Trace) {
	stepCount := int(duration / fadeStep)
	shares := [2][]float64{drawRandomWalk(random, stepCount), drawRandomWalk(random, stepCount)}
	drawStepCount := func(low, high time.Duration) int {
		return int(drawLogUniform(random, float64(low), float64(high)) / float64(fadeStep))
	}
	for start := int(firstFadeAt/fadeStep) + random.IntN(50); start < stepCount; {
		end := min(start+drawStepCount(f.MaxDuration/8, f.MaxDuration), stepCount)
		for _, direction := range shares {
			scaleShares(direction[start:end], drawLogUniform(random, 0.02, 0.4))
		}
		for pauseStart := start + random.IntN(10); pauseStart < end; {
			pauseEnd := min(pauseStart+drawStepCount(f.MaxPause/10, f.MaxPause), stepCount)
			// The values 0 and 1 spare the direction of that index.
			sparedIndex := random.IntN(4)
			for index, direction := range shares {
				if index != sparedIndex {
					scaleShares(direction[pauseStart:pauseEnd], 0)
				}
			}
			pauseStart = pauseEnd + drawStepCount(fadeStep, 6*time.Second)
		}
		start = end + int(random.ExpFloat64()*float64(f.MeanInterval/fadeStep))
	}
	return drawOpportunities(random, f.UpRate, shares[0]), drawOpportunities(random, f.DownRate, shares[1])
}

func drawLogUniform(random *rand.Rand, low, high float64) float64 {
	return low * math.Pow(high/low, random.Float64())
}

// drawRandomWalk returns stepCount correlated values whose median is 1.
func drawRandomWalk(random *rand.Rand, stepCount int) []float64 {
	const deviation, correlation = 0.4, 0.95
	shares, level := make([]float64, stepCount), 0.0
	for index := range shares {
		level = level*correlation + random.NormFloat64()*deviation*math.Sqrt(1-correlation*correlation)
		shares[index] = math.Exp(level)
	}
	return shares
}

func scaleShares(shares []float64, factor float64) {
	for index := range shares {
		shares[index] *= factor
	}
}

// drawOpportunities returns a trace whose mean capacity in each fadeStep is that step's share of rate.
func drawOpportunities(random *rand.Rand, rate float64, shares []float64) *Trace {
	const stepMilliseconds = uint32(fadeStep / time.Millisecond)
	generated, credit := &Trace{}, 0.0
	lastMillisecond := uint32(len(shares)) * stepMilliseconds
	for instant := range lastMillisecond {
		credit += rate * shares[instant/stepMilliseconds] / 8 / 1000 / OpportunityBytes * random.ExpFloat64()
		for ; credit >= 1; credit-- {
			generated.milliseconds = append(generated.milliseconds, instant)
		}
	}
	generated.milliseconds = append(generated.milliseconds, lastMillisecond)
	return generated
}
