package dataplane_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/linkmodel"
)

func TestCallBelowItsMinimumBitrateFindsAReturnedUplinkQuickly(t *testing.T) {
	for seed := range uint64(8) {
		s := newSimulation(t, seed)
		fast, slow := s.newUplink(buildLink(8*mbps, 50*ms, 0)), s.newUplink(buildLink(150*kbps, 600*ms, 0))
		session := s.newSession(fast, slow)
		session.startCamera()
		s.RunFor(5 * time.Second)
		expectedUplink := session.field.getDelivery().Uplink
		fast.setBlocked(linkmodel.AllClasses)
		s.RunFor(20*time.Second + s.DrawDuration(time.Second))
		require.NotEqual(t, expectedUplink, session.field.getDelivery().Uplink)
		fast.setBlocked(0)
		s.RunFor(350 * ms)
		require.Equal(t, expectedUplink, session.field.getDelivery().Uplink, "seed %d", seed)
	}
}
