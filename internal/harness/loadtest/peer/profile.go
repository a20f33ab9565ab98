package peer

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/galewright/galewright/internal/harness/loadtest/baseline"
	"github.com/galewright/galewright/internal/harness/loadtest/history"
	"github.com/galewright/galewright/internal/peer/engine"
	"github.com/galewright/galewright/internal/peer/transport"
	"github.com/galewright/galewright/internal/peer/transport/udp"
	"github.com/galewright/galewright/internal/peer/transport/webrtc"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/platform/network"
	"github.com/galewright/galewright/internal/wire"
)

// TransportKind selects the transport of both peers.
type TransportKind string

// The transports.
const (
	UDP    TransportKind = "udp"
	WebRTC TransportKind = "webrtc"
)

// LadderPolicy is the name of the product's own recovery policy.
const LadderPolicy = history.LadderPolicy

// Profile is how one session differs from others in the same run.
type Profile struct {
	Transport TransportKind
	// ByteScale is the share of each payload that is really sent and stored.
	ByteScale float64
	Variant
}

// Variant departs from the product's recovery behaviour. The zero value does not.
type Variant struct {
	// Policy is one of [ListPolicies]; empty means LadderPolicy.
	Policy string
	// Disabled has names from [ListMechanisms].
	Disabled []string
}

// regionTagsMechanism is the application's, so [Variant.listURLs] disables it.
const regionTagsMechanism = "region-tags"

var mechanismSwitches = map[string]func(*engine.Tuning){
	"standby":            func(t *engine.Tuning) { t.DisableStandby = true },
	"secondary-legs":     func(t *engine.Tuning) { t.DisableSecondaryLegs = true },
	"relay-migration":    func(t *engine.Tuning) { t.DisableRelayMigration = true },
	"socket-replacement": func(t *engine.Tuning) { t.DisableSocketReplacement = true },
	regionTagsMechanism:  func(*engine.Tuning) {},
}

// ListMechanisms returns the names of the recovery mechanisms that can be disabled.
func ListMechanisms() []string { return slices.Sorted(maps.Keys(mechanismSwitches)) }

// ListPolicies returns the names of the recovery policies.
func ListPolicies() []string { return append([]string{LadderPolicy}, baseline.ListNames()...) }

// IsModel reports whether the policy models another system.
func (v Variant) IsModel() bool { return v.Policy != "" && v.Policy != LadderPolicy }

// Validate rejects unknown names.
func (v Variant) Validate() error {
	if v.IsModel() && !slices.Contains(ListPolicies(), v.Policy) {
		return fmt.Errorf("unknown policy %q, expected one of %s", v.Policy, strings.Join(ListPolicies(), ", "))
	}
	for _, name := range v.Disabled {
		if mechanismSwitches[name] == nil {
			return fmt.Errorf("unknown mechanism %q, expected one of %s", name, strings.Join(ListMechanisms(), ", "))
		}
	}
	return nil
}

func (v Variant) listURLs(tagged []string) []string {
	if !slices.Contains(v.Disabled, regionTagsMechanism) {
		return tagged
	}
	return wire.RemoveRegionTags(tagged)
}

func (v Variant) newTuning(random *rand.Rand) (tuning engine.Tuning) {
	if v.IsModel() {
		tuning = baseline.NewTuning(v.Policy, random)
	}
	for _, name := range v.Disabled {
		mechanismSwitches[name](&tuning)
	}
	return tuning
}

func (p Profile) newTransport(access *network.Access, clock clock.Clock) transport.Transport {
	if p.Transport == WebRTC {
		return webrtc.New(access, clock)
	}
	return udp.New(access, clock)
}
