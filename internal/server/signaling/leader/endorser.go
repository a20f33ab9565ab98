package leader

import (
	"slices"
	"time"

	"github.com/galewright/galewright/internal/platform/wakeup"
	"github.com/galewright/galewright/internal/server/registry"
	"github.com/galewright/galewright/internal/server/replication/core"
	"github.com/galewright/galewright/internal/server/signaling/nodewire"
	"github.com/galewright/galewright/internal/wire"
)

// Each shard records in its log which shard it endorses, and its leader issues leases on that record. The leader of
// the shard with leases from a majority grants admissions. A record changes only after its leases have expired, so
// two shards never have a majority at once. See journal/admission-without-shard-0.md.

const (
	// endorsementFormat is the first registry format that records an endorsement.
	endorsementFormat = 5
	// endorsementLease is counted from the start of a confirmation of the endorsing leader. It outlasts an election, or
	// a confirmation of 2.5 s, and is the time for which admissions stop with their shard.
	endorsementLease = 3500 * time.Millisecond
	// endorsementMargin covers clocks whose rates differ by 1%.
	endorsementMargin = endorsementLease / 100
	// endorsementRenewalInterval separates a shard's confirmations: one for ten heartbeats.
	endorsementRenewalInterval = 500 * time.Millisecond
	// maxConfirmationCount confirmations of a shard may overlap, so that slow ones still renew its lease at that interval.
	maxConfirmationCount = int(endorsementLease / endorsementRenewalInterval)
	// admitterTimeout is the time without an endorsed admission leader after which a node selects another shard.
	// An election between regions is over by then.
	admitterTimeout = 2 * time.Second
	// If that gives none within rotationTimeout although most shards have a leader, the candidate runs but cannot
	// reach the others. The nodes then select another in each rotationInterval of their wall clocks, which outlasts a lease.
	rotationTimeout, rotationInterval = 6 * time.Second, 6 * time.Second
)

// endorser selects the shard that this node sends admission requests to, and that the shards which it leads endorse.
type endorser struct {
	leader *Leader
	shard  core.ShardID
	// heardAt is when the leader of shard last said that it is endorsed, or when shard was taken from a record.
	heardAt time.Time
	// lacksMajorityAt is when most shards last had no leader.
	lacksMajorityAt time.Time
	shards          []shardHistory
	// isUnconfirmed is set from a change of shard until its leader is heard. That one may not have accepted requests yet.
	isUnconfirmed bool
	// isEnabled is set once shard 0 is known to have a record. Until then its leader may grant without endorsements.
	isEnabled bool

	// request is the newest one of shard, or nil. It came from requester at requestedAt.
	request     *nodewire.EndorsementRequest
	requester   core.NodeID
	requestedAt time.Time
}

// shardHistory is what outlives the terms of one shard.
type shardHistory struct {
	// ledAt is when any leader was last known.
	ledAt time.Time
	// leasedUntil is the latest expiry of any lease on the record, including those of other nodes.
	leasedUntil time.Time
	// inheritedUntil is the latest expiry of any lease that another leader of the shard has issued or held.
	inheritedUntil time.Time
	// isReelected means that no other process has led the shard since inheritedUntil was set.
	isReelected bool
}

func (h shardHistory) hasRecentLeader(now time.Time) bool { return now.Sub(h.ledAt) < admitterTimeout }

// shardEndorsement is the state of the leases of one led shard.
type shardEndorsement struct {
	// confirmedAt is the start of the newest confirmation that succeeded, and renewAt that of the next.
	confirmedAt, renewAt time.Time
	// confirmationCount is the number in progress.
	confirmationCount int
	isProposing       bool
	// isChanging suspends the leases while another record is in the log.
	isChanging bool
}

// handleLeadership continues the endorsement of a shard that this node has begun to lead.
func (e *endorser) handleLeadership(led *shard) {
	now := led.config.Clock.Now()
	history := &e.shards[led.id]
	if !history.isReelected {
		history.inheritedUntil = now.Add(endorsementLease)
		history.leasedUntil = history.inheritedUntil
	}
	history.ledAt, history.isReelected = now, false
	recorded, isRecorded := led.registry.GetAdmissionShard()
	isPlausible := e.heardAt.IsZero() || e.shards[recorded].hasRecentLeader(now)
	e.isEnabled = e.isEnabled || isRecorded
	// A node that led no shard has received no requests.
	if isPlausible && len(slices.Collect(e.leader.iterateLedShards)) == 1 && now.Sub(e.heardAt) >= admitterTimeout {
		e.selectShard(core.ShardID(recorded))
		e.heardAt = now
	}
	e.maintainEndorsement(led, now)
}

func (e *endorser) selectShard(id core.ShardID) {
	if id != e.shard {
		e.shard, e.isUnconfirmed, e.request = id, true, nil
		e.leader.updateAdmitter()
		e.leader.resubmitAdmissionEntries()
	}
}

func (e *endorser) handleRequest(from core.NodeID, request *nodewire.EndorsementRequest, now time.Time) {
	if e.isEnabled = true; request.IsEndorsed {
		if e.isUnconfirmed && core.ShardID(request.Shard) == e.shard {
			e.leader.resubmitAdmissionEntries()
		}
		e.selectShard(core.ShardID(request.Shard))
		e.heardAt, e.isUnconfirmed = now, false
	}
	if core.ShardID(request.Shard) == e.shard {
		e.request, e.requester, e.requestedAt = request, from, now
		e.sendLeases(now)
	}
}

