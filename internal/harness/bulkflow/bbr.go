package bulkflow

import (
	"math/rand/v2"
	"slices"
	"time"
)

// The constants of BBR version 1.
const (
	startupGain        = 2.885
	windowGain         = 2
	rateRoundCount     = 10
	plateauRoundCount  = 3
	plateauGain        = 1.25
	minWindow          = 4
	roundTripLifetime  = 10 * time.Second
	roundTripProbeTime = 200 * time.Millisecond
	// offloadWindow is what Linux adds to the window for segmentation offload and aggregated acknowledgements.
	offloadWindow = 8
)

var pacingGains = [...]float64{1.25, 0.75, 1, 1, 1, 1, 1, 1}

type bbrState uint8

const (
	bbrStartup bbrState = iota
	bbrDrain
	bbrProbeRate
	bbrProbeRoundTrip
)

type bbrController struct {
	random *rand.Rand
	state  bbrState
	window float64
	// rates holds the highest delivery rate of each recent round, and plateauRate that of the last growth in startup.
	rates                                       [rateRoundCount]float64
	plateauRate                                 float64
	roundIndex, plateauCount, phaseIndex        int
	minRoundTrip, measuredAt, phaseAt, probeEnd time.Duration
	hasPhaseLoss                                bool
}

func newBBRController(random *rand.Rand) *bbrController {
	return &bbrController{random: random, window: initialWindow}
}

func (c *bbrController) getRate() float64 { return slices.Max(c.rates[:]) }

func (c *bbrController) getPipeSize(gain float64) float64 {
	return gain*c.getRate()*c.minRoundTrip.Seconds() + offloadWindow
}

func (c *bbrController) getLimits() (float64, time.Duration) {
	window := c.window
	if c.state == bbrProbeRoundTrip {
		window = minWindow
	}
	if c.minRoundTrip == 0 {
		return window, 0
	}
	gain := [...]float64{startupGain, 1 / startupGain, pacingGains[c.phaseIndex], 1}[c.state]
	rate := gain * c.getRate()
	if c.state == bbrStartup {
		rate = max(rate, startupGain*initialWindow/c.minRoundTrip.Seconds())
	}
	return window, time.Duration(float64(time.Second) / rate)
}

func (c *bbrController) handleLoss(_ time.Duration, isTimeout bool) {
	if c.hasPhaseLoss = true; isTimeout {
		c.window = minWindow
	}
}

func (c *bbrController) handleAcknowledgement(ack acknowledgement) {
	if ack.startsRound {
		c.roundIndex = (c.roundIndex + 1) % rateRoundCount
		c.rates[c.roundIndex] = 0
	}
	c.rates[c.roundIndex] = max(c.rates[c.roundIndex], ack.deliveryRate)
	isExpired := c.minRoundTrip > 0 && ack.now-c.measuredAt > roundTripLifetime
	if isExpired || c.minRoundTrip == 0 || ack.roundTrip < c.minRoundTrip {
		c.minRoundTrip, c.measuredAt = ack.roundTrip, ack.now
	}
	if isExpired && c.state != bbrProbeRoundTrip {
		c.state, c.probeEnd = bbrProbeRoundTrip, 0
	}
	c.advanceState(ack)
	if c.window++; c.state != bbrStartup {
		c.window = min(c.window, c.getPipeSize(windowGain))
	} else {
		c.window = min(c.window, max(c.getPipeSize(startupGain), initialWindow))
	}
}

func (c *bbrController) advanceState(ack acknowledgement) {
	inFlightCount := float64(ack.inFlightCount)
	switch c.state {
	case bbrStartup:
		if c.getRate() >= c.plateauRate*plateauGain {
			c.plateauRate, c.plateauCount = c.getRate(), 0
		} else if ack.startsRound {
			c.plateauCount++
		}
		if c.plateauCount >= plateauRoundCount {
			c.state = bbrDrain
		}
	case bbrDrain:
		if inFlightCount <= c.getPipeSize(1) {
			c.startProbing(ack.now)
		}
	case bbrProbeRate:
		gain, isOver := pacingGains[c.phaseIndex], ack.now-c.phaseAt > c.minRoundTrip
		if gain > 1 && isOver && (c.hasPhaseLoss || inFlightCount >= c.getPipeSize(gain)) ||
			gain == 1 && isOver || gain < 1 && (isOver || inFlightCount <= c.getPipeSize(1)) {
			c.phaseIndex, c.phaseAt, c.hasPhaseLoss = (c.phaseIndex+1)%len(pacingGains), ack.now, false
		}
	case bbrProbeRoundTrip:
		if c.probeEnd == 0 && inFlightCount <= minWindow {
			c.probeEnd = ack.now + max(roundTripProbeTime, ack.roundTrip)
		} else if c.probeEnd > 0 && ack.now > c.probeEnd {
			c.measuredAt = ack.now
			c.startProbing(ack.now)
		}
	}
}

// startProbing starts at any phase but the one that drains.
func (c *bbrController) startProbing(now time.Duration) {
	c.state, c.phaseAt = bbrProbeRate, now
	c.phaseIndex = (2 + c.random.IntN(len(pacingGains)-1)) % len(pacingGains)
}
