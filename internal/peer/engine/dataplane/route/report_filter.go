package route

import (
	"time"

	"github.com/galewright/galewright/internal/peer/engine/dataplane/packet"
)

const (
	// OrderTimeout is how long a report or a status supersedes those with lower times or numbers.
	// Without it, one value that is far too high would supersede all later ones.
	OrderTimeout = 500 * time.Millisecond
	// maxClockStep is how far the other peer's clock may advance against the local one on the evidence of one report.
	maxClockStep = time.Second
)

// reportFilter rejects the reports of one route that are outdated, or whose times are implausible.
type reportFilter struct {
	// sentAt is the time in the newest accepted report, which arrived at acceptedAt.
	sentAt, acceptedAt time.Duration
	// clockOffset is the greatest difference between those two times.
	clockOffset     time.Duration
	hasReport       bool
	isStepSuspected bool
}

func (f *reportFilter) acceptReport(now time.Duration, report *packet.Report) bool {
	offset := report.SentAt - now
	if !f.hasReport {
		f.hasReport, f.clockOffset = true, offset
	} else if report.SentAt < f.sentAt && now-f.acceptedAt < OrderTimeout {
		return false
	}
	if f.isStepSuspected = !f.isStepSuspected && offset > f.clockOffset+maxClockStep; f.isStepSuspected {
		return false
	}
	f.sentAt, f.acceptedAt, f.clockOffset = report.SentAt, now, max(f.clockOffset, offset)
	return true
}
