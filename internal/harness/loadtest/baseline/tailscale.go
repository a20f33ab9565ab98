package baseline

import (
	"math/rand/v2"
	"time"

	"github.com/galewright/galewright/internal/peer/engine/ladder"
	"github.com/galewright/galewright/internal/peer/engine/paths"
	"github.com/galewright/galewright/internal/peer/engine/probe"
	"github.com/galewright/galewright/internal/wire"
)

// Constants of Tailscale 1.107 (wgengine/magicsock and util/backoff).
const (
	tailscalePingInterval  = 3 * time.Second
	tailscaleTrustDuration = 6500 * time.Millisecond
	tailscaleBackoffUnit   = 10 * time.Millisecond
	tailscaleMaxBackoff    = 5 * time.Second
)

// tailscalePolicy trusts a direct path for a fixed time after each answered ping,
// and then also uses a relay that is already connected. It never looks at frames.
// The engine returns to a direct path, as Tailscale does.
type tailscalePolicy struct {
	random *rand.Rand

	trustedPath          uint32
	pingAt, trustedUntil time.Duration

	// reconnectCount counts the relay paths requested since one last worked.
	reconnectCount int
	// reconnectAt is 0 unless a reconnection is due or waits for its backoff.
	reconnectAt time.Duration
}

func (p *tailscalePolicy) ChooseStep(input *ladder.Input) ladder.Decision {
	if direct := input.GetPreferredPath(); direct != nil && direct.Kind == wire.PathKind_DIRECT &&
		p.updateTrust(input.Now, direct) {
		return ladder.Decision{}
	}
	relay := input.FindPath(func(path *paths.Path) bool { return path.Kind == wire.PathKind_RELAY && !path.Retired })
	if relay == nil {
		return p.reconnectRelay(input.Now)
	}
	if p.reconnectAt = 0; probe.IsRecent(input.Now, relay.AnsweredAt) {
		p.reconnectCount = 0
	}
	if relay.InUse {
		return ladder.Decision{}
	}
	decision := requestStep(wire.Step_RELAY_FALLBACK)
	decision.UsePath = wire.PathID(relay.Id)
	return decision
}

// updateTrust reports whether direct is trusted. The engine's own traffic stands in
// for pings: one is answered if the path delivers when its pong would arrive.
func (p *tailscalePolicy) updateTrust(now time.Duration, direct *paths.Path) bool {
	if direct.Id != p.trustedPath {
		p.trustedPath, p.trustedUntil = direct.Id, now+tailscaleTrustDuration
		p.pingAt = now + drawDuration(p.random, tailscalePingInterval, 0, 1)
	}
	working := probe.IsRecent(now, direct.AnsweredAt)
	for now >= p.pingAt && (!working || direct.AnsweredAt >= p.pingAt) {
		if working {
			p.trustedUntil = p.pingAt + tailscaleTrustDuration
		}
		p.pingAt += tailscalePingInterval
	}
	return now < p.trustedUntil
}

func (p *tailscalePolicy) reconnectRelay(now time.Duration) ladder.Decision {
	if p.reconnectAt == 0 {
		p.reconnectCount++
		backoff := min(time.Duration(p.reconnectCount*p.reconnectCount)*tailscaleBackoffUnit, tailscaleMaxBackoff)
		p.reconnectAt = now + drawDuration(p.random, backoff, 0.5, 1.5)
	}
	if now < p.reconnectAt {
		return ladder.Decision{}
	}
	return requestStep(wire.Step_RELAY_FALLBACK)
}
