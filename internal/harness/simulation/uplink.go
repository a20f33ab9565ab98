package simulation

import (
	"fmt"
	"time"

	"github.com/galewright/galewright/internal/wire"
)

// uplinkConfig holds the choices that are fixed for one uplink.
type uplinkConfig struct {
	// delay is the one-way delay to the core network.
	delay time.Duration
	rate  wire.Bitrate
	cost  wire.UplinkCost
}

// uplink is an access link with its NAT. The field peers of a site share theirs.
type uplink struct {
	name     string
	cost     wire.UplinkCost
	up, down *link
	// filtersPackets makes the NAT accept packets only from addresses that it has sent to.
	filtersPackets bool
	// generation rises with each change of the public address.
	generation int
}

// address is a public address of an uplink.
type address struct {
	uplink     *uplink
	generation int
}

func (sim *simulator) newUplinks(configs []uplinkConfig) (uplinks []*uplink) {
	for index, config := range configs {
		uplinks = append(uplinks, &uplink{
			name: fmt.Sprint("uplink-", index+1), cost: config.cost, filtersPackets: true,
			up: newLink(sim, config.delay, config.rate), down: newLink(sim, config.delay, config.rate),
		})
	}
	return uplinks
}

func (u *uplink) getAddress() address { return address{u, u.generation} }

func (u *uplink) getDelay() time.Duration { return u.up.GetProperties().Delay }

// getRelayedAddress returns the address of the allocation of a, which outlasts a change of a.
func (a address) getRelayedAddress() address { return address{a.uplink, -1} }

func (a address) isCurrent() bool { return a.uplink != nil && a.generation == a.uplink.generation }

// byteCounters holds what a peer has sent and received, with headers.
type byteCounters struct {
	sent int64
	// received is indexed by one kind of traffic.
	received [allTraffic]int64
	byUplink map[*uplink]int64
}

// transmitUp passes a packet from the peer to the core network, as [link.transmitPacket] does.
func (p *peer) transmitUp(through *uplink, traffic trafficSet, size int, arrive func()) bool {
	p.counters.sent += int64(size)
	p.counters.byUplink[through] += int64(size)
	return through.up.transmitPacket(traffic, size, arrive)
}

// transmitDown is the reverse of transmitUp.
func (p *peer) transmitDown(through *uplink, traffic trafficSet, size int, arrive func()) bool {
	return through.down.transmitPacket(traffic, size, func() {
		p.counters.received[traffic] += int64(size)
		p.counters.byUplink[through] += int64(size)
		arrive()
	})
}
