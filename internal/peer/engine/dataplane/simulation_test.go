package dataplane_test

import (
	"testing"
	"time"

	"github.com/galewright/galewright/internal/harness/linkmodel"
	"github.com/galewright/galewright/internal/harness/virtualtime"
	"github.com/galewright/galewright/internal/wire"
)

const (
	kbps wire.Bitrate = 1000
	mbps wire.Bitrate = 1000 * kbps
	ms                = time.Millisecond
	// headerSize is what IP, UDP and the transport add to each packet.
	headerSize = 60
)

// Traffic classes of a link.
const (
	directTraffic linkmodel.Class = 1 << iota
	relayTraffic
)

type properties = linkmodel.Properties

// Typical uplinks of a site, with the expert's link included in the delay.
var (
	cellularLink = properties{
		Rate:       4 * mbps,
		QueueBytes: 500_000,
		Delay:      45 * ms,
		Jitter:     20 * ms,
		Loss:       0.01,
		LossBurst:  2,
	}
	leoLink = properties{
		Rate:       8 * mbps,
		QueueBytes: 500_000,
		Delay:      30 * ms,
		Jitter:     10 * ms,
		Loss:       0.01,
		LossBurst:  2,
	}
	geoLink = properties{Rate: 2 * mbps, QueueBytes: 300_000, Delay: 310 * ms, Jitter: 20 * ms, Loss: 0.005}
)

// buildLink returns a link whose queue holds one round trip, and at least 100 ms.
func buildLink(rate wire.Bitrate, roundTrip time.Duration, lossRatio float64) properties {
	queueSize := int(float64(rate) / 8 * max(roundTrip.Seconds(), 0.1))
	return properties{Rate: rate, QueueBytes: queueSize, Delay: roundTrip / 2, Loss: lossRatio}
}

// simulation runs sessions in virtual time, with seeded randomness.
type simulation struct {
	testing.TB
	*virtualtime.Scheduler
	seed uint64
	// minBitrate and maxBitrate bound the video of the sessions that start from now on.
	minBitrate, maxBitrate wire.Bitrate
	allowsThumbnail        bool
	limitsDeepFades        bool
	// If isRelayed is true, both paths of those sessions cross a relay.
	isRelayed bool
}

func newSimulation(tb testing.TB, seed uint64) *simulation {
	return &simulation{tb, virtualtime.NewScheduler(seed), seed, minVideoBitrate, maxVideoBitrate, false, false, false}
}

func (s *simulation) requireNoError(err error) {
	if err != nil {
		s.Helper()
		s.Fatal(err)
	}
}

// uplink joins a site to the experts. up leads away from the site.
type uplink struct {
	up, down *linkmodel.Link
	// relay, if set, is a further link for the field peer's relayed packets, and returnRelay for the expert's.
	relay, returnRelay relayEgress
	cost               wire.UplinkCost
	// next, if set, follows up on every path.
	next *linkmodel.Link
	// batches, if set, makes each burst of the field peer arrive at once.
	batches *batchModel
	// stream, if set, makes the routes TCP connections.
	stream *streamModel
	// flowQueues, if set, gives each session its own queue in front of up.
	flowQueues *linkmodel.FlowQueues
}

// newUplink returns an uplink whose reverse direction has the same delay and loss, and ample capacity.
func (s *simulation) newUplink(up properties) *uplink {
	down := up
	down.Policer = linkmodel.Policer{}
	down.Trace, down.Rate, down.QueueBytes = nil, max(up.Rate, 15*mbps), 500_000
	return &uplink{up: linkmodel.NewLink(s.Scheduler, up), down: linkmodel.NewLink(s.Scheduler, down)}
}

func (u *uplink) changeBoth(change func(*properties)) {
	u.up.ChangeProperties(change)
	u.down.ChangeProperties(change)
}

func (u *uplink) setBlocked(classes linkmodel.Class) {
	u.changeBoth(func(p *properties) { p.Blocked = classes })
}

func (u *uplink) setRate(rate wire.Bitrate) {
	u.up.ChangeProperties(func(p *properties) { p.Rate = rate })
}

func computeRate(size int, duration time.Duration) float64 {
	return float64(size) * 8 / duration.Seconds()
}
