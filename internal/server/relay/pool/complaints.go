package pool

import (
	"time"

	"github.com/galewright/galewright/internal/server/grayfailure"
)

// ReportComplaint records that a session has found a relay lossy or slow beside its other paths. The caller reports a
// session at most once in [grayfailure.Window]. The relay passes the count on to the other signaling nodes.
func (p *Pool) ReportComplaint(relayID string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if r := p.findRelayLocked(relayID); r != nil && r.connection != nil {
		r.evidence.AddComplaints(time.Now(), 1)
		r.connection.complaintCount++
		r.connection.wakeup.Notify()
	}
}

func (p *Pool) judgeRelays() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now, servers := time.Now(), make([]grayfailure.Server, len(p.relays))
	for index, r := range p.relays {
		servers[index].Evidence = &r.evidence
		if r.isAvailable(now) {
			capacity := float64(r.hello.EgressLimit)
			servers[index] = grayfailure.Server{
				Evidence: &r.evidence, Region: r.hello.Region, Load: r.getUsedShare(now) * capacity, Capacity: capacity,
				UserCount: int(r.load.GetActivePathCount() + r.load.GetStandbyPathCount()),
			}
		}
	}
	grayfailure.JudgeServers(now, servers)
}
