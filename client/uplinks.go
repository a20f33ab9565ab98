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
	Name      string
	Addresses []netip.Addr
	Cost      UplinkCost
}

// UplinkCost states what a peer may send through one uplink.
type UplinkCost uint8

// Uplink costs.
const (
	// CostUnmetered carries everything.
	CostUnmetered = UplinkCost(wire.CostUnmetered)
	// CostBackup carries what the unmetered uplinks fail to deliver in time, and files only while they carry none.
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

// selectNetwork applies Config.Network and Config.ListUplinks, either of which may be nil.
func selectNetwork(sockets Network, listUplinks func() ([]Uplink, error)) network.Network {
	if sockets == nil {
		sockets = &network.Host{}
	}
	if listUplinks == nil {
		return sockets
	}
	return networkWithUplinks{sockets, listUplinks}
}

type networkWithUplinks struct {
	Network
	listUplinks func() ([]Uplink, error)
}

func (n networkWithUplinks) ListUplinks() ([]network.Uplink, error) {
	uplinks, err := n.listUplinks()
	return convertSlice(uplinks, func(uplink Uplink) network.Uplink {
		addresses := slices.Clone(uplink.Addresses)
		return network.Uplink{Name: uplink.Name, Addresses: addresses, Cost: wire.UplinkCost(uplink.Cost)}
	}), err
}
