package core

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/server/replication/raftlog"
	"github.com/galewright/galewright/internal/server/replication/schema"
)

// restart is the protocol that precedes the start of a replica, because its
// disk may be empty or rolled back. It voids the votes and acknowledgements of
// earlier processes with a new term, then copies the best log of a quorum. Until
// it ends, the replica handles no Raft message. journal/restart-protocol.md
// gives the safety argument.
type restart struct {
	group *group
	phase restartPhase
	round *schema.Round
	// maxTerm is at least the highest term found by phasePoll.
	maxTerm uint64
	// replies holds the latest valid reply of each peer in this round.
	replies map[uint64]*schema.FenceReply
	// nonces holds each peer's latest nonce, and priorNonces those from before this round.
	nonces, priorNonces map[uint64]uint64
	// floors holds, by round number, the position that the copy requested in that round must reach. A round
	// that has completed its fence stays valid, so a copy that outlasts its timeout is still installed.
	floors map[uint64]*schema.Position
	// source is the peer of the latest request.
	source uint64
	// discardedLineage is a committed lineage that the best log of the latest quorum lacks, or 0.
	discardedLineage uint64

	startTime, retryTime, copyTimeout time.Duration
}

type restartPhase int

const (
	phasePoll  restartPhase = iota // find maxTerm
	phaseAlign                     // raise a quorum to maxTerm
	phaseFence                     // raise a quorum to maxTerm+1 and find the floor
	phaseCopy                      // fetch a log at or above the floor
)

// blockedLogInterval separates warnings about a restart that lacks a quorum.
const blockedLogInterval = 30 * time.Second

func (g *group) beginRestart() {
	g.restart = &restart{
		group: g, nonces: map[uint64]uint64{}, floors: map[uint64]*schema.Position{}, startTime: g.core.now,
	}
	g.generation = 0
	g.restart.beginRound(phasePoll)
}

func (r *restart) beginRound(phase restartPhase) {
	c := r.group.core
	c.roundCount++
	r.phase, r.round = phase, &schema.Round{Nonce: c.nonce, Number: c.roundCount}
	r.replies, r.priorNonces = map[uint64]*schema.FenceReply{}, maps.Clone(r.nonces)
	r.sendFences()
	r.evaluateReplies()
}

// listRecipients returns all other members, because the local log may not know the current replicas.
// In a forced start the stored topology may be outdated too, so the configured members are included.
func (r *restart) listRecipients() []uint64 {
	g, c := r.group, r.group.core
	recipients := slices.Concat(g.committedReplicas.GetVoters(), g.committedReplicas.GetPreviousVoters())
	for _, member := range c.topology.Members {
		recipients = append(recipients, member.Id)
	}
	if c.config.AssumeDiskIntact {
		for _, member := range c.config.Members {
			recipients = append(recipients, uint64(member.ID))
		}
	}
	slices.Sort(recipients)
	return slices.DeleteFunc(slices.Compact(recipients), func(id uint64) bool { return id == c.id })
}

// listUnanswered omits the nodes that the operator has declared lost.
func (r *restart) listUnanswered() []uint64 {
	return slices.DeleteFunc(r.listRecipients(), func(id uint64) bool {
		return r.replies[id] != nil || slices.Contains(r.group.core.config.LostNodes, NodeID(id))
	})
}

func (r *restart) sendFences() {
	g, c := r.group, r.group.core
	terms := [...]uint64{phasePoll: 0, phaseAlign: r.maxTerm, phaseFence: r.maxTerm + 1}
	fence := &schema.Fence{Round: r.round, Term: terms[r.phase], CommittedReplicas: g.committedReplicas}
	for _, id := range r.listRecipients() {
		g.sendMessage(id, &schema.GroupMessage{Fence: fence})
	}
	r.retryTime = c.now + retryInterval
}

func (r *restart) tick() {
	c := r.group.core
	if (c.now-r.startTime)%blockedLogInterval == 0 {
		r.group.logger.Warn("replica cannot start until more of its peers answer, or until the cluster is bootstrapped",
			"answered", slices.Sorted(maps.Keys(r.replies)), "unanswered", r.listUnanswered(),
			"voters", r.group.committedReplicas.GetVoters())
	}
	switch {
	case r.mayResume():
		r.resumeReplica()
	case r.phase == phaseCopy && c.getPeer(r.source).hasJustExpired(c.now):
		r.beginRound(phaseFence)
	case c.now < r.retryTime:
	case r.phase == phaseCopy, r.phase == phaseFence && !maps.Equal(r.nonces, r.priorNonces):
		r.beginRound(phaseFence)
	default:
		// The round stays open, so that replies delayed by a slow disk still count.
		r.sendFences()
	}
}

