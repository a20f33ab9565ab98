package client

import (
	"net/netip"
	"slices"

	"github.com/galewright/galewright/internal/platform/network"
	"github.com/galewright/galewright/internal/wire"
)

// Uplink is a local network interface.
type Uplink struct {
	// Name is the operating system's, such as "wwan0".
	Name string
	// Addresses holds at most one local address of each family.
	Addresses []netip.Addr
	Cost      UplinkCost
	// Resolvers are DNS servers to ask through this uplink, besides those of the system.
	Resolvers []netip.Addr
}

// UplinkCost states what a peer may send through one uplink.
type UplinkCost uint8

// Uplink costs.
const (
	// CostUnmetered carries everything.
	CostUnmetered = UplinkCost(wire.CostUnmetered)
	// CostBackup carries what the unmetered uplinks fail to deliver in time, and files only while they carry none
	// or have fallen from at least 360 to under 180 kbit/s.
	CostBackup = UplinkCost(wire.CostBackup)
	// CostMetered is like CostBackup, but carries files only with Config.AllowMeteredFiles.
	CostMetered = UplinkCost(wire.CostMetered)
)

func (c UplinkCost) String() string { return wire.UplinkCost(c).String() }

// ParseUplinkCost accepts "unmetered", "backup" and "metered", in any letter case.
func ParseUplinkCost(name string) (UplinkCost, error) {
	cost, err := wire.ParseUplinkCost(name)
	return UplinkCost(cost), err
}

// SetUplinkCost replaces one entry of Config.UplinkCosts. The uplink need not exist yet.
func (s *Session) SetUplinkCost(uplink string, cost UplinkCost) {
	s.driver.SetUplinkCost(uplink, wire.UplinkCost(cost))
}

// SetMeteredFilesAllowed replaces Config.AllowMeteredFiles.
func (s *Session) SetMeteredFilesAllowed(allowed bool) { s.driver.SetMeteredFilesAllowed(allowed) }

// selectNetwork returns Network, or the host's with ListUplinks and BindSocket.
func (c *Config) selectNetwork() Network {
	if c.Network != nil {
		return c.Network
	}
	host := &network.Host{BindSocket: c.BindSocket}
	if c.ListUplinks != nil {
		host.GetUplinks = func() ([]network.Uplink, error) {
			uplinks, err := c.ListUplinks()
			return convertSlice(uplinks, importUplink), err
		}
	}
	return host
}

func importUplink(uplink Uplink) network.Uplink {
	return network.Uplink{
		Name: uplink.Name, Cost: wire.UplinkCost(uplink.Cost),
		Addresses: slices.Clone(uplink.Addresses), Resolvers: slices.Clone(uplink.Resolvers),
	}
}
