package leader

import (
	"maps"
	"slices"

	"github.com/galewright/galewright/internal/server/registry"
	"github.com/galewright/galewright/internal/server/relay/control"
)

// The relays' byte counts have no commits of their own. They accompany a session's next command, or else a sweep.

const (
	// usageFormat is the first registry format with Command.RelayTotals and Command.Invitation.
	usageFormat = 5
	// minSweptBytes keeps the probes of standby paths out of most sweeps, which would otherwise name every session.
	minSweptBytes = 1 << 20
	// maxSweptTotalCount keeps a sweep below core.MaxCommandBytes. The other totals wait for the next one.
	maxSweptTotalCount = 1024
)

// relayTotals holds the uncommitted totals of one session's relay paths, by path ID.
type relayTotals map[uint32]uint64

// RecordRelayTotals keeps those of totals that belong to a live session of a led shard.
func (l *Leader) RecordRelayTotals(totals []*control.PathTotal) {
	if !l.config.RecordEvents || l.formatVersion < usageFormat {
		return
	}
	for _, total := range totals {
		led := l.replicas[l.getShardID(total.SessionId)].led
		if led == nil {
			continue
		}
		if target := led.sessions[total.SessionId]; target != nil && !target.state.HasEnded() && total.PathId <= target.state.LastPathId {
			if target.relayTotals == nil {
				target.relayTotals = relayTotals{}
			}
			target.relayTotals[total.PathId] = max(target.relayTotals[total.PathId], total.TotalBytes)
		}
	}
}

// attachRelayTotals moves totals into command. If that is not committed, the relay's next total replaces them.
func (s *shard) attachRelayTotals(command *registry.Command) {
	switch {
	case !s.config.RecordEvents:
	case command.Sweep != nil:
		for _, swept := range s.sessions {
			if len(command.RelayTotals) < maxSweptTotalCount && swept.countUncommittedBytes() >= minSweptBytes {
				swept.moveRelayTotals(command)
			}
		}
	case command.ChangeCall != nil:
		for _, id := range s.registry.GetCall(command.ChangeCall.CallId).ListSessionIDs() {
			s.sessions[id].moveRelayTotals(command)
		}
	default:
		s.sessions[command.SessionId].moveRelayTotals(command)
	}
}

func (s *session) countUncommittedBytes() (byteCount uint64) {
	for pathID, totalBytes := range s.relayTotals {
		byteCount += totalBytes - min(s.state.GetRelayedTotal(pathID), totalBytes)
	}
	return byteCount
}

// moveRelayTotals accepts a nil s.
func (s *session) moveRelayTotals(command *registry.Command) {
	if s == nil || s.relayTotals == nil {
		return
	}
	for _, pathID := range slices.Sorted(maps.Keys(s.relayTotals)) {
		command.RelayTotals = append(command.RelayTotals, &registry.RelayTotal{SessionId: s.state.Id, PathId: pathID, TotalBytes: s.relayTotals[pathID]})
	}
	s.relayTotals = nil
}
