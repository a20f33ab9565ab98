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
	// arrivalJitter is added to the period of a backlog, so that jitter does not inflate its rate.
	arrivalJitter = 10 * time.Millisecond
	// maxDeliverySampleCount shortens the period on a path so fast that reports are frequent.
	maxDeliverySampleCount = 32
)

// deliveryMeter measures the rate at which the sent bytes pass the route, on the
// receiver's clock. Randomly lost bytes use the link too, so they are included;
// lossClassifier takes away those lost to congestion.
type deliveryMeter struct {
	// samples holds the newest sample of each recent report, oldest first.
	samples []Sample
	// mostDelayed is the sample with the highest delay since startBacklog.
	mostDelayed Sample
}

func (m *deliveryMeter) getNewest() Sample { return m.samples[len(m.samples)-1] }

func (m *deliveryMeter) startBacklog() { m.mostDelayed = m.getNewest() }

// getBacklogRate returns the rate since the queueing delay was highest.
func (m *deliveryMeter) getBacklogRate() float64 {
	newest := m.getNewest()
	return float64(newest.endOffset-m.mostDelayed.endOffset) * 8 / (newest.ArrivedAt - m.mostDelayed.ArrivedAt + arrivalJitter).Seconds()
}

// addSample returns the new rate in bits per second, and false if too little has been measured.
func (m *deliveryMeter) addSample(sample Sample) (float64, bool) {
	if sample.getDelay() > m.mostDelayed.getDelay() {
		m.mostDelayed = sample
	}
	m.samples = append(m.samples, sample)
	for len(m.samples) > 2 && sample.ArrivedAt-m.samples[1].ArrivedAt >= deliveryPeriod || len(m.samples) > maxDeliverySampleCount {
		m.samples = slices.Delete(m.samples, 0, 1)
	}
	first := m.samples[0]
	period := sample.ArrivedAt - first.ArrivedAt
	if period <= 0 || period < minDeliveryPeriod && len(m.samples) < maxDeliverySampleCount {
		return 0, false
	}
	return float64(sample.endOffset-first.endOffset) * 8 / period.Seconds(), true
}
