// Package baseline holds the comparison policies of the load generator. They are
// models: each applies another system's published triggers and timers to this
// product's engine, so links, codec, repair, congestion control and capacity are
// equal and only the recovery decisions differ. docs/loadtest.md lists what the
// models leave out.
package baseline

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/peer/engine"
	"github.com/galewright/galewright/internal/peer/engine/ladder"
	"github.com/galewright/galewright/internal/wire"
)

// Grants over live paths stay on in every model. The modelled systems have no
// epochs, so a link that returns by itself must not wait for signaling.
var constructors = map[string]func(*rand.Rand) engine.Tuning{
	"rejoin": func(*rand.Rand) engine.Tuning {
		return engine.Tuning{Policy: &rejoinPolicy{}, DisableStandby: true, DisableRelayMigration: true}
	},
	"tailscale": func(random *rand.Rand) engine.Tuning {
		return engine.Tuning{Policy: &tailscalePolicy{random: random}}
	},
	"livekit": func(random *rand.Rand) engine.Tuning {
		return engine.Tuning{
			Policy: &liveKitPolicy{random: random}, DisableStandby: true, DisableRelayMigration: true,
			DisableSocketReplacement: true,
		}
	},
}

// ListNames returns the names of the models.
func ListNames() []string { return slices.Sorted(maps.Keys(constructors)) }

// NewTuning returns the model with one of [ListNames], for one instance of a peer.
func NewTuning(name string, random *rand.Rand) engine.Tuning { return constructors[name](random) }

// requestStep returns the decision for a new path. Every model acts on timers alone.
func requestStep(step wire.Step) ladder.Decision {
	return ladder.Decision{Step: step, Evidence: wire.Evidence_STEP_DEADLINE_PASSED}
}

// drawDuration returns base times a uniform draw from minFactor to maxFactor.
func drawDuration(random *rand.Rand, base time.Duration, minFactor, maxFactor float64) time.Duration {
	return time.Duration(float64(base) * (minFactor + random.Float64()*(maxFactor-minFactor)))
}
