package dataplane_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// streamModel is the receiver of a TCP connection that loses lossRatio of its segments and repairs each in repairTime.
type streamModel struct {
	*simulation
	lossRatio              float64
	repairTime, releasedAt time.Duration
}

func (m *streamModel) deliverInOrder(deliver func()) {
	if m.releasedAt = max(m.releasedAt+time.Microsecond, m.Now()); m.Random.Float64() < m.lossRatio {
		m.releasedAt = max(m.releasedAt, m.Now()+m.repairTime)
	}
	m.Schedule(m.releasedAt-m.Now(), deliver)
}

// measureStream measures a call over TCP on link, from fault on.
func measureStream(link properties, fault func(*simulation, *uplink)) measurement {
	return func(s *simulation) metrics {
		used := s.newUplink(link)
		used.stream = &streamModel{simulation: s, lossRatio: link.Loss, repairTime: 2*link.Delay + frameInterval}
		injectLoss(0, 0)(s, used)
		sessions := s.startSite(1, used)
		s.RunFor(10 * time.Second)
		fault(s, used)
		return s.measureCalls(sessions, func() { s.RunFor(30 * time.Second) })
	}
}

func BenchmarkStream(b *testing.B) {
	runCases(b, map[string]measurement{
		"cellular":         measureStream(cellularLink, injectNothing),
		"geo":              measureStream(geoLink, injectNothing),
		"cellular-500kbps": measureStream(cellularLink, injectRate(500*kbps)),
		"geo-500kbps":      measureStream(geoLink, injectRate(500*kbps)),
	})
}

func TestRetransmissionsOfAStreamAreNotAQueue(t *testing.T) {
	require.Greater(t, measureStream(geoLink, injectNothing)(newSimulation(t, 1))["kbps"], 700.0)
}
