package bandwidth

import (
	"slices"
	"time"
)

const (
	// deliveryPeriod is the time over which the delivery rate is measured. A
	// jitter of 20 ms then causes an error of at most 8%.
	deliveryPeriod = 250 * time.Millisecond
	// minDeliveryPeriod is the shortest time that gives a rate at the start of a path.
	minDeliveryPeriod = 100 * time.Millisecond
	// maxDeliverySampleCount shortens the period on a path so fast that reports are frequent.
	maxDeliverySampleCount = 32
)

// deliveryMeter measures the rate at which the sent bytes pass the path, on the receiver's clock.
type deliveryMeter struct {
	// samples holds the newest sample of each recent report, oldest first.
	samples []Sample
}

func (m *deliveryMeter) addSample(sample Sample) {
	m.samples = append(m.samples, sample)
	for len(m.samples) > 2 && sample.ArrivedAt-m.samples[1].ArrivedAt >= deliveryPeriod || len(m.samples) > maxDeliverySampleCount {
		m.samples = slices.Delete(m.samples, 0, 1)
	}
}

func (m *deliveryMeter) clearSamples() { m.samples = m.samples[:0] }

func (m *deliveryMeter) isEmpty() bool { return len(m.samples) == 0 }

// getRate returns bits per second, and false if too little has been measured.
func (m *deliveryMeter) getRate() (float64, bool) {
	first, last := m.samples[0], m.samples[len(m.samples)-1]
	period := last.ArrivedAt - first.ArrivedAt
	if period <= 0 || period < minDeliveryPeriod && len(m.samples) < maxDeliverySampleCount {
		return 0, false
	}
	return float64(last.endOffset-first.endOffset) * 8 / period.Seconds(), true
}