// sendLeases answers the newest request, also long after its arrival.
func (e *endorser) sendLeases(now time.Time) {
	if e.request == nil || now.Sub(e.requestedAt) >= admitterTimeout {
		return
	}
	reply := &nodewire.EndorsementReply{Request: e.request}
	for led := range e.leader.iterateLedShards {
		state := &led.endorsement
		expiry := state.confirmedAt.Add(endorsementLease)
		if recorded, _ := led.registry.GetAdmissionShard(); recorded != e.request.Shard || state.isChanging || !expiry.After(now) {
			continue
		}
		e.shards[led.id].leasedUntil = selectLater(e.shards[led.id].leasedUntil, expiry)
		reply.Shards = append(reply.Shards, uint32(led.id))
		reply.DurationsMs = append(reply.DurationsMs, nodewire.ToMilliseconds(expiry.Sub(e.requestedAt)-endorsementMargin))
	}
	if len(reply.Shards) == 0 {
		return
	}
	if tickets := e.leader.config.RelayTickets; tickets != nil {
		reply.RelayShares = tickets.ListShares()
	}
	(&nodewire.LeaderMessage{EndorsementReply: reply}).Send(e.leader.config.Network, e.requester)
}

// selectCandidate returns the shard to try after silence without an admission leader. Nodes that reach each other agree on it.
func (e *endorser) selectCandidate(now time.Time, silence time.Duration) core.ShardID {
	index := 0
	// On saturated nodes every candidate is late, and each change stops admissions for a lease.
	if silence >= rotationTimeout+2*wire.NodeDelayFactor*e.leader.getNodeDelay() {
		index = int(e.leader.config.Clock.GetWallTime().UnixNano() / int64(rotationInterval) % int64(len(e.shards)))
	}
	for !e.shards[index].hasRecentLeader(now) {
		index = (index + 1) % len(e.shards)
	}
	return core.ShardID(index)
}

func (e *endorser) handleTick(now time.Time) {
	for index, replica := range e.leader.replicas {
		if replica.leaderID != 0 {
			e.shards[index].ledAt = now
		}
	}
	if !isMajority(e.shards, func(h shardHistory) bool { return h.ledAt.Equal(now) }) {
		// No candidate could be endorsed, and nodes that return must find the others at the recorded shard.
		e.lacksMajorityAt = now
	} else if silence := e.measureSilence(now); e.isEnabled && silence >= admitterTimeout {
		e.selectShard(e.selectCandidate(now, silence))
	}
	for led := range e.leader.iterateLedShards {
		e.maintainEndorsement(led, now)
	}
}

// measureSilence returns the time without an endorsed admission leader. It omits the three hops of a request, a reply and the next
// request on saturated nodes, where another shard would be as slow, and selecting it would stop admissions for a lease.
func (e *endorser) measureSilence(now time.Time) time.Duration {
	return now.Sub(selectLater(e.heardAt, e.lacksMajorityAt.Add(-admitterTimeout/2))) - 3*e.leader.getNodeDelay()
}

// maintainEndorsement keeps the leadership of led confirmed, and its record equal to e.shard.
func (e *endorser) maintainEndorsement(led *shard, now time.Time) {
	e.updateRecord(led, now)
	state := &led.endorsement
	if e.leader.formatVersion < endorsementFormat || state.confirmationCount == maxConfirmationCount || now.Before(state.renewAt) {
		return
	}
	// All shards confirm at the same times on the wall clock, so that they share their packets.
	state.renewAt = now.Add(wakeup.GetAlignedDelay(led.config.Clock.GetWallTime(), endorsementRenewalInterval))
	state.confirmationCount++
	led.confirmLeadership(func(isConfirmed bool) {
		if state.confirmationCount--; isConfirmed {
			confirmedAt := led.config.Clock.Now()
			wasExpiring := confirmedAt.Sub(state.confirmedAt) >= endorsementLease/2
			if state.confirmedAt = selectLater(state.confirmedAt, now); wasExpiring {
				e.sendLeases(confirmedAt)
			}
		}
	})
}

// updateRecord proposes e.shard as the record of led, once no lease on another is valid.
func (e *endorser) updateRecord(led *shard, now time.Time) {
	state, selected := &led.endorsement, uint32(e.shard)
	recorded, isRecorded := led.registry.GetAdmissionShard()
	mayRecord := e.leader.formatVersion >= endorsementFormat && (e.isEnabled || led.id == nodewire.AdmissionShard)
	isDue := recorded == selected && !isRecorded || recorded != selected && !now.Before(e.shards[led.id].leasedUntil)
	if !mayRecord || !isDue || state.isProposing {
		return
	}
	state.isProposing, state.isChanging = true, recorded != selected
	led.proposeCommand(&registry.Command{SetAdmissionShard: &selected}, func(_ registry.Result, err error) {
		state.isProposing, state.isChanging = false, false
		if err == nil {
			e.isEnabled = true
			e.sendLeases(led.config.Clock.Now())
		}
	})
}
