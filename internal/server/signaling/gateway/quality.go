package gateway

import (
	"maps"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/server/grayfailure"
	"github.com/galewright/galewright/internal/server/mesh"
	"github.com/galewright/galewright/internal/server/signaling/nodewire"
	"github.com/galewright/galewright/internal/wire"
)

// A late report that says "healthy" shows that the peer's link works and its socket does not. The nodes
// exchange how many of their sockets had one, and a node that stands out sends its peers to the others.

const (
	// qualityInterval separates a node's announcements, and qualityTimeout voids one.
	qualityInterval, qualityTimeout = time.Second, 3 * time.Second
	// A report is late if it has waited for a TCP retransmission, or has taken longer than any satellite link does.
	maxTransitIncrease, maxTransitTime = 200 * time.Millisecond, 1200 * time.Millisecond
	// minLateShare exceeds the half of the sockets that belongs to field peers, whose own links lose segments too.
	minLateShare = 0.6
	// A degraded node moves a share of 1/moveDivisor of its sockets a second, and keeps canaryCount. Their reports show its recovery.
	moveDivisor, canaryCount = 8, 8
	// minMovedSocketAge spares a peer that has just come back, perhaps because it reaches no other node.
	minMovedSocketAge = 10 * time.Second
)

// reportTransit is the history of the reports of one socket.
type reportTransit struct {
	minTime    time.Duration
	hasMinTime bool
}

// qualityMonitor holds the evidence against every node.
type qualityMonitor struct {
	local  grayfailure.Evidence
	others map[mesh.NodeID]*remoteQuality
	// unsentCount complaints have been recorded since judgedAt. movableCount sockets may be moved until the next time.
	unsentCount, movableCount int
	judgedAt                  time.Time
}

type remoteQuality struct {
	evidence   grayfailure.Evidence
	latest     *nodewire.ServiceQuality
	receivedAt time.Time
}

// judgeReport follows the handling of message. It may close the socket.
func (s *Socket) judgeReport(message *wire.ClientMessage, now time.Time) {
	if message.Report.GetStatus() != wire.Status_HEALTHY || message.SocketClockMs <= 0 || s.conn == nil || s.isTunnel() || s.isBridge {
		return
	}
	t, monitor := &s.transit, &s.gateway.quality
	transitTime := time.Duration(s.getClockMs(now)-message.SocketClockMs) * time.Millisecond
	if !t.hasMinTime || transitTime < t.minTime {
		t.minTime, t.hasMinTime = transitTime, true
	}
	if (transitTime-t.minTime >= maxTransitIncrease || transitTime >= maxTransitTime) && now.Sub(s.client.complainedAt) >= grayfailure.Window {
		s.client.complainedAt = now
		monitor.unsentCount++
	}
	if monitor.movableCount > 0 && len(s.pending) == 0 && now.Sub(s.openedAt) >= minMovedSocketAge {
		monitor.movableCount--
		s.refuseService(shutdownRetryAfter, "peers find this node lossy or slow")
	}
}

// HandleServiceQuality takes another node's announcement.
func (g *Gateway) HandleServiceQuality(from mesh.NodeID, quality *nodewire.ServiceQuality) {
	if g.quality.others == nil {
		g.quality.others = map[mesh.NodeID]*remoteQuality{}
	}
	if g.quality.others[from] == nil {
		g.quality.others[from] = new(remoteQuality)
	}
	remote, now := g.quality.others[from], g.config.Clock.Now()
	remote.latest, remote.receivedAt = quality, now
	remote.evidence.AddComplaints(now, int(quality.ComplaintCount))
}

// ListDegradedNodes returns the other nodes that peers should not be told of.
func (g *Gateway) ListDegradedNodes() (ids []mesh.NodeID) {
	for id, remote := range g.quality.others {
		if remote.evidence.IsDegraded() {
			ids = append(ids, id)
		}
	}
	return ids
}

func (g *Gateway) judgeNodesIfDue(now time.Time) {
	m := &g.quality
	if g.config.ListOtherNodes == nil || now.Sub(m.judgedAt) < qualityInterval {
		return
	}
	local := &nodewire.ServiceQuality{
		ComplaintCount: uint32(m.unsentCount), SocketCount: uint32(len(g.sockets)), MaxSocketCount: uint32(g.config.MaxSocketCount),
		IsSaturated: g.IsLoaded(), Region: g.regions.local,
	}
	if g.isShutDown {
		local.MaxSocketCount = 0
	}
	m.local.AddComplaints(now, m.unsentCount)
	m.unsentCount, m.movableCount, m.judgedAt = 0, 0, now
	for _, id := range g.config.ListOtherNodes() {
		(&nodewire.GatewayMessage{ServiceQuality: local}).Send(g.config.Network, id)
	}
	maps.DeleteFunc(m.others, func(_ mesh.NodeID, remote *remoteQuality) bool { return now.Sub(remote.receivedAt) >= qualityTimeout })
	// The sites of a region may all have worse links than those of another, so nodes are compared only within one.
	byRegion := map[string][]grayfailure.Server{local.Region: {describeNode(&m.local, local)}}
	for _, id := range slices.Sorted(maps.Keys(m.others)) {
		remote := m.others[id]
		byRegion[remote.latest.Region] = append(byRegion[remote.latest.Region], describeNode(&remote.evidence, remote.latest))
	}
	for _, servers := range byRegion {
		grayfailure.JudgeServers(now, servers)
	}
	if m.local.IsDegraded() {
		m.movableCount = min(len(g.sockets)-canaryCount, len(g.sockets)/moveDivisor+1, g.config.ResumeRate/moveDivisor)
	}
}

func describeNode(evidence *grayfailure.Evidence, quality *nodewire.ServiceQuality) grayfailure.Server {
	server := grayfailure.Server{
		Evidence: evidence, MinShare: minLateShare, UserCount: int(quality.SocketCount),
		Load: float64(quality.SocketCount), Capacity: float64(quality.MaxSocketCount),
	}
	if quality.IsSaturated {
		server.Load = max(server.Load, server.Capacity)
	}
	return server
}
