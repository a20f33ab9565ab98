package simulation

import (
	"cmp"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/server/grayfailure"
	"github.com/galewright/galewright/internal/server/relay/control"
	"github.com/galewright/galewright/internal/server/relay/pool"
	"github.com/galewright/galewright/internal/server/relay/rendezvous"
	"github.com/galewright/galewright/internal/server/relay/reservation"
	"github.com/galewright/galewright/internal/server/replication/core"
	"github.com/galewright/galewright/internal/server/signaling/leader"
)

// relayRates are the rates of every relay path of a run, in bits per second.
type relayRates struct{ start, limit int64 }

var busyRelayRates, idleRelayRates = relayRates{400_000, 2_000_000}, relayRates{1_000_000, 50_000_000}

// relay is a model of a TURN server around the real reservation table and rendezvous. It implements reservation.Owner.
type relay struct {
	simulator   *simulator
	id          string
	incarnation uint64
	// table and rendezvous are nil while the relay is stopped.
	table      *reservation.Table
	rendezvous *rendezvous.Table
	// paths holds the reserved paths by username.
	paths      map[string]*control.Path
	isDraining bool
	// isNearlyFull leaves only the capacity that is kept for stalled sessions, and isFull none.
	isNearlyFull, isFull bool
	// ignoresUrgency places a spare path as the leaders of earlier releases do.
	ignoresUrgency bool
	// dropsPackets makes the relay forward nothing although it reports to the signaling nodes.
	dropsPackets bool
	// loss and delay apply to each packet that the relay forwards.
	loss  float64
	delay time.Duration
	// resumesAt is the end of the newest pause, until which the relay holds packets and sends no report.
	resumesAt time.Duration
	// evidence is shared by all nodes, as the relay's reports make it.
	evidence grayfailure.Evidence
	// disconnectedNodes has one bit for each node ID without a control connection.
	disconnectedNodes uint64
	wallClockOffset   time.Duration
}

func newRelay(sim *simulator, id string) *relay {
	r := &relay{simulator: sim, id: id}
	r.startProcess()
	return r
}

func (r *relay) startProcess() {
	if r.table == nil {
		r.incarnation++
		r.table, r.paths, r.isDraining = reservation.NewTable(r), map[string]*control.Path{}, false
		r.startRendezvous()
	}
}

func (r *relay) stopProcess() { r.table, r.rendezvous, r.paths = nil, nil, nil }

func (r *relay) isConnectedTo(node core.NodeID) bool {
	return r.table != nil && r.disconnectedNodes&(1<<node) == 0 && r.simulator.Now() >= r.resumesAt
}

func (r *relay) forwardsFor(username string) bool { return r.paths[username] != nil && !r.dropsPackets }

func (r *relay) SetPath(path *control.Path) { r.paths[path.Username] = path }
func (r *relay) RemovePath(username string) { delete(r.paths, username) }

// HasTraffic keeps every path beyond its lease, so that expiry cannot hide a leaked reservation.
func (r *relay) HasTraffic(string, time.Duration) bool { return true }

// relayPool is one node's view of the relays. It implements leader.Relays.
type relayPool struct {
	simulator *simulator
	server    *server
}

func (p relayPool) Place(request pool.Request) (pool.Placement, error) {
	hasCapacity := func(r *relay) bool {
		return !r.isFull && (!r.isNearlyFull || !request.Standby || request.IsUrgent && !r.ignoresUrgency)
	}
	for _, avoided := range [][]string{slices.Concat(request.Avoid, request.Retired), request.Avoid} {
		if placement, err := p.placeOnMatch(func(r *relay) bool { return hasCapacity(r) && !slices.Contains(avoided, r.id) }); err == nil {
			return placement, nil
		}
	}
	return p.placeOnMatch(hasCapacity)
}

func (p relayPool) Activate(relayID string) (pool.Placement, error) {
	return p.placeOnMatch(func(r *relay) bool { return r.id == relayID })
}

