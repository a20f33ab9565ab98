package pool

import (
	"time"

	"github.com/galewright/galewright/internal/server/grayfailure"
	"github.com/galewright/galewright/internal/server/relay/control"
)

// minPauseGap is the time between two reports from which a relay has not run for long enough to interrupt a picture.
const minPauseGap = 2 * control.ReportInterval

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

// recordReportGapLocked takes the time between two reports on the relay's own clock, so a slow network or node does not count.
func (p *Pool) recordReportGapLocked(now time.Time, r *relay, gap time.Duration) {
	if gap >= minPauseGap {
		r.evidence.AddPause(now, gap-control.ReportInterval)
		// A shard leader would otherwise reinstate the relay's paths before the next verdict.
		p.judgeRelaysLocked(now)
	}
}

func (p *Pool) judgeRelays() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.judgeRelaysLocked(time.Now())
}

func (p *Pool) judgeRelaysLocked(now time.Time) {
	servers := make([]grayfailure.Server, len(p.relays))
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
