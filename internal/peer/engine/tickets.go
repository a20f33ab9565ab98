package engine

import (
	"math/rand/v2"
	"time"

	"github.com/galewright/galewright/internal/peer/engine/rendezvous"
	"github.com/galewright/galewright/internal/wire"
)

func newTicketClient(e *Engine, random *rand.Rand) *rendezvous.Client {
	return rendezvous.NewClient(rendezvous.Config{
		Output: e.config.Rendezvous, Role: e.config.Role, Secret: e.config.Instance.RendezvousSecret,
		KeepsStandby: !e.config.Tuning.DisableStandby, Paths: e.paths, Exchange: e.signals, Failures: &e.failures, Random: random,
		GetLateness:  func(path wire.PathID) (time.Duration, bool) { return e.plane.GetLateness(path) },
		PathsChanged: func() { e.plane.SetPaths(e.now, e.paths.ListGranted()) },
	})
}

// HandleRendezvousPacket handles a packet from a link of Config.Rendezvous.
func (e *Engine) HandleRendezvousPacket(now time.Duration, id rendezvous.LinkID, packet []byte) {
	e.now = now
	e.tickets.HandlePacket(now, id, packet)
}

// updateTicketInstances lets only the admitted instances use a ticket.
func updateTicketInstances(e *Engine) {
	grant := e.authority.GetGrant()
	if !e.usesPaths() || !e.authority.IsRemoteAdmitted() {
		grant = nil
	}
	e.tickets.SetInstances(e.now, grant, e.remoteInstance)
}

func advanceTickets(e *Engine) time.Duration {
	updateTicketInstances(e)
	return e.tickets.Advance(&rendezvous.Observation{
		Now: e.now, RoundTrip: e.getRoundTrip(), QueueDelay: e.delivery.QueueDelay,
		ReceivedAt: e.delivery.ReceivedAt, AnsweredAt: e.delivery.AnsweredAt, BestPath: e.delivery.Route.Path,
		IsPeerUnheard: e.plane.IsPeerUnheard(), IsFading: e.delivery.IsFading,
		IsServed: e.channel.IsServed(e.now), SignaledAt: e.signals.GetActivity().LastAt, Grant: e.authority.GetNewest(),
	})
}