func (p relayPool) placeOnMatch(matches func(*relay) bool) (pool.Placement, error) {
	candidates := slices.DeleteFunc(slices.Clone(p.simulator.relays), func(r *relay) bool {
		return !r.isConnectedTo(p.server.ID) || r.isDraining || !matches(r)
	})
	if len(candidates) == 0 {
		return pool.Placement{}, pool.ErrNoCapacity
	}
	isDegraded := func(r *relay) bool { return r.evidence.IsDegraded() }
	if working := slices.DeleteFunc(slices.Clone(candidates), isDegraded); len(working) > 0 {
		candidates = working
	}
	chosen, rates := drawElement(p.simulator, candidates...), cmp.Or(p.simulator.config.relayRates, busyRelayRates)
	return pool.Placement{RelayID: chosen.id, Incarnation: chosen.incarnation, StartRate: rates.start,
		RateCap: rates.limit}, nil
}

func (relayPool) ListSTUNURLs([]string) []string { return nil }
func (relayPool) ReportFailure(string)           {}

func (p relayPool) ReportComplaint(relayID string) {
	for _, r := range p.simulator.relays {
		if r.id == relayID {
			p.simulator.logf(r.id, "a session complains")
			r.evidence.AddComplaints(p.server.Now(), 1)
		}
	}
}

func (p relayPool) judgeRelays() {
	var servers []grayfailure.Server
	for _, r := range p.simulator.relays {
		servers = append(servers, grayfailure.Server{Evidence: &r.evidence, UserCount: len(r.paths), Capacity: 1})
	}
	grayfailure.JudgeServers(p.server.Now(), servers)
}

func (p relayPool) ListRelays() []pool.Status {
	p.judgeRelays()
	statuses := make([]pool.Status, len(p.simulator.relays))
	for index, r := range p.simulator.relays {
		statuses[index] = pool.Status{
			RelayID: r.id, Incarnation: r.incarnation, Alive: r.isConnectedTo(p.server.ID), Draining: r.isDraining,
			Degraded: r.evidence.IsDegraded(),
		}
		if p.simulator.config.hasRegions {
			statuses[index].Region = r.id
		}
	}
	return statuses
}

func (p relayPool) AcquireShard(shard core.ShardID, term uint64, reservations []pool.Reservation) leader.Reservations {
	acquired := &shardReservations{relayPool: p, shard: shard, term: term, reservations: reservations}
	acquired.renewLeases()
	return acquired
}

// shardReservations implements leader.Reservations by sending a snapshot after each change.
type shardReservations struct {
	relayPool
	shard        core.ShardID
	term         uint64
	reservations []pool.Reservation
	isForgotten  bool
}

func (s *shardReservations) Reserve(changed pool.Reservation) {
	isReplaced := func(other pool.Reservation) bool { return other.SessionID == changed.SessionID }
	s.reservations = append(slices.DeleteFunc(s.reservations, isReplaced), changed)
	s.sendSnapshots()
}

func (s *shardReservations) Release(sessionID string) {
	s.Reserve(pool.Reservation{SessionID: sessionID})
}

func (s *shardReservations) Forget() { s.isForgotten = true }

func (s *shardReservations) renewLeases() {
	if !s.isForgotten {
		s.sendSnapshots()
		s.server.Schedule(control.RenewalInterval, s.renewLeases)
	}
}

func (s *shardReservations) sendSnapshots() {
	for _, r := range s.simulator.relays {
		if r.isConnectedTo(s.server.ID) {
			r.table.Apply(s.simulator.Now(), s.buildSnapshot(r.id))
			r.rendezvous.RecordLeader(s.simulator.Now())
		}
	}
}

func (s *shardReservations) buildSnapshot(relayID string) *control.ShardUpdate {
	update := &control.ShardUpdate{Shard: uint32(s.shard), Term: s.term, Snapshot: true}
	for _, reserved := range s.reservations {
		encoded := &control.Reservation{SessionId: reserved.SessionID, Epoch: reserved.Epoch, Version: reserved.Version}
		for _, path := range reserved.Paths {
			if path.RelayID == relayID {
				encoded.Paths = append(encoded.Paths, &control.Path{Id: path.ID, Username: path.Username, IceUfrag: path.ICEUfrag})
			}
		}
		update.Reservations = append(update.Reservations, encoded)
	}
	return update
}
