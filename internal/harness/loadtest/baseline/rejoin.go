package baseline

import (
	"time"

	"github.com/galewright/galewright/internal/peer/engine/ladder"
	"github.com/galewright/galewright/internal/wire"
)

// A rejoin gets rejoinTimeout plus rejoinRoundTripCount round trips, as it does in the ladder.
const (
	rejoinTimeout        = 4 * time.Second
	rejoinRoundTripCount = 8
)

// rejoinPolicy rejoins on any stall, without backoff.
type rejoinPolicy struct {
	epoch     uint64
	grantedAt time.Duration
}

func (p *rejoinPolicy) ChooseStep(s *ladder.Situation) ladder.Decision {
	if s.Grant.Epoch != p.epoch {
		p.epoch, p.grantedAt = s.Grant.Epoch, s.Now
	}
	rejoining := s.Grant.Step == wire.Step_REJOIN && s.Grant.Outcome == wire.Outcome_OPEN
	if s.Stall == wire.Reason_NO_REASON || rejoining && s.Now-p.grantedAt < rejoinTimeout+rejoinRoundTripCount*s.RoundTrip {
		return ladder.Decision{}
	}
	return requestStep(wire.Step_REJOIN)
}
