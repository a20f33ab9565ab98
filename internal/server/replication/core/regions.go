package core

import (
	"cmp"
	"time"

	"github.com/galewright/galewright/internal/server/replication/placement"
	"github.com/galewright/galewright/internal/server/replication/schema"
)

// The timeouts of this package assume round trips of a few tens of milliseconds. A node measures
// its round trip to the nodes of other regions, and adds it to those that wait for an answer. The
// timeouts that wait for a periodic message stay, since delay does not change the period.

const (
	// maxRegionRoundTrip caps the measurement.
	maxRegionRoundTrip = 380 * time.Millisecond
	// roundTripRise is the most that one announcement adds to an estimate, so that a stall barely moves it.
	roundTripRise = time.Millisecond
	// commitHistoryLength heartbeats span maxRegionRoundTrip.
	commitHistoryLength = int(maxRegionRoundTrip/heartbeatInterval) + 2
)

// getQuorumTimeout covers a round trip between regions. Raft counts it in heartbeats, the first
// of which may follow an election at once, and one more allows for the followers' work.
func (c *Core) getQuorumTimeout() time.Duration {
	if c.config.Region == "" {
		return quorumTimeout
	}
	return maxRegionRoundTrip.Round(heartbeatInterval) + 2*heartbeatInterval
}

// distance is what a node knows of another node's location.
type distance struct {
	region string
	// roundTrip is 0 within a region.
	roundTrip time.Duration
	// clockOffset turns the local clock into the echo of the peer's newest timestamp.
	clockOffset  time.Duration
	hasTimestamp bool
}

// buildTiming returns nil unless node id is in another region.
func (c *Core) buildTiming(id uint64) *schema.Timing {
	d := &c.getPeer(id).distance
	if d.region == c.config.Region {
		return nil
	}
	timing := &schema.Timing{SentAtUs: c.lastTick.Microseconds()}
	if d.hasTimestamp {
		timing.EchoUs = (c.lastTick + d.clockOffset).Microseconds()
	}
	return timing
}

func (c *Core) updateDistance(d *distance, announcement *schema.Announcement) {
	timing := announcement.Timing
	if d.region = announcement.Region; timing == nil {
		*d = distance{region: d.region}
		return
	}
	d.clockOffset, d.hasTimestamp = time.Duration(timing.SentAtUs)*time.Microsecond-c.lastTick, true
	// The echo may belong to an earlier process of this node, whose clock was another.
	sample := c.lastTick - time.Duration(timing.EchoUs)*time.Microsecond
	if timing.EchoUs == 0 || sample < 0 || sample > peerTimeout+maxRegionRoundTrip {
		return
	}
	if d.roundTrip != 0 {
		sample = min(sample, d.roundTrip+roundTripRise)
	}
	d.roundTrip = min(max(sample, roundTripRise), maxRegionRoundTrip)
}

// getRegionRoundTrip returns the longest round trip to another voter. It is 0 if they are all in this region.
func (r *replica) getRegionRoundTrip() (longest time.Duration) {
	if c := r.group.core; c.config.Region != "" {
		for _, id := range r.replicas.GetVoters() {
			longest = max(longest, c.getPeer(id).distance.roundTrip)
		}
	}
	return longest
}

// getRegionRoundTrips returns nil in a cluster with one region.
func (c *Core) getRegionRoundTrips() (roundTrips map[string]time.Duration) {
	for _, member := range c.topology.Members {
		if p := c.peers[member.Id]; p != nil && p.distance.roundTrip > 0 && p.distance.region != "" {
			if roundTrips == nil {
				roundTrips = map[string]time.Duration{}
			}
			roundTrips[p.distance.region] = min(cmp.Or(roundTrips[p.distance.region], maxRegionRoundTrip), p.distance.roundTrip)
		}
	}
	return roundTrips
}

// mayCampaignFirst reports whether node id has not fallen silent together with the leader,
// as the other nodes of a failed region do.
func (c *Core) mayCampaignFirst(id uint64) bool {
	p := c.getPeer(id)
	return c.isHeard(id) && (p.distance.roundTrip == 0 || c.now-p.lastReceived < leaderLease)
}

// commitHistory holds the commit indexes of the latest heartbeats, newest first.
type commitHistory [commitHistoryLength]uint64

func (h *commitHistory) recordIndex(index uint64) {
	copy(h[1:], h[:])
	h[0] = index
}

// getExpectedMatch returns what node id has acknowledged if it keeps up. The nearest majority
// commits, so a distant follower that keeps up is always a round trip behind.
func (l *leadership) getExpectedMatch(id uint64) uint64 {
	age := int((l.group.core.getPeer(id).distance.roundTrip + heartbeatInterval - 1) / heartbeatInterval)
	if age == 0 || l.earlierCommits[age-1] == 0 {
		return l.previousCommit
	}
	return l.earlierCommits[age-1]
}

// getBatchLimit lets a batch start in each tick of a round trip, so that a command waits for no earlier round.
func (l *leadership) getBatchLimit() int {
	return maxUncommittedBatches + int(l.group.replica.getRegionRoundTrip()/TickInterval)
}

// sharesFailure reports whether the log of reply may have been rolled back together with the local
// one, as when a region returns from a backup. Once its replica has started, it has caught up.
func (c *Core) sharesFailure(reply *schema.FenceReply) bool {
	return c.config.Region != "" && reply.Region == c.config.Region && !reply.IsStarted
}

// hasLocalMajority reports whether the local region holds a majority of voters, so that the others cannot stand in for it.
func (c *Core) hasLocalMajority(voters []uint64) bool {
	localCount := 0
	for _, id := range voters {
		region := cmp.Or(c.getPeer(id).distance.region, c.topology.FindMember(id).GetRegion())
		if id == c.id || region == c.config.Region {
			localCount++
		}
	}
	return 2*localCount > len(voters)
}

// listPlacementNodes returns the members that may hold replicas. Regions count once most of them
// have one, or else the first node to be given a region would get a replica of every shard.
func listPlacementNodes(topology *schema.Topology) (nodes []placement.Node) {
	regionalCount := 0
	for _, member := range topology.Members {
		if member.Region != "" {
			regionalCount++
		}
	}
	for _, member := range topology.Members {
		node := placement.Node{ID: member.Id, Zone: member.Zone}
		if 2*regionalCount > len(topology.Members) {
			node.Region = member.Region
		}
		if !member.Leaving {
			nodes = append(nodes, node)
		}
	}
	return nodes
}
