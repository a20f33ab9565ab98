package leader

import (
	"slices"
	"time"

	"github.com/galewright/galewright/internal/server/registry"
	"github.com/galewright/galewright/internal/wire"
)

// A shard's sessions, outbox and log must fit one mesh message of 512 MiB, or no new disk could copy
// them. These limits are on the encoded size of its sessions. Large sessions reach theirs first.
const (
	// largeSessionSize is that of a session with about 200 files.
	largeSessionSize = 32 << 10
	// largeOfferLimit refuses the offers of large sessions.
	largeOfferLimit = 48 << 20
	// shardSizeLimit refuses all offers and new sessions.
	shardSizeLimit = 64 << 20
	// growthLimit defers what else can enlarge a large session: saved ranges and long intents.
	growthLimit = 96 << 20
	// smallSessionGrowthLimit does so for all sessions, and refuses the first peer of one that already exists.
	smallSessionGrowthLimit = 104 << 20
	// packedAllowance is the size of ended sessions that counts toward none of these. They do not grow, and a
	// snapshot only copies them.
	packedAllowance = 64 << 20
	// maxTotalSize defers every command of a session but its end, since attempts, freezes and short intents are bounded
	// only for each session. It counts all ended sessions, and leaves 48 MiB beside the outbox and the log.
	maxTotalSize = 384 << 20
	// longIntentSize is above any intent without lists of transfers, so that a user can still mute or leave.
	longIntentSize = 1 << 10

	shardFullRetryAfter = 10 * time.Second
	shardFullMessage    = "the session's registry shard is at its size limit"
)

// setSize records the encoded size of the session's state.
func (s *session) setSize(size int) {
	s.shard.loadedSize += size - s.size
	s.size = size
}

// refusesSession reports whether the session id is new or has had no peer, and the shard has no space for it.
func (s *shard) refusesSession(id string) bool {
	if s.getSize() >= smallSessionGrowthLimit {
		state := s.registry.GetSession(id)
		return state.GetField() == nil && state.GetExpert() == nil
	}
	return s.getSize() >= shardSizeLimit && !s.registry.HasSession(id)
}

func (s *session) refusesOffers() bool {
	return s.shard.getSize() >= shardSizeLimit || s.shard.getSize() >= largeOfferLimit && s.size >= largeSessionSize
}

func (s *session) refusesGrowth(request *wire.Request) bool {
	limit := growthLimit
	if s.size+request.SizeVT() < largeSessionSize {
		limit = smallSessionGrowthLimit
	}
	if s.shard.getSize() < limit {
		return false
	}
	intent, hasRanges := request.GetSetIntent(), func(change *wire.TransferChange) bool { return len(change.Saved) > 0 }
	return intent.SizeVT() >= longIntentSize ||
		slices.ContainsFunc(request.GetChangeTransfers().GetChanges(), hasRanges)
}

// refusesCommand spares the commands that lead to a session's deletion.
func (s *shard) refusesCommand(command *registry.Command) bool {
	if s.defersOwnEvent(command) {
		return true
	}
	if _, packedSize := s.registry.MeasurePackedSessions(); s.loadedSize+packedSize < maxTotalSize || command.SessionId == "" {
		return false
	}
	request := command.Request.GetRequest()
	return command.End == wire.Reason_NO_REASON && !request.GetSetIntent().GetLeft() &&
		s.registry.GetSession(command.SessionId).GetEndReason() == wire.Reason_NO_REASON
}
