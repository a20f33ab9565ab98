package gateway

import (
	"time"

	"github.com/galewright/galewright/internal/server/signaling/nodewire"
)

// Most messages repeat the peer's last report. The leader then gets only a renewal: six numbers instead of a forward.

// canRenew reports whether the current leader knows the socket and accepts renewals.
func (s *Socket) canRenew() bool { return s.attachment == nil && s.route.acceptsRenewals }

// takeRenewals returns the renewals of route since the last call, or nil. It reads the sockets'
// versions only now, so that the leader repeats no update that has been delivered meanwhile.
func (r *route) takeRenewals(shard int, now time.Time) *nodewire.Renewals {
	count := len(r.renewing)
	if count == 0 {
		return nil
	}
	renewals := &nodewire.Renewals{
		Shard: uint32(shard), SocketIds: make([]uint64, 0, count),
		KnownVersions: make([]uint64, 0, count), ReportNumbers: make([]uint32, 0, count),
		PictureTimesMs: make([]int64, 0, count), ReportAgesMs: make([]uint32, 0, count),
		EvidenceAgesMs: make([]uint32, 0, count),
	}
	for _, s := range r.renewing {
		if s.conn != nil && s.canRenew() {
			renewals.SocketIds = append(renewals.SocketIds, s.id)
			renewals.KnownVersions = append(renewals.KnownVersions, s.knownVersion)
			renewals.ReportNumbers = append(renewals.ReportNumbers, s.reportNumber)
			renewals.PictureTimesMs = append(renewals.PictureTimesMs, s.pictureTimeMs)
			renewals.EvidenceAgesMs = append(renewals.EvidenceAgesMs, s.evidenceAgeMs)
			age := nodewire.IgnoreShortDelay(now.Sub(s.reportedAt))
			renewals.ReportAgesMs = append(renewals.ReportAgesMs, nodewire.ToMilliseconds(age))
		}
	}
	clear(r.renewing)
	r.renewing = r.renewing[:0]
	return renewals
}
