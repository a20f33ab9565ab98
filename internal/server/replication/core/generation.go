package core

import (
	"go.etcd.io/raft/v3"

	"github.com/galewright/galewright/internal/server/replication/schema"
)

// The restart protocol voids what earlier processes have done under a node's ID, but one of them may still run, with a
// log that lacks what its successor acknowledges. So each start on an unproven disk has a new generation. Its fence stores that
// at a quorum, every Raft message repeats the generations that its sender knows, and messages of an earlier generation are
// ignored. A majority that includes the earlier process also includes a node of that quorum, and so learns of the later one.

// tieBreakerBits of a generation come from the nonce of its process. The higher bits are the term of its fence.
const tieBreakerBits = 16

func getFenceTerm(generation uint64) uint64 { return generation >> tieBreakerBits }

func (c *Core) computeGeneration(fenceTerm uint64) uint64 {
	return fenceTerm<<tieBreakerBits | c.nonce%(1<<tieBreakerBits)
}

// sendMessage queues message for node to, with the group's index and generations.
func (g *group) sendMessage(to uint64, message *schema.GroupMessage) {
	message.Group, message.Generations = g.index, g.log.GetGenerations()
	g.core.outbox.addMessage(to, message)
}

// isRemovedSince reports whether node was removed from the group after the start with generation.
func (g *group) isRemovedSince(node, generation uint64) bool {
	return node != g.core.id && !g.committedReplicas.Includes(node) &&
		getFenceTerm(generation) < g.committedReplicas.GetPosition().GetTerm()
}

func (g *group) storeGeneration(node, generation uint64) {
	updated := &schema.Generations{Nodes: []uint64{node}, Values: []uint64{generation}}
	for id, known := range g.log.GetGenerations().Iterate {
		if id != node && !g.isRemovedSince(id, known) {
			updated.Nodes, updated.Values = append(updated.Nodes, id), append(updated.Values, known)
		}
	}
	g.log.SetGenerations(updated)
}

func (g *group) learnGenerations(generations *schema.Generations) {
	for node, generation := range generations.Iterate {
		if generation <= g.log.GetGenerations().FindGeneration(node) || !g.needsReplica() || g.isRemovedSince(node, generation) {
			continue
		}
		if node == g.core.id && g.generation != 0 && g.generation < generation {
			g.stopSupersededReplica()
		} else if g.replica != nil {
			g.replica.voidResponses(node)
		}
		g.storeGeneration(node, generation)
	}
}

// acceptGeneration reports whether a Raft message of node from is not known to be superseded. Otherwise it tells the sender.
func (g *group) acceptGeneration(from uint64, generations *schema.Generations) bool {
	if generations == nil || generations.FindGeneration(from) >= g.log.GetGenerations().FindGeneration(from) {
		return true
	}
	g.sendMessage(from, &schema.GroupMessage{})
	return false
}

// stopSupersededReplica makes the next tick begin the restart protocol again.
func (g *group) stopSupersededReplica() {
	if g.replica != nil {
		g.logger.Error("another process has started a replica under this node's ID; the replica starts again")
	}
	g.endLeadership(ErrNotLeader, ErrLeadershipLost)
	g.replica, g.restart = nil, nil
	g.log.SetStartedGeneration(0)
}

// voidResponses ends a candidacy or leadership that may have counted a response of an earlier generation of node.
func (r *replica) voidResponses(node uint64) {
	if status := r.raft.BasicStatus(); status.RaftState != raft.StateFollower && r.responseTerms[node] == status.GetTerm() {
		r.raiseTerm(status.GetTerm() + 1)
	}
}
