package core

import (
	"slices"
	"time"
)

// A process whose disk is known to be current differs from a paused one only by its lost messages. So its replica may
// continue the stored generation with a bare majority. A later start elsewhere supersedes it, as it does a paused one.

const (
	// resumptionDelay gives the restart protocol precedence, since that also makes the replica catch up before it is ready.
	resumptionDelay = 2 * time.Second
	// generationFormatVersion is the first format in which every start of a replica has a generation.
	generationFormatVersion = 4
)

// mayKeepGeneration reports whether the log has all votes and acknowledgements of the node's latest known generation.
func (g *group) mayKeepGeneration() bool {
	c, generation := g.core, g.log.GetStartedGeneration()
	return c.config.IsDiskCurrent && !c.config.AssumeDiskIntact && c.format.Version >= generationFormatVersion &&
		!g.isDiverged && generation != 0 && generation == g.log.GetGenerations().FindGeneration(c.id)
}

func (r *restart) mayResume() bool {
	g, c := r.group, r.group.core
	if c.now-r.startTime < resumptionDelay || !g.mayKeepGeneration() {
		return false
	}
	voters := g.findLogReplicas().GetVoters()
	silent := slices.DeleteFunc(slices.Clone(voters), func(id uint64) bool { return id == c.id || r.replies[id].GetLast() != nil })
	return 2*len(silent) < len(voters)
}

func (r *restart) resumeReplica() {
	g := r.group
	g.generation = g.log.GetStartedGeneration()
	g.logger.Info("replica resumes with a bare majority, because only the process has restarted")
	g.createReplica()
}
