package scenario

import (
	"path/filepath"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/wire"
)

// Direction is one direction of a link. It indexes two-element arrays.
type Direction int

// The directions of a link.
const (
	Up   Direction = iota // away from the peer
	Down                  // toward the peer
)

// directionNames holds the spelling of each [Direction] in a scenario file.
var directionNames = [2]string{Up: "up", Down: "down"}

// Path is a bit set of the kinds of remote end that a packet can have.
type Path uint8

// The kinds of remote end.
const (
	PathDirect  Path = 1 << iota // the other peer
	PathRelay                    // a relay
	PathControl                  // any other node
	PathAll     = PathDirect | PathRelay | PathControl
)

// Capacity is the rate limit of one direction: Kbps, or a trace if Trace names one.
type Capacity struct {
	Kbps  float64
	Trace string
}

// Link holds the properties of a link between a peer and the core network.
type Link struct {
	// Capacity is indexed by [Direction].
	Capacity               [2]Capacity
	RTT                    time.Duration
	Jitter                 time.Duration
	Loss                   float64
	LossBurst              float64
	Reorder                float64
	Duplicate              float64
	ExtraDelayMilliseconds Distribution
	QueueBytes             int
	UsesCoDel              bool
	// PolicerKbps is 0 if the direction Up has no policer. A PolicerBurstBytes of 0 is one second of that rate.
	PolicerKbps       float64
	PolicerBurstBytes int
	MTUBytes          int
	// NATTimeout is 0 if the link does not filter incoming packets.
	NATTimeout time.Duration
	// Cost is what the peers behind the link are told of it. No event changes it.
	Cost wire.UplinkCost
}

func (p *parser) readLinks(o *object) {
	p.linkNames = o.keys
	p.scenario.Links = make(map[string]Link, len(o.keys))
	for _, name := range o.keys {
		p.scenario.Links[name] = readLink(o.values[name].readObject())
	}
}

func readLink(o *object) Link {
	link := Link{LossBurst: 1, ExtraDelayMilliseconds: constant(10), QueueBytes: 250_000, MTUBytes: 1500}
	cost := o.getOrDefault("cost", wire.CostUnmetered.String())
	var err error
	if link.Cost, err = wire.ParseUplinkCost(cost.readString()); err != nil {
		cost.failf("%v", err)
	}
	readLinkValues(o).apply(&link)
	for _, name := range directionNames {
		if !o.values[name+"_kbps"].isPresent() && !o.values[name+"_trace"].isPresent() {
			o.failf("missing key %q or %q", name+"_kbps", name+"_trace")
		}
	}
	o.getRequired("rtt_ms")
	o.checkMissingKeys()
	return link
}

func readLinkValues(o *object) override[Link] {
	defer o.checkKeys()
	readBurst := func(v value) float64 { return v.readNumber(1, 1e6) }
	readDelay := func(v value) Distribution { return v.readDistribution(0, maxSeconds*1000) }
	readBytes := func(v value) int { return v.readInteger(0, 2e9) }
	readRate := func(v value) float64 { return v.readNumber(0, maxRate) }
	return slices.Concat(
		readCapacity(o, Up),
		readCapacity(o, Down),
		readProperty(o.getOptional("rtt_ms"), value.readMilliseconds, func(l *Link, x time.Duration) { l.RTT = x }),
		readProperty(o.getOptional("jitter_ms"), value.readMilliseconds, func(l *Link, x time.Duration) { l.Jitter = x }),
		readProperty(o.getOptional("loss"), value.readShare, func(l *Link, x float64) { l.Loss = x }),
		readProperty(o.getOptional("loss_burst"), readBurst, func(l *Link, x float64) { l.LossBurst = x }),
		readProperty(o.getOptional("reorder"), value.readShare, func(l *Link, x float64) { l.Reorder = x }),
		readProperty(o.getOptional("duplicate"), value.readShare, func(l *Link, x float64) { l.Duplicate = x }),
		readProperty(o.getOptional("extra_delay_ms"), readDelay, func(l *Link, x Distribution) {
			l.ExtraDelayMilliseconds = x
		}),
		readProperty(o.getOptional("queue_bytes"), readBytes, func(l *Link, x int) { l.QueueBytes = x }),
		readProperty(o.getOptional("codel"), value.readBool, func(l *Link, x bool) { l.UsesCoDel = x }),
		readProperty(o.getOptional("policer_kbps"), readRate, func(l *Link, x float64) { l.PolicerKbps = x }),
		readProperty(o.getOptional("policer_burst_bytes"), readBytes, func(l *Link, x int) { l.PolicerBurstBytes = x }),
		readProperty(o.getOptional("mtu_bytes"), readBytes, func(l *Link, x int) { l.MTUBytes = x }),
		readProperty(o.getOptional("nat_timeout_s"), value.readSeconds, func(l *Link, x time.Duration) { l.NATTimeout = x }),
	)
}

func readCapacity(o *object, direction Direction) override[Link] {
	name := directionNames[direction]
	rate, trace := o.getOptional(name+"_kbps"), o.getOptional(name+"_trace")
	if !rate.isPresent() && !trace.isPresent() {
		return nil
	}
	if rate.isPresent() && trace.isPresent() {
		trace.failf("conflicts with %s_kbps; a direction has a capacity or a trace", name)
	}
	capacity := Capacity{Kbps: rate.readNumber(0, maxRate), Trace: trace.readString()}
	if trace.isPresent() && !filepath.IsLocal(capacity.Trace) {
		trace.failExpecting("the name of a file in the trace directory")
	}
	return override[Link]{func(link *Link) { link.Capacity[direction] = capacity }}
}
