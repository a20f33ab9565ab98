package route

import (
	"time"

	"github.com/galewright/galewright/internal/wire"
)

const (
	// baseMTU is the IP packet size that every route is assumed to carry.
	baseMTU = 576
	// maxOverhead bounds what a transport may claim of it.
	maxOverhead = 160
	// blackHoleCount is the number of consecutive larger packets whose loss lowers the size to baseMTU.
	blackHoleCount = 8
	// searchStepCount is the number of sizes above the base that a search tries.
	searchStepCount = 5
	// The time between searches doubles from minSearchInterval to maxSearchInterval.
	minSearchInterval = 500 * time.Millisecond
	maxSearchInterval = 30 * time.Second
)

// mtuSearch is the packetization-layer path MTU discovery (RFC 8899) of one route. It starts at the
// full size, which almost every route carries. Any packet that arrives confirms its size.
type mtuSearch struct {
	// size and baseSize are datagram sizes, which exclude overhead.
	size, baseSize, overhead int
	// isBlocked is true while the route loses even packets of baseSize, and carries only those below lostSize.
	isBlocked bool
	// lostCount packets of at least lostSize have been lost since one of that size
	// arrived. arrivedSize is the largest arrival of the current report.
	lostCount, lostSize, arrivedSize int
	// startNumber is the first packet whose fate counts, after the size has fallen.
	startNumber        uint64
	searchAt, interval time.Duration
}

func newMTUSearch(overhead int) mtuSearch {
	return mtuSearch{size: wire.MaxDatagramSize, baseSize: baseMTU - min(overhead, maxOverhead), overhead: overhead}
}

// isLarge reports whether the loss of a datagram of size bytes may be due to its size.
func (m *mtuSearch) isLarge(size int) bool {
	return size > m.baseSize || m.size == m.baseSize && size > m.baseSize/2
}

func (m *mtuSearch) handleArrival(number uint64, packetSize int) {
	size := packetSize - m.overhead
	if !m.isLarge(size) || number < m.startNumber {
		return
	}
	m.size, m.arrivedSize = max(m.size, size), max(m.arrivedSize, size)
	if size >= m.lostSize {
		m.lostCount, m.isBlocked = 0, false
	}
}

// handleLoss follows the arrivals of the same report. A run of losses that includes small packets is an outage.
func (m *mtuSearch) handleLoss(number uint64, packetSize int) {
	if size := packetSize - m.overhead; !m.isLarge(size) {
		m.lostCount -= blackHoleCount
	} else if m.arrivedSize < size && size <= m.size && number >= m.startNumber {
		if m.lostCount <= 0 || size < m.lostSize {
			m.lostSize = size
		}
		m.lostCount = min(m.lostCount+1, 2*blackHoleCount)
	}
}

// detectBlackHole follows the losses of one report, which were all before the number end.
// It reports whether it has found one.
func (m *mtuSearch) detectBlackHole(end uint64) bool {
	m.arrivedSize = 0
	if m.lostCount = max(m.lostCount, 0); m.lostCount < blackHoleCount {
		return false
	}
	previous := *m
	*m = mtuSearch{
		size: m.baseSize, baseSize: m.baseSize, overhead: m.overhead, startNumber: end, isBlocked: m.size == m.baseSize,
		lostSize: m.lostSize,
	}
	if previous.isBlocked {
		m.searchAt, m.interval = previous.searchAt, previous.interval
	}
	return true
}

func (m *mtuSearch) allowsSize(packetSize int) bool { return packetSize-m.overhead <= m.size }

// takeOverMTU assumes that the smaller MTU of r and of the previous leader is that of their uplink.
// If that is wrong, the next search of r undoes it.
func (r *Route) takeOverMTU(previous *Route) {
	m, other := &r.mtu, &previous.mtu
	if m.size < other.size {
		previous.history.markPayloadsLost(Urgent)
	} else if other.size < m.size {
		size := min(max(other.size+other.overhead-m.overhead, m.baseSize), m.size)
		*m = mtuSearch{size: size, baseSize: m.baseSize, overhead: m.overhead, startNumber: r.history.packets.GetEnd()}
	}
}

// takeProbes returns the sizes to try now. They leave together, so a search takes one round trip.
func (m *mtuSearch) takeProbes(now time.Duration) (sizes []int) {
	if m.size == wire.MaxDatagramSize || now < m.searchAt {
		return nil
	}
	m.interval = min(max(2*m.interval, minSearchInterval), maxSearchInterval)
	m.searchAt = now + m.interval
	for size := wire.MaxDatagramSize; size > m.size; size -= (wire.MaxDatagramSize-m.baseSize)/searchStepCount + 1 {
		sizes = append(sizes, size)
	}
	if m.isBlocked {
		sizes = append(sizes, m.baseSize)
	}
	return sizes
}
