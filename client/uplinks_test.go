package client_test

import (
	"crypto/rand"
	"net/netip"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/client"
)

func TestApplicationSuppliesUplinksAndCosts(t *testing.T) {
	sessionID := rand.Text()
	config := newFileConfig(sessionID, "field")
	config.ListUplinks = func() ([]client.Uplink, error) {
		addresses := []netip.Addr{netip.MustParseAddr("127.0.0.1")}
		return []client.Uplink{{Name: "modem", Addresses: addresses, Cost: client.CostMetered}}, nil
	}
	var isCompleted atomic.Bool
	config.Events.TransferProgressed = func(progress client.Progress) {
		isCompleted.Store(progress.State == client.TransferCompleted)
	}
	field, expert := mustConnect(config), mustConnect(newFileConfig(sessionID, "expert"))
	defer field.Close()
	defer expert.Close()

	mustSucceed(field.SendFile("uplinks_test.go"))
	poller.WaitUntil(t, "the file waits", func() bool { return field.GetStatus().Reason == client.ReasonMeteredUplink })
	require.Zero(t, expert.GetStatistics().ReceivedBytes)
	field.SetMeteredFilesAllowed(true)
	poller.WaitUntil(t, "the file completes", isCompleted.Load)

	field.SetUplinkCost("modem", client.CostBackup)
	var sentBytes uint64
	for _, route := range field.GetStatistics().Routes {
		require.Equal(t, []any{"modem", client.CostBackup}, []any{route.Uplink, route.Cost})
		sentBytes += route.SentBytes
	}
	require.Greater(t, sentBytes, expert.GetStatistics().ReceivedBytes)
}
