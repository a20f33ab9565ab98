package channel

import (
	"time"

	"github.com/galewright/galewright/internal/wire"
)

// usualEvidenceAge exceeds the gap between heartbeats. Older evidence advances the next report by the excess,
// so that the shortened lease still survives one lost report.
const usualEvidenceAge = 400 * time.Millisecond

// attachReport adds the current report to message, and schedules the next one.
func (c *Channel) attachReport(now time.Duration, message *wire.ClientMessage) {
	message.Report, c.nextReportAt = c.report, now+wire.ReportInterval
	message.SocketClockMs = c.getSocketClockMs(now)
	if c.report != nil && c.FillReport != nil {
		message.Report = c.report.CloneVT()
		c.FillReport(now, message.Report)
	}
	status := c.report.GetStatus()
	if c.GetEvidenceAge != nil && (status == wire.Status_HEALTHY || status == wire.Status_PAUSED) {
		age := min(c.GetEvidenceAge(now), wire.HealthLease)
		message.EvidenceAgeMs = uint32(age.Milliseconds())
		c.nextReportAt -= max(min(age, wire.ReportInterval)-usualEvidenceAge, 0)
	}
}
