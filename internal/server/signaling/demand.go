package signaling

import (
	"time"

	"github.com/galewright/galewright/internal/server/signaling/gateway"
	"github.com/galewright/galewright/internal/server/signaling/nodewire"
)

// demandAnnouncement is the latest that the node has sent.
type demandAnnouncement struct {
	demand     uint64
	shardCount int
	sentAt     time.Time
}

// announceSocketDemand runs on the leader's goroutine; see [gateway.Gateway.RecordSocketDemand].
func (n *Node) announceSocketDemand() {
	previous, now := n.announcedDemand, time.Now()
	demand, shardCount := n.leader.GetSocketDemand()
	if demand+previous.demand == 0 || shardCount == previous.shardCount && now.Sub(previous.sentAt) < gateway.DemandInterval {
		return
	}
	n.announcedDemand = demandAnnouncement{demand, shardCount, now}
	for _, member := range n.replication.ListMembers() {
		(&nodewire.GatewayMessage{SocketDemand: &demand}).Send(incarnationNetwork{n}, member.ID)
	}
}
