package doctor

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/wire"
)

func TestRegionsAreRankedAndABlockedOneIsNamed(t *testing.T) {
	endpoints := &wire.Endpoints{
		NodeURLs:    []string{"wss://a", "wss://b", "wss://c", "wss://d"},
		NodeRegions: []string{"eu", "eu", "us", "asia"}, LacksRegionRedundancy: true,
	}
	require.Equal(t, []string{"wss://a", "wss://d", "wss://b"}, listLearnedURLs(endpoints, []string{"wss://c#us"}))
	regions, advice := checkRegions(endpoints, "eth0", []Check{
		{Kind: KindSignaling, Target: "wss://a"},
		{Kind: KindSignaling, Target: "wss://b", OK: true, RoundTripMs: 110},
		{Kind: KindSignaling, Target: "wss://c#us", OK: true, RoundTripMs: 20},
		{Kind: KindSignaling, Target: "wss://d"},
	})
	require.Equal(t, []Check{
		{Kind: KindRegion, Uplink: "eth0", Target: "asia"},
		{Kind: KindRegion, Uplink: "eth0", Target: "us", OK: true, RoundTripMs: 20, Detail: "nearest"},
		{Kind: KindRegion, Uplink: "eth0", Target: "eu", OK: true, RoundTripMs: 110},
	}, regions)
	require.Equal(t, []string{"eth0: " + fmt.Sprintf(regionAdvice, "asia"), redundancyAdvice}, advice)
}
