package core

import (
	"maps"
	"slices"

	"github.com/galewright/galewright/internal/server/replication/schema"
)

// A reboot loses the host's proof that the disk is current. So a node that stops gracefully first ends its replicas, then
// gets a token from each running voter, and stores those last. An issuer keeps its token in memory, for the first
// process that sends it a fence. Every start that follows needs an answer from at least one issuer. If all
// confirm their tokens, no other process has started since, so the disk is current and a bare majority is enough.

// stopTokenFormatVersion is the first format in which every node issues tokens and respects those on its disk.
const stopTokenFormatVersion = 4

// issuedToken is an issuer's record of a [schema.StopToken].
type issuedToken struct {
	*schema.StopToken
	// redeemerNonce is that of the process which has presented it, or 0.
	redeemerNonce uint64
}

// Stop ends all replicas for good, and should follow [Core.Drain]. It must be polled, and reports whether the disk has the tokens.
func (c *Core) Stop() (isDone bool) {
	if !c.isStopping() {
		c.stopDeadline = c.now + peerTimeout
		for _, g := range c.groups {
			g.beginStop()
		}
	}
	return !slices.ContainsFunc(c.groups, func(g *group) bool {
		return g.stopReplies != nil || g.log.GetOffset() > c.writer.syncedOffset
	})
}

func (c *Core) isStopping() bool { return c.stopDeadline != 0 }

func (g *group) beginStop() {
	c, wasStarted := g.core, g.replica != nil
	g.endLeadership(ErrNotLeader, ErrLeadershipLost)
	g.replica, g.restart = nil, nil
	if wasStarted && c.format.Version >= stopTokenFormatVersion && slices.Contains(g.findLogReplicas().Voters, c.id) {
		g.stopReplies = map[uint64]*schema.StopToken{}
		g.requestStopTokens()
	}
}

func (g *group) listAwaitedIssuers() []uint64 {
	return slices.DeleteFunc(slices.Clone(g.findLogReplicas().GetVoters()), func(id uint64) bool {
		return id == g.core.id || g.stopReplies[id] != nil || !g.core.isHeard(id)
	})
}

func (g *group) requestStopTokens() {
	for _, id := range g.listAwaitedIssuers() {
		g.sendMessage(id, &schema.GroupMessage{StoppingNonce: g.core.nonce})
	}
}

// advanceStop stores the tokens once they are complete, if their issuers and this node are a majority.
func (g *group) advanceStop() {
	c := g.core
	if g.stopReplies == nil {
		return
	}
	if c.now < c.stopDeadline && len(g.listAwaitedIssuers()) > 0 {
		if c.now%retryInterval == 0 {
			g.requestStopTokens()
		}
		return
	}
	var tokens []*schema.StopToken
	for _, id := range slices.Sorted(maps.Keys(g.stopReplies)) {
		if token := g.stopReplies[id]; token.Value != 0 {
			tokens = append(tokens, token)
		}
	}
	if g.stopReplies = nil; !g.log.IsEmpty() && 2*(len(tokens)+1) > len(g.findLogReplicas().Voters) {
		g.log.SetStopTokens(tokens)
	}
}

// receiveWhileStopping ignores whatever would change the log, since the tokens must be its last write.
func (g *group) receiveWhileStopping(from uint64, message *schema.GroupMessage) {
	if message.StoppingNonce != 0 {
		g.stopRequestReceived(from, message)
	} else if g.stopReplies != nil && message.StopToken.GetStoppingNonce() == g.core.nonce {
		g.stopReplies[from] = message.StopToken
	}
}

// stopRequestReceived refuses a superseded process, whose disk is not the node's current one.
func (g *group) stopRequestReceived(from uint64, request *schema.GroupMessage) {
	token := &schema.StopToken{Issuer: g.core.id, StoppingNonce: request.StoppingNonce}
	if r := g.replica; r != nil && g.acceptGeneration(from, request.Generations) {
		if issued := r.issuedTokens[from]; issued == nil || issued.StoppingNonce != request.StoppingNonce {
			token.Value = g.core.random.Uint64() | 1
			r.issuedTokens[from] = &issuedToken{StopToken: token}
		}
		token = r.issuedTokens[from].StopToken
	}
	g.sendMessage(from, &schema.GroupMessage{StopToken: token})
}

// redeemStopToken reports whether fence has a valid token of node from. The fence of any other process revokes the token.
func (r *replica) redeemStopToken(from uint64, fence *schema.Fence) bool {
	issued, nonce := r.issuedTokens[from], fence.Round.GetNonce()
	if issued == nil || fence.Round == nil || nonce == issued.StoppingNonce {
		return false
	}
	if fence.StopToken != issued.Value || issued.redeemerNonce != 0 && issued.redeemerNonce != nonce {
		delete(r.issuedTokens, from)
		return false
	}
	issued.redeemerNonce = nonce
	return true
}

// findStopToken returns the value of the stored token of issuer, or 0.
func (g *group) findStopToken(issuer uint64) uint64 {
	for _, token := range g.log.GetStopTokens() {
		if token.Issuer == issuer {
			return token.Value
		}
	}
	return 0
}

// hasConfirmedStop reports whether all issuers confirm their tokens. replicas, the configuration of the best
// log, must be that of the stop, because a process could have started in another without any issuer.
func (r *restart) hasConfirmedStop(replicas *schema.ReplicaSet) bool {
	g := r.group
	tokens := g.log.GetStopTokens()
	isUnconfirmed := func(token *schema.StopToken) bool { return !r.replies[token.Issuer].GetConfirmsStopToken() }
	return len(tokens) > 0 && !slices.ContainsFunc(tokens, isUnconfirmed) &&
		replicas.Position.Compare(g.findLogReplicas().Position) == 0 && len(replicas.PreviousVoters) == 0
}

// hasRevokedStopTokens reports whether an issuer has answered, if there is one. No copy of the
// disk can use the tokens then, and the answer had the generation of any copy that did.
func (r *restart) hasRevokedStopTokens() bool {
	tokens := r.group.log.GetStopTokens()
	return len(tokens) == 0 || slices.ContainsFunc(tokens, func(token *schema.StopToken) bool { return r.replies[token.Issuer].GetLast() != nil })
}
