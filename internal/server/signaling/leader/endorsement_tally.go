package leader

import (
	"slices"
	"time"

	"github.com/galewright/galewright/internal/server/replication/core"
	"github.com/galewright/galewright/internal/server/signaling/nodewire"
)

// endorsementRequestInterval separates the requests of an admitter. A change of any shard's leader causes one at once.
const endorsementRequestInterval = 250 * time.Millisecond

// endorsementTally holds the leases with which the shards endorse the shard of one admitter.
type endorsementTally struct {
	shard *shard
	// expiries is indexed by shard, in milliseconds on the node's steady clock.
	expiries      []int64
	nextRequestAt time.Time
}

func newEndorsementTally(led *shard) endorsementTally {
	return endorsementTally{shard: led, expiries: make([]int64, led.config.ShardCount)}
}

// isEndorsed reports whether no other shard's leader can grant at now.
func (t *endorsementTally) isEndorsed(now time.Time) bool {
	if _, isRecorded := t.shard.registry.GetAdmissionShard(); !isRecorded && t.shard.leader.formatVersion < endorsementFormat {
		return t.shard.id == nodewire.AdmissionShard
	}
	nowMs := t.shard.leader.steadyClock.GetMilliseconds(now)
	return isMajority(t.expiries, func(expiryMs int64) bool { return expiryMs > nowMs })
}

// isMajority reports whether most elements of byShard match. Shard 0 breaks a tie.
func isMajority[Element any](byShard []Element, matches func(Element) bool) bool {
	count := 0
	for _, element := range byShard {
		if matches(element) {
			count++
		}
	}
	return 2*count > len(byShard) || 2*count == len(byShard) && matches(byShard[0])
}

// requestIfDue waits for a record in its own shard, since a request tells its recipients that shard 0 has one.
func (t *endorsementTally) requestIfDue(now time.Time) {
	if _, isRecorded := t.shard.registry.GetAdmissionShard(); !isRecorded || now.Before(t.nextRequestAt) {
		return
	}
	t.nextRequestAt = now.Add(endorsementRequestInterval)
	// An admitter that cannot confirm its own leadership grants nothing either.
	isEndorsed := t.isEndorsed(now) && now.Sub(t.shard.endorsement.confirmedAt) < endorsementLease
	message := &nodewire.LeaderMessage{EndorsementRequest: &nodewire.EndorsementRequest{
		Shard: uint32(t.shard.id), Term: t.shard.term, SentAtMs: t.shard.leader.steadyClock.GetMilliseconds(now), IsEndorsed: isEndorsed,
	}}
	var asked []core.NodeID
	for _, replica := range t.shard.leader.replicas {
		if !slices.Contains(asked, replica.leaderID) {
			asked = append(asked, replica.leaderID)
			message.Send(t.shard.config.Network, replica.leaderID)
		}
	}
}

// recordReply ignores the answer to a request of another term, whose time may be from another process.
func (t *endorsementTally) recordReply(reply *nodewire.EndorsementReply) {
	request := reply.Request
	if request.GetShard() != uint32(t.shard.id) || request.GetTerm() != t.shard.term || len(reply.Shards) != len(reply.DurationsMs) {
		return
	}
	for index, id := range reply.Shards {
		if int(id) < len(t.expiries) {
			t.expiries[id] = max(t.expiries[id], request.SentAtMs+int64(reply.DurationsMs[index]))
		}
	}
}
