package simulation

import (
	"slices"
	"time"

	"github.com/galewright/galewright/internal/peer/engine/rendezvous"
	"github.com/galewright/galewright/internal/server/relay/control"
	relayrendezvous "github.com/galewright/galewright/internal/server/relay/rendezvous"
	"github.com/galewright/galewright/internal/server/signaling/nodewire"
	"github.com/galewright/galewright/internal/wire"
	"github.com/galewright/galewright/internal/wire/ticket"
)

const (
	// indicationOverhead is what STUN, UDP and IP add to a rendezvous packet.
	indicationOverhead = 80
	revocationTimeout  = 3 * time.Second
)

// startRendezvous gives the relay's new process its table, and sends its reports until it stops.
func (r *relay) startRendezvous() {
	sim, startedAt := r.simulator, r.simulator.Now()
	hello := &control.Hello{RelayId: r.id, TurnUrls: []string{r.id}, TicketSecret: []byte(r.id)}
	if sim.config.hasRegions {
		hello.Region = r.id
	}
	table := relayrendezvous.NewTable(startedAt, relayrendezvous.Config{
		Secret: hello.TicketSecret, Owner: r,
		GetWallTime: func() time.Time { return sim.getWallTime().Add(r.wallClockOffset) },
		OnGrant: func(time.Duration) {
			sim.logf(r.id, "opened a ticket path")
			sim.result.Coverage["ticket path"]++
			sim.cluster.countAdmission()
		},
	})
	r.rendezvous = table
	var sendReports func()
	sendReports = func() {
		if r.rendezvous != table {
			return
		}
		report := &control.Report{
			UptimeUs: (sim.Now() - startedAt).Microseconds(), Draining: r.isDraining, Tickets: table.Advance(sim.Now()),
		}
		table.FillReport(sim.Now(), report)
		for _, s := range sim.cluster.servers {
			if process := s.process; process != nil && r.isConnectedTo(s.ID) {
				s.Execute(func() { r.exchangeReport(process, hello, report) })
			}
		}
		sim.Schedule(control.ReportInterval, sendReports)
	}
	sim.Schedule(0, sendReports)
}

// exchangeReport does what a node's pool and the relay do with one report and its answer.
func (r *relay) exchangeReport(process *nodeProcess, hello *control.Hello, report *control.Report) {
	now := r.simulator.getWallTime()
	if process.tickets.HandleReport(now, hello, report); r.rendezvous == nil {
		return
	}
	r.rendezvous.SetShare(process.tickets.GetShare(now))
	for _, claims := range process.Leader.ListRevokedTickets(report.Tickets) {
		r.rendezvous.Revoke(r.simulator.Now(), claims)
	}
	r.checkRevocation(process)
}

// checkRevocation requires that a ticket path closes within revocationTimeout of contact with a
// leader for which its session has ended, or which has registered a newer instance than one that opened it.
func (r *relay) checkRevocation(process *nodeProcess) {
	sim := r.simulator
	for _, s := range sim.sessions {
		for _, p := range s.paths {
			if p.relay != r || p.instance.peer.session != s || r.paths[p.config.Username] == nil || !wire.PathID(p.config.Id).IsFromTicket() {
				continue
			}
			shard := nodewire.GetShard(s.id, shardCount)
			if leader := sim.cluster.FindLeader(shard); leader == nil || sim.cluster.servers[leader.ID-1].process != process {
				continue
			}
			state := sim.cluster.readSession(s.id)
			if state == nil || !state.HasEnded() && state.GetPeer(p.instance.peer.role).GetGeneration() <= p.generation {
				continue
			}
			if sim.Now()-p.revocationSeenAt > 2*control.ReportInterval {
				p.revokedSince = sim.Now()
			}
			if p.revocationSeenAt = sim.Now(); sim.Now()-p.revokedSince > revocationTimeout {
				sim.reportf("%s still holds path %d of %s, with a revoked ticket", r.id, p.config.Id, p.instance.name)
				p.revokedSince = sim.Now()
			}
		}
	}
}

