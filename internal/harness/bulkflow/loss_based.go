package bulkflow

import (
	"math"
	"time"
)

// The constants of RFC 9438 and RFC 9406.
const (
	cubicScale    = 0.4
	cubicDecrease = 0.7
	// CUBIC leaves slow start above minSlowStartWindow once a whole round was delayed by an eighth, within these bounds.
	minSlowStartWindow = 16
	minSlowStartDelay  = 4 * time.Millisecond
	maxSlowStartDelay  = 16 * time.Millisecond
	delayedPacketCount = 8
)

// lossController is Reno or CUBIC.
type lossController struct {
	isCubic                    bool
	window, slowStartThreshold float64
	// CUBIC returns to peakWindow returnTime seconds after decreasedAt, and stays above renoWindow.
	peakWindow, renoWindow, returnTime float64
	decreasedAt, minRoundTrip          time.Duration
	delayedCount                       int
}

func newLossController(isCubic bool) *lossController {
	return &lossController{isCubic: isCubic, window: initialWindow, slowStartThreshold: math.Inf(1), minRoundTrip: time.Hour}
}

func (c *lossController) getLimits() (float64, time.Duration) { return c.window, 0 }

func (c *lossController) handleAcknowledgement(ack acknowledgement) {
	c.minRoundTrip = min(c.minRoundTrip, ack.roundTrip)
	switch {
	case ack.isInRecovery:
	case c.window < c.slowStartThreshold:
		c.window++
		if c.delayedCount++; ack.roundTrip < c.minRoundTrip+min(max(c.minRoundTrip/8, minSlowStartDelay), maxSlowStartDelay) {
			c.delayedCount = 0
		}
		if c.isCubic && c.window > minSlowStartWindow && c.delayedCount >= max(delayedPacketCount, int(c.window/2)) {
			c.slowStartThreshold = c.window
			c.startCurve(ack.now, max(c.peakWindow, c.window))
		}
	case c.isCubic:
		elapsed := (ack.now - c.decreasedAt + c.minRoundTrip).Seconds()
		c.renoWindow += 3 * (1 - cubicDecrease) / (1 + cubicDecrease) / c.window
		offset := elapsed - c.returnTime
		target := max(c.peakWindow+cubicScale*offset*offset*offset, c.renoWindow)
		c.window += min(max((target-c.window)/c.window, 0), 0.5)
	default:
		c.window += 1 / c.window
	}
}

func (c *lossController) handleLoss(now time.Duration, isTimeout bool) {
	decrease, peakWindow := 0.5, c.window
	if c.isCubic {
		decrease = cubicDecrease
	}
	if c.window < c.peakWindow {
		peakWindow *= (1 + cubicDecrease) / 2
	}
	c.window = max(c.window*decrease, 2)
	c.slowStartThreshold = c.window
	c.startCurve(now, peakWindow)
	if isTimeout {
		c.window = 1
	}
}

func (c *lossController) startCurve(now time.Duration, peakWindow float64) {
	c.decreasedAt, c.peakWindow, c.renoWindow = now, peakWindow, c.window
	c.returnTime = math.Cbrt(max(peakWindow-c.window, 0) / cubicScale)
}
