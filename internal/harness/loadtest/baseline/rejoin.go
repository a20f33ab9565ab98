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

func (p *rejoinPolicy) ChooseStep(input *ladder.Input) ladder.Decision {
	if input.Grant.Epoch != p.epoch {
		p.epoch, p.grantedAt = input.Grant.Epoch, input.Now
	}
	rejoining := input.Grant.Step == wire.Step_REJOIN && input.Grant.Outcome == wire.Outcome_OPEN
	if input.Stall == wire.Reason_NO_REASON ||
		rejoining && input.Now-p.grantedAt < rejoinTimeout+rejoinRoundTripCount*input.RoundTrip {
		return ladder.Decision{}
	}
	return requestStep(wire.Step_REJOIN)
}
