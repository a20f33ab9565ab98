package leader

import (
	"time"

	"github.com/galewright/galewright/internal/server/registry"
	"github.com/galewright/galewright/internal/server/replication/core"
	"github.com/galewright/galewright/internal/wire"
)

// A committed event stays until it is delivered, so a filling outbox holds up the causes of further events. Attempts
// and users' choices never wait. Nor do the ends of sessions and transfers, whose number the shard's size limits bound.
const (
	// largeSessionOutboxLoad defers the offers and freeze reports of the sessions that are over their share.
	largeSessionOutboxLoad = 0.5
	// newSessionOutboxLoad refuses new sessions.
	newSessionOutboxLoad = 0.75
	// maxOutboxLoad defers all offers, freeze records and status events.
	maxOutboxLoad = 1

	deferralRetryAfter = 2 * time.Second
	outboxFullMessage  = "the session's registry shard holds too many undelivered webhook events"
)

// measureOutbox returns no load if the cluster sends no webhooks, since nothing would then lower it.
func (s *shard) measureOutbox(sessionID string) (load float64, isOverShare bool) {
	if !s.config.RecordEvents {
		return 0, false
	}
	return s.registry.MeasureOutbox(sessionID)
}

// findSessionRefusal returns why the shard does not accept the new session id, or "".
func (s *shard) findSessionRefusal(id string) string {
	if s.refusesSession(id) {
		return shardFullMessage
	}
	if load, _ := s.measureOutbox(id); load >= newSessionOutboxLoad && !s.registry.HasSession(id) {
		return outboxFullMessage
	}
	return ""
}

// findDeferralCause returns why request must wait for webhook deliveries or for a sender's return, or "".
func (s *session) findDeferralCause(request *wire.Request) string {
	hasEvents := request.GetRecordFreezes() != nil
	for _, change := range request.GetChangeTransfers().GetChanges() {
		if s.shard.registry.AwaitsSender(s.state, change) {
			return "the file's sender has not returned since the cluster was restored"
		}
		hasEvents = hasEvents || change.Offer != nil
	}
	if !hasEvents || s.state.HasEnded() {
		return ""
	}
	if load, isOverShare := s.shard.measureOutbox(s.state.Id); load >= maxOutboxLoad || load >= largeSessionOutboxLoad && isOverShare {
		return outboxFullMessage
	}
	return ""
}

// defersOwnEvent reports whether command is the leader's record of a status or a freeze, and the outbox is full.
func (s *shard) defersOwnEvent(command *registry.Command) bool {
	if command.SetDegraded == nil && command.FreezeEstimate == nil && command.PictureEvidence == nil {
		return false
	}
	load, _ := s.measureOutbox(command.SessionId)
	return load >= maxOutboxLoad
}

// CopyOutboxes returns the outbox of each led shard.
func (l *Leader) CopyOutboxes() map[core.ShardID]*registry.Outbox {
	outboxes := map[core.ShardID]*registry.Outbox{}
	for led := range l.iterateLedShards {
		outboxes[led.id] = led.registry.CopyOutbox()
	}
	return outboxes
}

// AcknowledgeEvents proposes to delete events from a shard's outbox, if this node leads the shard.
func (l *Leader) AcknowledgeEvents(id core.ShardID, sortedSequences []uint64) {
	if led := l.replicas[id].led; led != nil {
		led.proposeCommand(&registry.Command{AcknowledgedEvents: sortedSequences}, func(registry.Result, error) {})
	}
}