func (r *restart) fenceReplyReceived(from uint64, reply *schema.FenceReply) {
	g := r.group
	g.learnCommittedReplicas(reply.CommittedReplicas)
	if g.restart != r || reply.Round.GetNonce() != g.core.nonce {
		return
	}
	r.nonces[from] = reply.Nonce
	// A peer that restarted during the round may have been rolled back after another
	// peer answered from a rolled-back disk, and the floor tolerates only one such reply.
	restartedDuringRound := r.phase == phaseFence && r.priorNonces[from] != reply.Nonce
	if r.phase != phaseCopy && reply.Round.EqualVT(r.round) && !restartedDuringRound {
		r.replies[from] = reply
		r.evaluateReplies()
	}
}

func (r *restart) evaluateReplies() {
	g := r.group
	source, best := g.core.id, g.describeLog()
	maxTerm := best.Term
	for _, id := range slices.Sorted(maps.Keys(r.replies)) {
		reply := r.replies[id]
		maxTerm = max(maxTerm, reply.Term)
		if g.isBetterLog(reply, best) {
			source, best = id, reply
		}
	}
	if !g.needsReplica() || !r.hasQuorum(best.LogReplicas) && !r.mayBootstrap(best.Last) {
		return
	}
	if r.discardedLineage = 0; !g.hasLineage(best.LogReplicas) {
		r.discardedLineage = g.committedReplicas.Lineage
	}
	switch {
	case r.phase == phasePoll:
		r.maxTerm = g.core.skipLostTerms(max(maxTerm, getFenceTerm(g.log.GetGenerations().FindGeneration(g.core.id))))
		g.generation = g.core.computeGeneration(r.maxTerm + 1)
		if g.mayKeepGeneration() {
			// The replica can then still resume if it loses its quorum during the fence.
			g.generation = g.log.GetStartedGeneration()
		}
		r.beginRound(phaseAlign)
	case r.phase == phaseAlign:
		g.storeGeneration(g.core.id, g.generation)
		r.beginRound(phaseFence)
	case best.Last == nil:
		g.core.raiseToCommonFormat()
		r.installCopy(newGenesis(g.getPlacement()), nil)
	case source == g.core.id:
		r.startReplica()
	default:
		r.requestCopy(source, best.Last)
	}
}

// hasQuorum reports whether the replies intersect every majority that a leader
// can use if replicas is the last configuration in the best log.
func (r *restart) hasQuorum(replicas *schema.ReplicaSet) bool {
	g := r.group
	// A previous voter is a witness until the entry that omits it is committed, so it needs a log for as long.
	isNeeded := replicas.Includes(g.core.id) || slices.Contains(g.committedReplicas.GetPreviousVoters(), g.core.id)
	if replicas == nil || g.log.IsEmpty() && !isNeeded {
		return false
	}
	if !g.hasLineage(replicas) {
		// If every member has answered, no log of the committed lineage survives.
		return g.core.config.AssumeDiskIntact && len(r.listUnanswered()) == 0
	}
	if replicas.Precedes(g.committedReplicas) {
		return false
	}
	// Until replicas is committed, a candidate that lacks it may win with the voters that the committed one replaced.
	return r.intersectsMajorities(replicas.Voters) && r.intersectsPreviousMajorities(replicas.PreviousVoters, replicas.Voters) &&
		(g.core.config.AssumeDiskIntact || r.intersectsPreviousMajorities(g.committedReplicas.GetPreviousVoters(), replicas.Voters))
}

// intersectsPreviousMajorities also counts witnesses of the local region, once every voter of both sets has answered
// and the region holds a majority of current. No later answer can add a log then, and no rule survives that region's rollback.
func (r *restart) intersectsPreviousMajorities(previous, current []uint64) bool {
	c := r.group.core
	isUnanswered := func(id uint64) bool { return id != c.id && r.replies[id] == nil }
	return r.intersectsMajorities(previous) ||
		c.hasLocalMajority(current) && !slices.ContainsFunc(slices.Concat(previous, current), isUnanswered) && r.hasWitnesses(previous, true)
}

func (r *restart) intersectsMajorities(voters []uint64) bool {
	return r.hasWitnesses(voters, r.group.core.hasLocalMajority(voters))
}

