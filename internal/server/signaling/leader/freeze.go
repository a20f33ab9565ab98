package leader

import (
	"time"

	"github.com/galewright/galewright/internal/wire"
)

// prepareFreezeReport completes a peer's request, which reached a gateway at arrivedAt, for its proposal.
func (s *shard) prepareFreezeReport(report *wire.RecordFreezes, arrivedAt time.Time) {
	s.selectFreezeForm(report, arrivedAt)
	for _, freeze := range report.Freezes {
		s.leader.expandRoute(freeze.RouteBefore, freeze.SizeVT())
	}
	for _, observation := range report.Evidence.GetObservations() {
		s.leader.expandRoute(observation.RouteBefore, observation.SizeVT())
	}
}

// expandRoute gives route, which may be nil, its relay's whole ID, if that fits into a message of messageSize bytes.
func (l *Leader) expandRoute(route *wire.FreezeRoute, messageSize int) {
	const maxLengthPrefixGrowth = 2
	id := l.expandRelayID(route.GetRelayId())
	if route != nil && messageSize+len(id)-len(route.RelayId)+maxLengthPrefixGrowth <= wire.MaxFreezeSize {
		route.RelayId = id
	}
}

// expandRelayID reverses wire.AbbreviateRelayID, if this node knows the relay.
func (l *Leader) expandRelayID(abbreviation string) string {
	for id := range l.relays.relays {
		if len(id) > wire.MaxFreezeRelayIDSize && wire.AbbreviateRelayID(id) == abbreviation {
			return id
		}
	}
	return abbreviation
}

// countFreeze adds a new record to the histograms.
func (l *Leader) countFreeze(freeze *wire.Freeze) {
	if freeze.Unfinished {
		l.unfinishedFreezes.AddFreeze(freeze.DurationMs)
	} else {
		l.recoveredFreezes.AddFreeze(freeze.DurationMs)
	}
}
