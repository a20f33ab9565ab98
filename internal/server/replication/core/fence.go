package core

import "github.com/galewright/galewright/internal/server/replication/schema"

// This file answers the restart protocol of other nodes. A node answers in every
// state, and only with what is durable.

func (g *group) fenceReceived(from uint64, fence *schema.Fence) {
	c := g.core
	if c.writer.isBacklogged() {
		return
	}
	g.learnCommittedReplicas(fence.CommittedReplicas)
	if g.replica != nil {
		g.replica.raiseTerm(fence.Term)
	} else if g.needsReplica() && fence.Term > g.log.GetCurrentTerm() {
		g.log.SetTerm(fence.Term, 0)
	}
	g.updateLog()
	reply := g.describeLog()
	reply.Round = fence.Round
	c.writer.runWhenDurable(g.log, func() { g.sendMessage(from, &schema.GroupMessage{FenceReply: reply}) })
}

func (g *group) describeLog() *schema.FenceReply {
	return &schema.FenceReply{
		Nonce:              g.core.nonce,
		Term:               g.log.GetCurrentTerm(),
		Last:               g.log.GetLastPosition(),
		LogReplicas:        g.findLogReplicas(),
		CommittedReplicas:  g.committedReplicas,
		IsStarted:          g.replica != nil,
		Region:             g.core.config.Region,
		BootstrapDigest:    g.core.bootstrapDigest,
		BootstrapPermitted: g.core.config.Bootstrap,
	}
}

func (g *group) copyRequestReceived(from uint64, request *schema.CopyRequest) {
	c := g.core
	if c.writer.isBacklogged() {
		return
	}
	logCopy := g.log.ExportCopy(request.Commit)
	logCopy.Round = request.Round
	c.writer.runWhenDurable(g.log, func() {
		c.outbox.addBulkMessage(from, &schema.GroupMessage{Group: g.index, LogCopy: logCopy})
	})
}