// hasWitnesses reports whether every majority of voters contains a log
// that is intact and has been seen, given that at most one is rolled back. A peer
// without a log is known to have forgotten everything, and does not count.
func (r *restart) hasWitnesses(voters []uint64, trustsLocalRegion bool) bool {
	c := r.group.core
	anyLogCount, logCount, startedCount := 0, 0, 0
	for _, id := range voters {
		reply := r.replies[id]
		if reply.GetLast() != nil || id == c.id && !r.group.log.IsEmpty() {
			anyLogCount++
		}
		if !c.config.AssumeDiskIntact && !r.group.hasLineage(reply.GetLogReplicas()) {
			continue // A forced start may have replaced this disk, and any number of others.
		}
		if reply.GetLast() != nil && (trustsLocalRegion || !c.sharesFailure(reply)) {
			logCount++
		}
		if reply.GetIsStarted() {
			startedCount++
		}
	}
	switch intersectingCount := len(voters) - len(voters)/2; {
	case c.config.AssumeDiskIntact:
		// A node that has not answered may hold the only copy of a commit, however many empty ones have.
		return len(r.listUnanswered()) == 0 || len(voters) == 0 ||
			anyLogCount >= intersectingCount && (startedCount > 0 || c.now-r.startTime >= bareMajorityDelay)
	case slices.Contains(voters, c.id):
		return logCount >= min(intersectingCount, len(voters)-1)
	default:
		// The local log is in no majority, so it cannot compensate for a rolled-back peer.
		return startedCount >= intersectingCount || logCount > intersectingCount
	}
}

// mayBootstrap reports whether all members confirm that the group never had a
// leader, agree on the initial placement, and at least one permits a bootstrap.
func (r *restart) mayBootstrap(best *schema.Position) bool {
	c := r.group.core
	if best.GetIndex() > genesisIndex || r.group.committedReplicas != nil || c.bootstrapDigest == nil {
		return false
	}
	permitted := c.config.Bootstrap
	for _, member := range c.topology.Members {
		reply := r.replies[member.Id]
		if member.Id != c.id && !bytes.Equal(reply.GetBootstrapDigest(), c.bootstrapDigest) {
			return false
		}
		permitted = permitted || reply.GetBootstrapPermitted()
	}
	return permitted
}

// newGenesis returns the log with which every replica of a new group starts.
func newGenesis(voters []uint64) *schema.LogCopy {
	position := &schema.Position{Term: genesisIndex, Index: genesisIndex}
	snapshot := &schema.Snapshot{Position: position, Replicas: &schema.ReplicaSet{Position: position, Voters: voters}}
	return &schema.LogCopy{Base: position, Snapshot: schema.Encode(snapshot)}
}

func (r *restart) requestCopy(source uint64, floor *schema.Position) {
	g, c := r.group, r.group.core
	r.phase, r.source, r.floors[r.round.Number] = phaseCopy, source, floor
	r.copyTimeout = doubleBulkTimeout(r.copyTimeout)
	r.retryTime = c.now + r.copyTimeout
	request := &schema.CopyRequest{Round: r.round, Commit: g.log.GetCommitIndex()}
	if g.isDiverged {
		request.Commit = 0
	}
	c.outbox.addMessage(source, &schema.GroupMessage{Group: g.index, CopyRequest: request})
}

func doubleBulkTimeout(previous time.Duration) time.Duration {
	return min(max(2*previous, minBulkTimeout), maxBulkTimeout)
}

func (r *restart) logCopyReceived(logCopy *schema.LogCopy) {
	if floor := r.floors[logCopy.Round.GetNumber()]; floor != nil && logCopy.Round.Nonce == r.round.Nonce {
		r.installCopy(logCopy, floor)
	}
}

func (r *restart) installCopy(logCopy *schema.LogCopy, floor *schema.Position) {
	g, install := r.group, r.group.log.InstallCopy
	if g.isDiverged {
		install = g.log.OverwriteWithCopy
	}
	switch err := install(logCopy, floor); {
	case err == nil:
		r.startReplica()
	case errors.Is(err, raftlog.ErrDiverged):
		g.stopDivergedReplica(r.source)
	default:
		g.logger.Warn("log copy rejected", "source", r.source, "error", err)
		r.retryTime = g.core.now + retryInterval
	}
}

// startReplica ends the protocol. Its changes and the copy go into one atomic
// write, and Raft's votes and acknowledgements wait for that write.
func (r *restart) startReplica() {
	g := r.group
	g.core.upgradeDisk()
	if g.log.GetCurrentTerm() <= r.maxTerm+1 {
		// An earlier process may have voted in this term, so the vote is spent.
		g.log.SetTerm(r.maxTerm+1, g.core.id)
	}
	g.logger.Debug("replica started", "term", g.log.GetCurrentTerm(), "duration", g.core.now-r.startTime)
	g.log.SetStartedGeneration(g.generation)
	if g.core.config.AssumeDiskIntact {
		g.beginLineage(r.maxTerm+1, r.discardedLineage)
	}
	g.createReplica()
}

func (g *group) createReplica() {
	replica, err := newReplica(g)
	g.restart, g.replica, g.isDiverged = nil, replica, false
	g.core.recordFailure(err)
}
