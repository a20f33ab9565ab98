package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/client"
	"github.com/galewright/galewright/internal/wire/token"
)

func TestInstanceWithoutSignalingStopsWhenAnotherOpensItsStore(t *testing.T) {
	config := newFileConfig("replaced-offline", token.RoleField)
	config.Store, config.Dialer = client.NewDirectoryStore(t.TempDir()), offlineDialer{}
	replaced := mustConnect(config)
	defer replaced.Close()
	// No write is pending after this one, so none can reveal the replacement.
	require.NoError(t, replaced.SetMuted(false))
	current := mustConnect(config)
	defer current.Close()
	select {
	case <-replaced.Done():
	case <-time.After(10 * time.Second):
		require.Fail(t, "the replaced instance still runs")
	}
	require.Equal(t, client.ReasonReplaced, replaced.GetStatus().Reason)
	require.NoError(t, current.SetMuted(true))
}
