package client

import (
	"time"

	"github.com/galewright/galewright/internal/peer/engine/dataplane"
	"github.com/galewright/galewright/internal/peer/native"
)

// Statistics are the current rates and totals of one instance.
type Statistics struct {
	// Width and Height are those of the newest keyframe sent or received, or 0.
	Width, Height int
	// FrameRate counts the frames sent or decoded per second.
	FrameRate float64
	// FrameAge is the age of the expert's picture.
	FrameAge time.Duration
	// Estimate, RoundTrip and LossRatio are those of the best route.
	Estimate  Bitrate
	RoundTrip time.Duration
	LossRatio float64
	// SendGoodput and ReceiveGoodput count unique file bytes over the last two seconds.
	SendGoodput, ReceiveGoodput Bitrate
	// AcknowledgedBytes and ReceivedBytes count unique file bytes since Connect.
	AcknowledgedBytes, ReceivedBytes uint64
	Routes                           []RouteStatistics
}

// RouteStatistics describes one open route, which leads from one uplink to one remote address.
type RouteStatistics struct {
	// Path is a GrantedPath.ID.
	Path     uint32
	PathKind PathKind
	Uplink   string
	Cost     UplinkCost
	Protocol Protocol
	State    RouteState
	// Detail says why the uplink is unusable, if State is RouteUnusable.
	Detail string
	// Estimate is the rate that the route can carry from this peer.
	Estimate  Bitrate
	RoundTrip time.Duration
	// LossRatio is the recent share of sent packets that were lost, from 0 to 1.
	LossRatio float64
	// MTU is the size of the largest IP packet that is sent.
	MTU int
	// SentBytes and ReceivedBytes include all headers.
	SentBytes, ReceivedBytes uint64
}

// RouteState classifies a route by what it delivers.
type RouteState string

// Values of RouteStatistics.State.
const (
	// RouteActive has carried payload in the last second.
	RouteActive = RouteState(dataplane.RouteActive)
	// RouteReady answers probes.
	RouteReady = RouteState(dataplane.RouteReady)
	// RouteImpaired answers, but with heavy loss or a long queue.
	RouteImpaired = RouteState(dataplane.RouteImpaired)
	// RouteSilent does not answer.
	RouteSilent = RouteState(dataplane.RouteSilent)
	// RouteUnusable stands for an uplink on which no route has opened, so that the call cannot move to it.
	// Only Uplink, Cost and Detail are set.
	RouteUnusable RouteState = "unusable"
)

// GetStatistics returns the current rates and totals.
func (s *Session) GetStatistics() Statistics {
	current := s.driver.GetStatistics()
	return Statistics{
		Width: current.Width, Height: current.Height, FrameRate: current.FrameRate, FrameAge: current.FrameAge,
		Estimate: Bitrate(current.Estimate), RoundTrip: current.RoundTrip, LossRatio: current.LossRatio,
		SendGoodput: Bitrate(current.SendGoodput), ReceiveGoodput: Bitrate(current.ReceiveGoodput),
		AcknowledgedBytes: current.AcknowledgedBytes, ReceivedBytes: current.ReceivedBytes,
		Routes: append(convertSlice(current.Routes, exportRouteStatistics),
			convertSlice(s.driver.ListUnusableUplinks(current.Routes), exportUnusableUplink)...),
	}
}

func exportUnusableUplink(uplink native.UnusableUplink) RouteStatistics {
	return RouteStatistics{Uplink: uplink.Name, Cost: UplinkCost(uplink.Cost), State: RouteUnusable, Detail: uplink.Detail}
}

func exportRouteStatistics(route dataplane.RouteStatistics) RouteStatistics {
	return RouteStatistics{
		Path: uint32(route.Path), PathKind: PathKind(route.PathKind), Protocol: Protocol(route.Protocol),
		Uplink: route.Uplink, Cost: UplinkCost(route.Cost), State: RouteState(route.State),
		Estimate: Bitrate(route.Estimate), RoundTrip: route.RoundTrip, LossRatio: route.LossRatio, MTU: route.MTU,
		SentBytes: route.SentBytes, ReceivedBytes: route.ReceivedBytes,
	}
}