// AcceptsPath implements the rendezvous's Owner.
func (r *relay) AcceptsPath() bool { return !r.isDraining && !r.isFull }

// IssueTicket implements leader.RelayTickets.
func (p relayPool) IssueTicket(claims *wire.TicketClaims) *wire.RelayTicket {
	return p.server.process.tickets.IssueTicket(p.simulator.getWallTime(), claims)
}

// CountUnlentShares implements leader.RelayTickets.
func (p relayPool) CountUnlentShares() int {
	return p.server.process.tickets.CountUnlentShares(p.simulator.getWallTime())
}

// ListShares implements leader.RelayTickets.
func (p relayPool) ListShares() []*nodewire.RelayShare {
	return p.server.process.tickets.ListShares(p.simulator.getWallTime())
}

// AddShares implements leader.RelayTickets.
func (p relayPool) AddShares(shares []*nodewire.RelayShare) {
	p.server.process.tickets.AddShares(p.simulator.getWallTime(), shares)
}

// rendezvousLink is a model of a connection to a relay's rendezvous over UDP.
type rendezvousLink struct {
	instance *instance
	id       rendezvous.LinkID
	relay    *relay
	// verified has the addresses for which the relay's incarnation has issued a nonce.
	verified map[address]uint64
}

// rendezvousClient is one address of a link, as the relay sees it.
type rendezvousClient struct {
	link    *rendezvousLink
	address address
}

func (i *instance) OpenRendezvous(id rendezvous.LinkID, urls []string) {
	index := slices.IndexFunc(i.simulator.relays, func(r *relay) bool { return r.id == urls[0] })
	i.rendezvousLinks[id] = &rendezvousLink{instance: i, id: id, relay: i.simulator.relays[index], verified: map[address]uint64{}}
	i.logf("opened a rendezvous link to %s", urls[0])
	i.loops.rendezvousLinks.countEvent(i)
}

func (i *instance) CloseRendezvous(id rendezvous.LinkID) { delete(i.rendezvousLinks, id) }

func (i *instance) SendRendezvous(id rendezvous.LinkID, packet []byte) {
	if len(packet) > ticket.MaxPacketSize {
		i.simulator.reportf("%s sent a rendezvous packet of %d bytes, limit %d", i.name, len(packet), ticket.MaxPacketSize)
	}
	i.loops.rendezvousPackets.countEvent(i)
	for _, local := range i.peer.uplinks {
		i.rendezvousLinks[id].sendPacket(local, packet)
	}
}

// sendPacket first obtains a nonce for a new address, which takes a round trip.
func (l *rendezvousLink) sendPacket(local *uplink, packet []byte) {
	r, size := l.relay, indicationOverhead
	if len(l.verified) > 0 {
		size += len(packet)
	}
	l.instance.peer.transmitUp(local, relayTraffic, size, func() {
		switch client := (rendezvousClient{l, local.getAddress()}); {
		case r.rendezvous == nil || r.dropsPackets:
		case l.verified[client.address] == r.incarnation && size > indicationOverhead:
			if request, _ := r.rendezvous.Authenticate(packet); request != nil {
				r.rendezvous.HandleRequest(r.simulator.Now(), client, request)
			}
		default:
			incarnation := r.incarnation
			client.deliver(indicationOverhead, func(time.Duration) {
				l.verified[client.address] = incarnation
				l.sendPacket(local, packet)
			})
		}
	})
}

func (c rendezvousClient) SendPacket(packet []byte) {
	c.deliver(indicationOverhead+len(packet), func(now time.Duration) {
		c.link.instance.engine.HandleRendezvousPacket(now, c.link.id, packet)
	})
}

func (c rendezvousClient) deliver(size int, arrive func(now time.Duration)) {
	i := c.link.instance
	if !c.address.isCurrent() || c.link.relay.dropsPackets {
		return
	}
	i.peer.transmitDown(c.address.uplink, relayTraffic, size, func() {
		if i.rendezvousLinks[c.link.id] != nil && !i.isClockStopped {
			i.handleEvent(arrive)
		}
	})
}
