package route

import (
	"time"

	"github.com/galewright/galewright/internal/peer/transport"
	"github.com/galewright/galewright/internal/wire"
)

// impairedLossRatio is more loss than a usable link has.
const impairedLossRatio = 0.15

// State classifies a route by what it delivers.
type State string

// Route states.
const (
	// Active has carried payload in the last second.
	Active State = "active"
	// Ready answers probes.
	Ready State = "ready"
	// Impaired answers, but with heavy loss or a long delay.
	Impaired State = "impaired"
	// Silent does not answer.
	Silent State = "silent"
)

// Statistics describes one route.
type Statistics struct {
	Path      wire.PathID
	Route     transport.RouteID
	PathKind  wire.PathKind
	Uplink    string
	Cost      wire.UplinkCost
	Protocol  transport.Protocol
	State     State
	RoundTrip time.Duration
	LossRatio float64
	// MTU is the size of the largest IP packet that is sent.
	MTU      int
	Estimate wire.Bitrate
	// SentBytes and ReceivedBytes include packet headers and elided bytes.
	SentBytes, ReceivedBytes uint64
}

// GetStatistics describes the route as of the last ranking.
func (r *Route) GetStatistics(now time.Duration) Statistics {
	state := Ready
	switch {
	case r.IsSilent():
		state = Silent
	case r.delay > 2*overdueTimeout || r.GetLossRatio() > impairedLossRatio:
		state = Impaired
	case !r.isIdle && now-r.payloadSentAt < time.Second:
		state = Active
	}
	return Statistics{
		Path:          r.Key.Path,
		Route:         r.Key.Route,
		PathKind:      r.path.Kind,
		Uplink:        r.uplink.name,
		Cost:          r.uplink.cost,
		Protocol:      r.info.Protocol,
		State:         state,
		RoundTrip:     r.Estimator.GetRoundTrip() + r.Estimator.GetStandingQueue(),
		LossRatio:     r.GetLossRatio(),
		MTU:           r.mtu.size + r.info.Overhead,
		Estimate:      wire.Bitrate(r.Estimator.GetRate()),
		SentBytes:     r.sentBytes,
		ReceivedBytes: r.receivedBytes,
	}
}
