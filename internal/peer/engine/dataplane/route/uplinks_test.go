package route

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/peer/transport"
	"github.com/galewright/galewright/internal/wire"
)

func TestUplinksThatComeAndGoKeepDistinctIndexesAndTheirCosts(t *testing.T) {
	table := NewTable(Config{})
	table.SetPaths([]*wire.Path{{Id: 1}})
	table.SetUplinkCost("modem99", wire.CostMetered)
	table.AddRoute(0, 1, transport.Route{ID: 1, Uplink: "ethernet"})
	for index := range 100 {
		key := Key{1, transport.RouteID(index + 2)}
		table.AddRoute(0, 1, transport.Route{ID: key.Route, Uplink: fmt.Sprint("modem", index)})
		added := table.FindRoute(key)
		require.NotEqual(t, table.FindRoute(Key{1, 1}).uplink.index, added.uplink.index)
		require.Equal(t, index == 99, added.GetCost() == wire.CostMetered)
		table.RemoveRoute(key)
	}
	require.Len(t, table.uplinks, 1+maxUnusedUplinkCount)
}

func TestSoleBackupHidesNoCostOfTheOtherPeer(t *testing.T) {
	table := NewTable(Config{})
	table.SetPaths([]*wire.Path{{Id: 1}})
	table.AddRoute(0, 1, transport.Route{ID: 1, Uplink: "modem", Cost: wire.CostBackup})
	modem := table.FindRoute(Key{1, 1})
	require.Equal(t, wire.CostUnmetered, modem.GetCost())
	table.AddRoute(0, 1, transport.Route{ID: 2, Uplink: "wifi"})
	require.Equal(t, wire.CostBackup, modem.GetCost())
	table.RemoveRoute(Key{1, 2})
	require.Equal(t, wire.CostUnmetered, modem.GetCost())
	table.SetUplinkCost("modem", wire.CostMetered)
	require.Equal(t, wire.CostMetered, modem.GetCost())
}

func TestPreferredBackupPrecedesOnlyOtherBackups(t *testing.T) {
	table := NewTable(Config{})
	table.SetPaths([]*wire.Path{{Id: 1}})
	table.AddRoute(0, 1, transport.Route{ID: 1, Uplink: "phone", Cost: wire.CostBackup})
	table.AddRoute(0, 1, transport.Route{ID: 2, Uplink: "satellite", Cost: wire.CostBackup})
	phone, satellite := table.FindRoute(Key{1, 1}), table.FindRoute(Key{1, 2})
	table.SetPreferredBackup("phone")
	require.Less(t, phone.GetCost(), satellite.GetCost())
	table.SetUplinkCost("satellite", wire.CostUnmetered)
	require.Greater(t, phone.GetCost(), satellite.GetCost())
	table.SetUplinkCost("satellite", wire.CostBackup)
	require.Less(t, phone.GetCost(), satellite.GetCost())
	table.SetUplinkCost("phone", wire.CostBackup)
	require.Equal(t, phone.GetCost(), satellite.GetCost())
}
