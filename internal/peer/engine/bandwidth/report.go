package bandwidth

import "time"

// Sample is the arrival of one packet.
type Sample struct {
	// SentAt is on the sender's clock, and ArrivedAt on the receiver's.
	SentAt, ArrivedAt time.Duration
	// SkippedSize is that of the packets since the previous sample, which were lost or have no arrival time.
	Size, SkippedSize int
	// UnreportedSize is that of the packets without a sequence number that have left since the previous packet.
	UnreportedSize int
}

// Outcome is the fate of one packet. The packets of a burst have the same SentAt.
type Outcome struct {
	SentAt time.Duration
	Size   int
	IsLost bool
}

// Demand is what the traffic of a route needs.
type Demand struct {
	// MaxQueue is the longest queue that is worth a higher rate.
	MaxQueue time.Duration
	// MinRate is the rate below which the flow yields little, so that faster flows yield instead.
	MinRate float64
	// EssentialRate is the rate below which a call skips frames, or 0 for other traffic.
	EssentialRate float64
}

// Report is what one report adds to the knowledge about a route.
type Report struct {
	// SentAt is on the receiver's clock.
	SentAt time.Duration
	// Samples is in sending order. The Estimator may modify it.
	Samples []Sample
	// IsRoundTrip is true if the report came back on the route that it describes.
	IsRoundTrip bool
	// PrecedesPayload is true if Samples are the probes of a route that was idle.
	// They may have waited behind the packets of another route, so they say nothing about the rate.
	PrecedesPayload bool
	// PacketCount is the number of packets newly known to be received or lost.
	PacketCount, LostCount int
	// InFlightSize counts the packets behind the newest that has arrived. The first of them left at InFlightSince.
	InFlightSize  int
	InFlightSince time.Duration
	// Outcomes holds the packets with payload that have newly left the history, in sending order.
	Outcomes []Outcome
	Demand   Demand
}
