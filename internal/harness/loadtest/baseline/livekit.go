package baseline

import (
	"math/rand/v2"
	"time"

	"github.com/galewright/galewright/internal/peer/engine/ladder"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/wire"
)

// Constants of livekit/client-sdk-js 2.26 and livekit/livekit 1.14.
const (
	// liveKitSilenceTimeout is both the ping timeout and the server's ICE failure timeout.
	liveKitSilenceTimeout = 15 * time.Second
	liveKitSignalTimeout  = 15 * time.Second
	liveKitConnectTimeout = 15 * time.Second
	// liveKitPairTimeout is the extra wait for a new candidate pair in a resume.
	liveKitPairTimeout = 3 * time.Second

	liveKitFirstDelay      = 500 * time.Millisecond
	liveKitBackoffUnit     = 300 * time.Millisecond
	liveKitMaxBackoff      = 7 * time.Second
	liveKitMaxAttemptCount = 10

	// The server falls back to a relay after one failure of a connection younger than
	// liveKitShortConnection, or after two failures within liveKitFailureWindow.
	liveKitShortConnection = 90 * time.Second
	liveKitFailureWindow   = time.Minute
)

// liveKitPolicy reconnects after 15 s of silence: first by resuming with an ICE
// restart, then by rejoining. A connected transport is success; it never looks at
// frames. The field peer is the client, and the expert stands for the server.
type liveKitPolicy struct {
	random *rand.Rand

	// Times are 0 before the first such event.
	connectedAt, mediaHeardAt, failedAt time.Duration
	relayed                             bool

	// step is that of the current attempt, or NO_STEP while connected.
	step         wire.Step
	attemptIndex int
	// startAt ends the attempt's backoff. grantedAt is 0 until it has a new path.
	startAt, grantedAt time.Duration
	// preferredPath identifies the newest path that a grant has preferred.
	preferredPath uint32
}

func (p *liveKitPolicy) ChooseStep(input *ladder.Input) ladder.Decision {
	if input.Role != wire.Role_FIELD {
		return ladder.Decision{}
	}
	p.observePath(input)
	if p.step == wire.Step_NO_STEP {
		p.detectFailure(input)
	} else {
		p.superviseAttempt(input)
	}
	if p.step == wire.Step_NO_STEP || input.Now < p.startAt || p.grantedAt != 0 {
		return ladder.Decision{}
	}
	return requestStep(p.step)
}

func (p *liveKitPolicy) observePath(input *ladder.Input) {
	path := input.GetPreferredPath()
	if path == nil {
		return
	}
	if path.Id != p.preferredPath {
		p.preferredPath, p.grantedAt, p.connectedAt = path.Id, input.Now, input.Now
	}
	p.relayed, p.mediaHeardAt = path.Kind == wire.PathKind_RELAY, path.AnsweredAt
}

func (p *liveKitPolicy) detectFailure(input *ladder.Input) {
	isSilent := func(heardAt time.Duration) bool {
		return input.Now-max(heardAt, p.connectedAt) >= liveKitSilenceTimeout
	}
	if !isSilent(p.mediaHeardAt) && !isSilent(input.NodeHeardAt) {
		return
	}
	fallsBack := false
	if signalingOutlivedMedia := input.NodeHeardAt-p.mediaHeardAt > liveKitSilenceTimeout/2; signalingOutlivedMedia {
		fallsBack = input.Now-p.connectedAt < liveKitShortConnection ||
			p.failedAt != 0 && input.Now-p.failedAt < liveKitFailureWindow
		p.failedAt = input.Now
	}
	p.step = wire.Step_PATH_RESTART
	// An ICE restart gathers relay candidates too, so a relayed session stays relayed.
	if fallsBack || p.relayed {
		p.step = wire.Step_RELAY_FALLBACK
	}
	p.attemptIndex, p.grantedAt, p.startAt = 0, 0, input.Now+drawDuration(p.random, liveKitFirstDelay, 0, 1)
}

func (p *liveKitPolicy) superviseAttempt(input *ladder.Input) {
	connectTimeout := liveKitConnectTimeout
	if p.step != wire.Step_REJOIN {
		connectTimeout += liveKitPairTimeout
	}
	switch path := input.GetPreferredPath(); {
	case p.grantedAt == 0:
		if input.Now-p.startAt >= liveKitSignalTimeout {
			p.scheduleRetry(input.Now, p.step)
		}
	case path != nil && path.AnsweredAt > 0:
		p.step = wire.Step_NO_STEP
	case path == nil || input.Now-p.grantedAt >= connectTimeout:
		p.scheduleRetry(input.Now, wire.Step_REJOIN)
	}
}

func (p *liveKitPolicy) scheduleRetry(now time.Duration, step wire.Step) {
	p.attemptIndex++
	backoff := min(time.Duration(p.attemptIndex*p.attemptIndex)*liveKitBackoffUnit, liveKitMaxBackoff)
	p.step, p.grantedAt, p.startAt = step, 0, now+drawDuration(p.random, backoff, 0.5, 1.5)
	if p.attemptIndex >= liveKitMaxAttemptCount {
		p.startAt = clock.Never
	}
}
