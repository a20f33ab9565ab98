package acceptance

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/client"
	"github.com/galewright/galewright/internal/harness/localcluster"
	"github.com/galewright/galewright/internal/wire/token"
)

func TestMuteOnAnotherDeviceBindsTheFirstWithoutRegistryMajority(t *testing.T) {
	t.Parallel()
	s := newCommandSession(t, startCluster(t, localcluster.Settings{}))
	var isMuted, isShownAsMuted atomic.Bool
	first := s.connectPeer(token.RoleField, client.Config{Events: client.Events{
		SettingsChanged: func(settings client.Settings) { isMuted.Store(settings.Local.GetMuted()) },
	}})
	expert := s.connectPeer(token.RoleExpert, client.Config{Events: client.Events{
		SettingsChanged: func(settings client.Settings) { isShownAsMuted.Store(settings.Remote.GetMuted()) },
	}})
	waitUntil(t, "the call works", func() bool {
		return first.GetStatus().Status == client.Healthy && expert.GetStatus().Status == client.Healthy
	})
	for _, node := range s.cluster.Signaling[1:] {
		require.NoError(t, node.Kill(t.Context()))
	}
	require.NoError(t, s.connectPeer(token.RoleField, client.Config{}).SetMuted(true))
	waitUntil(t, "the first device is muted, and the expert knows", func() bool { return isMuted.Load() && isShownAsMuted.Load() })
}
