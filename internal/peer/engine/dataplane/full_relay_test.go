package dataplane_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/wire"
)

func TestSessionsThatFillARelayDoNotFreezeItsResidents(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			result := measureRelayedSites(32, 450*kbps, 20*time.Second)(newSimulation(t, seed))
			require.Less(t, result["gap-p90"], wire.MinFreezeDuration.Seconds(), "the longest gap of any resident")
			require.Less(t, result["%dropped"], 0.1)
		})
	}
}
